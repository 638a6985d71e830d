"""P3: new flows avoid a draining shard and reach an added one, and every drain finishes."""

import math
from typing import Iterator

from audit.checks.violation import Violation
from audit.flows import Flow
from audit.history import History, is_in_any_interval
from audit.plan import DEFAULT_TENANT, LEASE_S, TCP_OPENING_TIMEOUT_S
from audit.records import Action, Effect, Session, Status

_MAP_PROPAGATION_S = 1.0
_MAX_CLOSE_DELAY_S = 2 * TCP_OPENING_TIMEOUT_S + LEASE_S
# With 7 shards, this many flows all miss one shard with a probability below 1e-6.
_MIN_SAMPLE_SIZE = 400


def check_draining_shards(history: History) -> Iterator[Violation]:
    for drain in history.list_actions("drain"):
        for flow in _list_later_flows(history, drain, "undrain"):
            if (_get_native_shard(history, flow) == drain.target
                    and not _may_continue_session(history, flow)):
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


def check_closed_sessions(history: History) -> Iterator[Violation]:
    """A RST or both FINs end a session, also under a new owner. A leak would block a drain."""
    last_flows = {flow.inside_tuple: flow for flow in history.flows.values()}
    for time, tenant, host, inside_port, server_address, state in history.list_records(Session):
        flow = last_flows[tenant, host, "tcp", inside_port, server_address]
        if flow.close_time + _MAX_CLOSE_DELAY_S < time and not _may_have_lost_close(history, flow):
            yield Violation(flow.close_time, f"its session is {state} "
                            f"{time - flow.close_time:.0f} s after the close", flow)


def _may_have_lost_close(history: History, flow: Flow) -> bool:
    """Whether the last segment of the closed `flow` may not have reached its host."""
    return is_in_any_interval(flow.close_time, history.list_fault_windows(
        flow.opening.host, Effect.LOSS, Effect.OUTAGE))


def _may_continue_session(history: History, flow: Flow) -> bool:
    """The exceptions of P3 for a connection that reuses a tuple."""
    time = flow.opening.time
    follows_takeover = (
        history.has_changed_owner(flow, time - LEASE_S, time)
        and is_in_any_interval(time, history.list_fault_windows(None, Effect.REFUSAL, Effect.LOSS,
                                                                Effect.OUTAGE)))
    prefix = history.find_slice(flow.bindings[0].public_endpoint)
    follows_buddy_loss = any(history.has_lost_buddy(prefix, before, after)
                             for before, after in history.list_sample_pairs(time - LEASE_S, time)
                             if prefix in before.slices)
    return any(earlier.inside_tuple == flow.inside_tuple and earlier.opening.time < time
               and (follows_takeover or follows_buddy_loss
                    or _may_have_lost_close(history, earlier))
               for earlier in history.flows.values())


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
