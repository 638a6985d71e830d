import pytest

from audit.flow_kinds import CLIENT, SERVER
from audit.records import Effect
from audit.unit.builder import ENDPOINT


@pytest.mark.parametrize("name, target, expected", [
    ("replica_loss", "198.18.0.0/32", []), ("replica_loss", "198.18.0.1/32", ["socket_errors"]),
    ("detach", "vm-2-0", []), ("detach", "vm-2-1", ["socket_errors"])])
def test_only_a_lost_flow_may_be_reset(run, name, target, expected):
    flow = run.add_flow(20, "tcp_silent", tenant=2)
    run.add_action(21, 22, name, Effect.NONE, target)
    run.add_event(flow, CLIENT, 30, "ECONNRESET")
    assert [name for name in run.list_failed_checks() if name != "run_validity"] == expected


def test_flow_that_starts_after_a_detach_may_not_be_reset(run):
    run.add_action(21, 22, "detach", Effect.NONE, "vm-2-0")
    run.add_event(run.add_flow(23, "tcp_silent", tenant=2), CLIENT, 30, "ECONNRESET")
    assert run.list_failed_checks() == ["socket_errors"]


@pytest.mark.parametrize("name, target, expected", [
    ("replica_loss", "198.18.0.0/32", ["recipients", "port_reuse"]), ("detach", "vm-2-0", [])])
def test_only_a_detach_frees_the_port_of_a_lost_flow(run, name, target, expected):
    lost_flow = run.add_flow(20, "tcp_silent", tenant=2, endpoint=ENDPOINT)
    run.add_action(21, 22, name, Effect.NONE, target)
    new_flow = run.add_flow(40, endpoint=ENDPOINT)
    run.add_message(lost_flow, SERVER, 41, recipient_id=new_flow)
    assert [name for name in run.list_failed_checks() if name != "run_validity"] == expected


@pytest.mark.parametrize("target, expected", [
    ("198.18.0.0/32", []), ("198.18.0.1/32", ["slice_records"])])
def test_only_a_lost_slice_may_be_reset(run, target, expected):
    run.add_action(21, 22, "replica_loss", Effect.NONE, target)
    run.add_status(23, reset_count=1)
    assert [name for name in run.list_failed_checks() if name != "run_validity"] == expected
