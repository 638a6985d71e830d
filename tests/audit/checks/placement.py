"""P3: new flows avoid a draining shard and reach an added one, and every drain finishes."""

import math
from typing import Iterator

from audit.checks.violation import Violation
from audit.flows import Flow
from audit.history import History
from audit.plan import DEFAULT_TENANT
from audit.records import Action, Status

_MAP_PROPAGATION_S = 1.0
# With 7 shards, this many flows all miss one shard with a probability below 1e-6.
_MIN_SAMPLE_SIZE = 400


def check_draining_shards(history: History) -> Iterator[Violation]:
    for drain in history.list_actions("drain"):
        for flow in _list_later_flows(history, drain, "undrain"):
            if _get_native_shard(history, flow) == drain.target:
                yield Violation(flow.opening.time, f"admitted by draining {drain.target}", flow)


def check_added_shards(history: History) -> Iterator[Violation]:
    for add in history.list_actions("add"):
        shards = [_get_native_shard(history, flow)
                  for flow in _list_later_flows(history, add, "drain")
                  if flow.opening.tenant == DEFAULT_TENANT]
        if len(shards) >= _MIN_SAMPLE_SIZE and add.target not in shards:
            yield Violation(add.time, f"{add.target} got none of {len(shards)} new flows")


def check_session_expiry(history: History) -> Iterator[Violation]:
    """Once every flow has been idle for its timeout, no session or unfinished drain remains."""
    samples = [status for status in history.list_records(Status)
               if status.end_time < history.plan.refill_time - history.plan.clock_error_s]
    for status in samples[-1:]:
        for prefix, row in status.slices.items():
            if row["session_count"]:
                yield Violation(status.time, f"{prefix} still has {row['session_count']} sessions")
        for shard, row in status.shards.items():
            if row["state"] == "draining":
                yield Violation(status.time, f"{shard} is still draining")


def _list_later_flows(history: History, action: Action, reverting_name: str) -> list[Flow]:
    """Returns the flows admitted between `action` and the next action that reverts it."""
    end_time = min((other.time for other in history.list_actions(reverting_name)
                    if other.target == action.target and other.time > action.time),
                   default=math.inf)
    return [flow for flow in history.flows.values()
            if flow.opening.time > action.end_time + _MAP_PROPAGATION_S
            and flow.bindings and flow.bindings[0].start_time < end_time]


def _get_native_shard(history: History, flow: Flow) -> str:
    return history.native_shards[history.find_slice(flow.bindings[0].public_endpoint)]
