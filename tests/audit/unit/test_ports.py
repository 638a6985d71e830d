import pytest

from audit.flow_kinds import CLIENT, SERVER
from audit.plan import QUARANTINE_S, SAME_REMOTE_QUARANTINE_S, UDP_TIMEOUT_S
from audit.records import Whois
from audit.unit.builder import ENDPOINT, PLAN


@pytest.mark.parametrize("server_address, gap_s, expected", [
    ("203.0.113.11", -1, ["port_reuse"]),
    ("203.0.113.11", QUARANTINE_S - 0.1, ["port_reuse"]),
    ("203.0.113.11", QUARANTINE_S, []),
    ("203.0.113.10", SAME_REMOTE_QUARANTINE_S - 0.1, ["port_reuse"]),
    ("203.0.113.10", SAME_REMOTE_QUARANTINE_S, [])])
def test_port_is_reusable_only_after_timeout_and_quarantine(run, server_address, gap_s, expected):
    run.add_flow(0, endpoint=ENDPOINT)
    run.add_flow(UDP_TIMEOUT_S + gap_s, endpoint=ENDPOINT, server_address=server_address)
    assert run.list_failed_checks() == expected


def test_only_the_arrival_of_the_second_fin_frees_a_port_for_any_protocol(run):
    flow = run.add_flow(0, "tcp_silent", endpoint=ENDPOINT)
    run.add_event(flow, CLIENT, 1, "fin")
    run.add_event(flow, SERVER, 1.1, "eof")
    run.add_event(flow, SERVER, 2, "fin")
    run.add_flow(50, endpoint=ENDPOINT)
    assert run.list_failed_checks() == ["port_reuse"]
    run.add_event(flow, CLIENT, 2.1, "eof")
    assert run.list_failed_checks() == []


@pytest.mark.parametrize("result, tenant, expected", [
    ("bound", 1, []), ("unknown", None, []), ("bound", 2, ["attribution"]),
    ("unbound", None, ["attribution"])])
def test_whois_must_not_answer_wrongly(run, result, tenant, expected):
    flow = run.add_flow(0, tenant=1)
    run.records.append(Whois(1, flow, result, tenant, inside_port=flow))
    assert run.list_failed_checks() == expected


def test_port_that_no_flow_accounts_for_fails(run):
    run.add_status(PLAN.stop_time, ports={"total": 512, "free": 511, "restricted": 0})
    assert run.list_failed_checks() == ["port_release"]
    run.add_flow(PLAN.refill_time)
    assert run.list_failed_checks() == []
