"""P5 and P6: the cap is exact, and outside a fault only a tenant at a limit is refused."""

import bisect
import collections
from typing import Iterator

from audit.checks.charges import Charge, list_charges
from audit.checks.violation import Violation
from audit.flows import Flow
from audit.history import History, is_in_any_interval
from audit.plan import (CAPPED_TENANT, DEFAULT_TENANT, FAIR_SHARE_ALPHA, SAME_REMOTE_QUARANTINE_S,
                        SESSION_CAP, SHORT_TIMEOUT_TENANT)
from audit.records import Action, Effect, Status

_MIN_CAP_UTILIZATION = 0.95
_ADMISSION_DELAY_S = 1.0  # A flow can lose its quota to one that was opened this much later.
_REFUSAL_LAG_S = 0.5  # A refusal can be based on a count of free ports that is this old.


def check_session_cap(history: History) -> Iterator[Violation]:
    bindings = [(binding, flow) for flow in history.list_tenant_flows(CAPPED_TENANT)
                for binding in flow.bindings]
    end_times = sorted(binding.end_time for binding, _ in bindings)
    for count, (binding, flow) in enumerate(sorted(bindings, key=lambda pair: pair[0]), start=1):
        live_count = count - bisect.bisect(end_times, binding.start_time)
        if live_count > SESSION_CAP:
            yield Violation(binding.start_time,
                            f"{live_count} live flows exceed the cap of {SESSION_CAP}", flow)


def check_new_flows(history: History) -> Iterator[Violation]:
    for tenant in (DEFAULT_TENANT, SHORT_TIMEOUT_TENANT, CAPPED_TENANT):
        charges = list(list_charges(history, tenant))
        for flow in _list_failures_outside_faults(history, tenant):
            if tenant == CAPPED_TENANT and _may_be_near_cap(flow, charges):
                continue
            if not flow.is_refused_by_icmp:
                yield Violation(flow.opening.time, "lost its first packet outside a fault", flow)
            elif not _may_exceed_port_share(history, flow, charges):
                yield Violation(flow.opening.time, "refused below its cap and port share", flow)


def _list_failures_outside_faults(history: History, tenant: int) -> Iterator[Flow]:
    for flow in history.list_tenant_flows(tenant):
        if flow.has_lost_first_packet and not is_in_any_interval(
                flow.opening.time, history.list_fault_windows(
                    flow.opening.host, Effect.REFUSAL, Effect.LOSS, Effect.OUTAGE)):
            yield flow


def _may_be_near_cap(flow: Flow, charges: list[Charge]) -> bool:
    charged_count = sum(
        charge.flow.opening.time - _ADMISSION_DELAY_S <= flow.opening.time < charge.end_time
        for charge in charges if charge.flow is not flow)
    return charged_count >= _MIN_CAP_UTILIZATION * SESSION_CAP


def _may_exceed_port_share(history: History, flow: Flow, charges: list[Charge]) -> bool:
    """Whether the tenant may hold FAIR_SHARE_ALPHA times the cluster's unrestricted free ports."""
    time = flow.opening.time
    held_count = sum(
        charge.prefix is not None
        and charge.flow.opening.time <= time < charge.end_time + SAME_REMOTE_QUARANTINE_S
        for charge in charges)
    return held_count >= FAIR_SHARE_ALPHA * max(_count_free_ports(history, time), 1)


def _count_free_ports(history: History, time: float) -> int:
    """Returns a lower bound on the ports that a flow could get at `time`, from any slice."""
    # A slice reports no ports during a change of its owner.
    status = [status for status in history.list_records(Status)
              if status.end_time <= max(time - _REFUSAL_LAG_S, history.plan.start_time)
              and all(row["ports"] for row in status.slices.values())][-1]
    changing_shards = {action.target for action in history.list_records(Action)
                       if action.name in ("add", "interrupted_add", "drain", "undrain")
                       and action.time < time and status.time < action.end_time + _REFUSAL_LAG_S}
    open_shards = {shard for shard, row in status.shards.items()
                   if row["state"] == "active"} - changing_shards
    taken_counts = collections.Counter(
        history.find_slice(other.bindings[0].public_endpoint) for other in history.flows.values()
        if status.time <= other.opening.time <= time and other.bindings)
    return sum(max(row["ports"]["free"] - row["ports"]["restricted"] - taken_counts[prefix], 0)
               for prefix, row in status.slices.items()
               if row["native_shard"] in open_shards and not row.get("closed_seconds"))
