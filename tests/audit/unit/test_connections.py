import pytest

from audit.flow_kinds import CLIENT, SERVER
from audit.plan import UDP_TIMEOUT_S
from audit.records import UNKNOWN_FLOW_ID
from audit.unit.builder import ENDPOINT, PLAN

IDLE_CASES = pytest.mark.parametrize(
    "time, is_live", [(UDP_TIMEOUT_S - 0.1, True), (UDP_TIMEOUT_S + 0.1, False)])


@pytest.mark.parametrize("name", ["ECONNRESET", "EHOSTUNREACH", "eof"])
def test_error_on_a_half_closed_flow_fails(run, name):
    flow = run.add_flow(0, "tcp_client_half_closed")
    run.add_event(flow, CLIENT, 1, "fin")
    run.add_event(flow, SERVER, 1.1, "eof")
    assert run.list_failed_checks() == []
    run.add_event(flow, CLIENT, 50, name)
    assert run.list_failed_checks() == ["socket_errors"]


def test_reset_right_after_the_handshake_fails(run):
    flow = run.add_flow(0, "tcp_silent", is_admitted=False)
    run.add_event(flow, CLIENT, 0.1, "connected")
    run.add_event(flow, CLIENT, 0.2, "ECONNRESET")
    assert run.list_failed_checks() == ["socket_errors"]


def test_reset_that_the_peer_sent_passes(run):
    flow = run.add_flow(0, "tcp_server_abort")
    run.add_event(flow, SERVER, 1, "abort")
    run.add_event(flow, CLIENT, 1.1, "ECONNRESET")
    assert run.list_failed_checks() == []


@IDLE_CASES
def test_public_endpoint_may_change_only_after_the_timeout(run, time, is_live):
    run.add_message(run.add_flow(0), CLIENT, time, endpoint=ENDPOINT)
    assert run.list_failed_checks() == (["public_endpoint_stability"] if is_live else [])


@IDLE_CASES
def test_reply_of_a_live_flow_must_not_reach_another(run, time, is_live):
    run.add_action(time, time, "crash", "loss")
    run.add_message(run.add_flow(0), SERVER, time, recipient_id=run.add_flow(0))
    assert run.list_failed_checks() == (["recipients"] if is_live else [])


def test_corrupt_message_fails(run):
    run.add_event(UNKNOWN_FLOW_ID, SERVER, 1, "corrupt")
    assert run.list_failed_checks() == ["payloads"]


def test_wrong_checksum_fails(run):
    run.records[0] = run.records[0]._replace(checksum_error_count=1)
    assert run.list_failed_checks() == ["payloads"]


def test_repeated_message_in_a_stream_fails(run):
    run.add_flow(0, "tcp_bulk")
    run.records.append(run.records[-1])
    assert run.list_failed_checks() == ["payloads"]


@pytest.mark.parametrize("side", [CLIENT, SERVER])
def test_final_audit_needs_both_directions(run, side):
    run.add_message(run.add_flow(0, "tcp_silent", is_permanent=True), side, PLAN.audit_time)
    assert run.list_failed_checks() == ["final_audit"]
