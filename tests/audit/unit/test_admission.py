import dataclasses

import pytest

from audit.flow_kinds import CLIENT
from audit.plan import CAPPED_TENANT, LEASE_S, SESSION_CAP, UDP_TIMEOUT_S
from audit.records import Effect
from audit.unit.builder import PLAN


@pytest.mark.parametrize("flow_count, time, is_admitted, expected", [
    (SESSION_CAP - 1, 1, True, []),
    (SESSION_CAP, UDP_TIMEOUT_S - 0.1, True, ["session_cap"]),
    (SESSION_CAP, UDP_TIMEOUT_S, True, []),
    (SESSION_CAP, 1, False, []),
    (SESSION_CAP * 9 // 10, 1, False, ["new_flows"]),
    (SESSION_CAP, UDP_TIMEOUT_S + 2, False, ["new_flows"])])
def test_cap_is_exact(run, flow_count, time, is_admitted, expected):
    for _ in range(flow_count):
        run.add_flow(0, tenant=CAPPED_TENANT)
    run.add_flow(time, tenant=CAPPED_TENANT, is_admitted=is_admitted)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("host, delay_s, expected", [
    (None, 4, []), (None, 6, ["new_flows"]), (1, 4, ["new_flows"])])
def test_outage_of_all_hosts_may_delay_expiry_by_twice_its_length(run, host, delay_s, expected):
    for _ in range(SESSION_CAP):
        run.add_flow(0, tenant=CAPPED_TENANT)
    run.add_action(5, 7, "outage", Effect.OUTAGE, host=host)
    run.add_flow(UDP_TIMEOUT_S + delay_s, tenant=CAPPED_TENANT, is_admitted=False)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("name, effect, target, delay_s, expected", [
    ("crash", Effect.REFUSAL, "shard-1", LEASE_S, []),
    ("crash", Effect.REFUSAL, "shard-1", LEASE_S + 2, ["new_flows"]),
    ("crash", Effect.REFUSAL, "shard-3", LEASE_S, ["new_flows"]),
    ("evacuate", Effect.NONE, "shard-1", LEASE_S, ["new_flows"])])
def test_only_an_unplanned_change_of_buddy_may_restart_timers(
        run, name, effect, target, delay_s, expected):
    for _ in range(SESSION_CAP):
        run.add_flow(0, tenant=CAPPED_TENANT)
    run.add_action(5, 5, name, effect, target)
    run.add_status(4.9)
    for time in (5.1, 30):
        run.add_status(time, buddy="shard-2")
    run.add_flow(5 + UDP_TIMEOUT_S + delay_s, tenant=CAPPED_TENANT, is_admitted=False)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("kind", ["udp_busy", "tcp_busy"])
@pytest.mark.parametrize("time, expected", [(9, ["new_flows"]), (12.9, []), (13.1, ["new_flows"])])
def test_new_flow_may_fail_only_within_3_s_of_a_crash(run, kind, time, expected):
    run.add_action(10, 10, "crash", Effect.LOSS)
    run.add_flow(time, kind, is_admitted=False)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("connect_s, expected", [(0.02, []), (1.0, ["new_flows"])])
def test_syn_timeout_fails(run, connect_s, expected):
    flow = run.add_flow(0, "tcp_silent", is_admitted=False)
    run.add_event(flow, CLIENT, connect_s, "connected_after_retry")
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("held_count, free_count, expected", [
    (16, 2, []), (15, 2, ["new_flows"]), (1, 0, ["new_flows"])])
def test_ports_may_be_refused_only_above_the_fair_share(run, held_count, free_count, expected):
    for _ in range(held_count):
        run.add_flow(0, tenant=2)
    run.add_status(1, ports={"free": free_count, "restricted": 0})
    run.add_status(1.2, ports=None)
    run.add_event(run.add_flow(2, tenant=2, is_admitted=False), CLIENT, 2, "EHOSTUNREACH")
    run.add_status(PLAN.stop_time, refusal_count=1, reason="ports_exhausted")
    assert run.list_failed_checks() == expected


def add_port_refusal(run, time):
    run.add_event(run.add_flow(time, tenant=2, is_admitted=False), CLIENT, time, "EHOSTUNREACH")
    run.add_status(PLAN.stop_time, refusal_count=1, reason="ports_exhausted", epoch=2)


@pytest.mark.parametrize("has_short_lease, time, expected", [
    (True, 17, []), (True, 30, ["new_flows"]), (False, 25, []), (False, 38, ["new_flows"])])
def test_connection_that_spans_a_failover_is_charged_only_until_its_timeout(run, has_short_lease,
                                                                            time, expected):
    for _ in range(16):
        run.add_event(run.add_flow(1, "tcp_client_abort", tenant=2), CLIENT, 12, "abort")
    run.add_action(10, 10, "crash", Effect.REFUSAL)
    for sample_time, epoch in ((9.9, 1), (10.1, 2), (time - 1, 2)):
        run.add_status(sample_time, epoch=epoch, ports={"free": 2, "restricted": 0})
    add_port_refusal(run, time)
    plan = dataclasses.replace(PLAN, has_short_lease=has_short_lease)
    assert [name for name in run.list_failed_checks(plan) if name != "slice_records"] == expected


@pytest.mark.parametrize("other_state, expected", [("active", ["new_flows"]), ("drained", [])])
def test_free_ports_of_another_active_slice_forbid_a_refusal(run, other_state, expected):
    for _ in range(16):
        run.add_flow(0, tenant=2)
    run.add_status(1, ports={"free": 2, "restricted": 0})
    status = run.records[-1]
    status.shards["shard-1"] = status.shards["shard-0"] | {"state": other_state}
    status.slices["198.18.0.1/32"] = status.slices["198.18.0.0/32"] | {
        "native_shard": "shard-1", "ports": {"free": 1, "restricted": 0}}
    add_port_refusal(run, 2)
    assert run.list_failed_checks() == expected
