import pytest

from audit.flow_kinds import CLIENT, SERVER
from audit.records import Effect, Open, Session
from audit.unit.builder import PLAN


def test_new_flow_on_a_draining_shard_fails_unless_it_was_undrained(run):
    run.add_action(10, 10, "drain", Effect.NONE)
    run.add_flow(12)
    assert run.list_failed_checks() == ["draining_shards"]
    run.add_action(11, 11, "undrain", Effect.NONE)
    assert run.list_failed_checks() == []


@pytest.mark.parametrize("time, reuses_tuple, expected", [
    (21, True, []), (21, False, ["draining_shards"]), (22.5, True, ["draining_shards"])])
@pytest.mark.parametrize("victim, change", [
    ("shard-0", {"epoch": 2}), ("shard-1", {"buddy": "shard-2"})])
def test_reused_tuple_may_stay_for_one_lease_after_the_loss_of_a_replica(
        run, time, reuses_tuple, expected, victim, change):
    earlier = run.add_flow(0, "tcp_client_abort")
    run.add_event(earlier, CLIENT, time, "abort")
    run.add_action(10, 10, "drain", Effect.NONE)
    run.add_action(20, 20, "crash", Effect.REFUSAL, victim)
    run.add_status(19.9)
    for sample_time in (20.1, 30):
        run.add_status(sample_time, **change)
    run.add_flow(time, "tcp_silent")
    if reuses_tuple:
        run.records = [row._replace(inside_port=earlier)
                       if isinstance(row, Open) and row.time == time else row
                       for row in run.records]
    assert [name for name in run.list_failed_checks() if name != "slice_records"] == expected


@pytest.mark.parametrize("effect, expected", [
    (Effect.REFUSAL, ["closed_sessions"]), (Effect.LOSS, [])])
def test_session_may_outlive_a_reset_only_if_that_may_be_lost(run, effect, expected):
    flow = run.add_flow(0, "tcp_server_abort")
    run.add_action(10, 10, "crash", effect)
    run.add_event(flow, SERVER, 11, "abort")
    run.records.append(Session(PLAN.close_time, 1, 0, flow, "203.0.113.10", "established"))
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("fin_time, list_time, expected", [
    (9, 40, ["closed_sessions"]), (10.5, 31, []), (10.5, 33, ["closed_sessions"])])
def test_change_of_owner_excuses_no_closed_session(
        run, fin_time, list_time, expected):
    flow = run.add_flow(0, "tcp_server_half_closed")
    run.add_action(10, 11, "limit_rate", Effect.REFUSAL)
    run.add_message(flow, CLIENT, 10.5)
    run.add_status(12, epoch=2)
    for sender, receiver, time in ((SERVER, CLIENT, fin_time), (CLIENT, SERVER, 20)):
        run.add_event(flow, sender, time, "fin")
        run.add_event(flow, receiver, time + 0.01, "eof")
    run.records.append(Session(list_time, 1, 0, flow, "203.0.113.10", "half_closed"))
    assert [name for name in run.list_failed_checks() if name != "slice_records"] == expected


@pytest.mark.parametrize("shard, expected", [("shard-0", []), ("shard-1", ["added_shards"])])
def test_added_shard_must_get_flows(run, shard, expected):
    run.add_action(1, 1, "add", Effect.NONE, shard)
    for _ in range(400):
        run.add_flow(3)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("fields", [{"state": "draining"}, {"session_count": 1}])
def test_unfinished_drain_or_leaked_session_fails(run, fields):
    run.add_status(PLAN.refill_time - 0.5, **fields)
    assert run.list_failed_checks() == ["session_expiry"]
