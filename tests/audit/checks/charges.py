"""Upper bounds on how long a flow counts against its tenant's cap and share of ports."""

import collections
import itertools
from typing import Iterator, NamedTuple, Optional

from audit.flows import Flow
from audit.history import History, Interval
from audit.plan import TCP_OPENING_TIMEOUT_S, UDP_TIMEOUT_S
from audit.records import Action, Effect, Status

_RELEASE_DELAY_S = 1.0  # From a session's timeout until its quota is available again.


class Charge(NamedTuple):
    """Starts when the flow opens. `prefix` is None if no server saw the flow."""
    flow: Flow
    prefix: Optional[str]
    end_time: float


def list_charges(history: History, tenant: int) -> Iterator[Charge]:
    restarts = _list_timer_restarts(history)
    outages = [(action.time, action.end_time) for action in history.list_records(Action)
               if _may_delay_expiry(action)]
    for flow in history.list_tenant_flows(tenant):
        if flow.is_refused_by_icmp:
            continue
        prefix = history.find_slice(flow.bindings[0].public_endpoint) if flow.bindings else None
        end_time = _get_latest_end_time(flow, restarts[prefix], outages,
                                        history.plan.expiry_delay_s)
        if flow.opening.time < history.plan.expiry_time:
            end_time = min(end_time, history.plan.refill_time)
        yield Charge(flow, prefix, end_time)


def _may_delay_expiry(action: Action) -> bool:
    """The failure of one host or router may not, but lasting loss on a link in use may."""
    if action.target.startswith("router"):
        return action.name == "limit_rate"
    return action.effect == Effect.OUTAGE and action.host is None


def _get_latest_end_time(flow: Flow, restarts: list[Interval], outages: list[Interval],
                         expiry_delay_s: float) -> float:
    is_tcp = flow.kind.protocol == "tcp"
    timeout_s = (TCP_OPENING_TIMEOUT_S if is_tcp else UDP_TIMEOUT_S) + _RELEASE_DELAY_S
    last_time = max(flow.activity_times)
    end_time = last_time + timeout_s
    for outage_start, outage_end in outages:
        if outage_start < end_time < outage_end + timeout_s:
            end_time = min(end_time + 2 * (outage_end - outage_start), outage_end + timeout_s)
    for earliest_time, latest_time in restarts:
        if earliest_time < end_time:
            end_time = max(end_time, latest_time + expiry_delay_s + timeout_s)
    return end_time


def _list_timer_restarts(history: History) -> dict[Optional[str], list[Interval]]:
    """Returns when each slice changed its owner, lost its buddy or had a problem.

    The key None has all slices.
    """
    restarts: dict[Optional[str], list[Interval]] = collections.defaultdict(list)
    for before, after in itertools.pairwise(history.list_records(Status)):
        for prefix, row in before.slices.items():
            later_row = after.slices.get(prefix, row)
            if (row["problem"] or later_row["problem"] or later_row["epoch"] != row["epoch"]
                    or history.has_lost_buddy(prefix, before, after)):
                for key in (prefix, None):
                    restarts[key].append((before.time, after.end_time))
    return restarts
