import pytest

from audit.flow_kinds import CLIENT
from audit.plan import FLOODING_TENANT
from audit.records import Effect, OperatorFailure, Status
from audit.unit.builder import PLAN


@pytest.mark.parametrize("shard, expected", [("shard-0", ["isolated_admission"]), ("shard-1", [])])
def test_isolated_owner_must_not_admit(run, shard, expected):
    run.add_action(10, 20, "isolate", Effect.REFUSAL, shard)
    run.add_flow(15)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("refusal_count, expected", [
    (1, ["refusal_counters"]), (2, []), (3, ["refusal_counters", "refusal_totals"])])
def test_refusal_counter_must_match_the_lost_first_packets(run, refusal_count, expected):
    run.add_action(10, 20, "isolate", Effect.REFUSAL)
    run.add_status(11)
    run.add_flow(12, is_admitted=False)
    run.add_flow(13, is_admitted=False)
    for time in (19, PLAN.stop_time):
        run.add_status(time, refusal_count=refusal_count, pid=2)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("refusal_count, expected", [
    (0, ["refusal_totals"]), (1, []), (2, ["refusal_totals"])])
@pytest.mark.parametrize("kind", ["udp_silent", "tcp_silent"])
def test_icmp_refusal_during_a_pause_counts_once(run, kind, refusal_count, expected):
    run.add_action(PLAN.refill_time, PLAN.refill_time, "pause", Effect.REFUSAL)
    flow = run.add_flow(PLAN.refill_time, kind, FLOODING_TENANT, is_admitted=False)
    run.add_event(flow, CLIENT, PLAN.refill_time, "EHOSTUNREACH")
    run.add_status(PLAN.stop_time, refusal_count=refusal_count, reason="ports_exhausted")
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("fields", [{"epoch": 0}, {"reset_count": 1}])
def test_lower_epoch_or_reset_fails(run, fields):
    run.add_status(10, **fields)
    assert run.list_failed_checks() == ["slice_records"]


def test_failed_command_fails(run):
    run.records.append(OperatorFailure(10, "the cluster is not healthy"))
    assert run.list_failed_checks() == ["recovery"]


def test_cluster_must_end_healthy(run):
    run.records = [record._replace(is_healthy=False) if isinstance(record, Status) else record
                   for record in run.records]
    assert run.list_failed_checks() == ["recovery"]
