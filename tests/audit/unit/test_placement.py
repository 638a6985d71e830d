import pytest

from audit.records import Effect
from audit.unit.builder import PLAN


def test_new_flow_on_a_draining_shard_fails_unless_it_was_undrained(run):
    run.add_action(10, 10, "drain", Effect.NONE)
    run.add_flow(12)
    assert run.list_failed_checks() == ["draining_shards"]
    run.add_action(11, 11, "undrain", Effect.NONE)
    assert run.list_failed_checks() == []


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
