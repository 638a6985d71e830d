"""P4: a shard without a buddy admits nothing and counts its refusals. Redundancy returns."""

from typing import Iterator, Optional

from audit.checks.violation import Violation
from audit.flow_kinds import CLIENT
from audit.flows import Flow
from audit.history import History
from audit.plan import DEFAULT_TENANT, SHORT_TIMEOUT_TENANT
from audit.records import OperatorFailure, Status

MAX_WAIT_S = 1.2  # A first packet is counted after it has waited 900 ms for the buddy.
_MAX_SYN_COUNT = 4  # Within the client's connect timeout.
_MAX_CONNECT_S = 5.0


def check_isolated_admission(history: History) -> Iterator[Violation]:
    for isolation in history.list_actions("isolate"):
        for flow in history.flows.values():
            if not flow.bindings or flow.opening.time < isolation.time:
                continue
            admission_time, _, public_endpoint = flow.bindings[0]
            if admission_time < isolation.end_time and isolation.target == _find_stable_owner(
                    history, public_endpoint, flow.opening.time, admission_time):
                yield Violation(admission_time, f"admitted by isolated {isolation.target}", flow)


def check_refusal_counters(history: History) -> Iterator[Violation]:
    """Compares `buddy_unreachable` with the first packets that were lost during an isolation."""
    for isolation in history.list_actions("isolate"):
        samples = [status for status in history.list_records(Status)
                   if isolation.time < status.time and status.end_time < isolation.end_time
                   and all(row["state"] != "down" for row in status.shards.values())]
        if not samples:
            continue
        first, last = samples[0], samples[-1]
        count = _sum_refusals(last) - _sum_refusals(first)
        min_count = sum(flow.has_lost_first_packet and not flow.is_refused_by_icmp
                        and flow.opening.tenant in (DEFAULT_TENANT, SHORT_TIMEOUT_TENANT)
                        and first.end_time < flow.opening.time < last.time - MAX_WAIT_S
                        for flow in history.flows.values())
        max_count = sum(_count_refusable_packets(flow, first.time - MAX_WAIT_S, last.end_time)
                        for flow in history.flows.values())
        if not min_count <= count <= max_count:
            yield Violation(isolation.time, f"buddy_unreachable grew by {count}, expected "
                            f"{min_count} to {max_count}")


def check_slice_records(history: History) -> Iterator[Violation]:
    """Only a slice that has lost both replicas may be reset. Epochs never decrease."""
    epochs: dict[str, int] = {}
    reset_prefixes = {prefix for _, prefix in history.list_lost_prefixes()}
    for status in history.list_records(Status):
        for prefix, row in status.slices.items() if status.is_healthy else ():
            if row["epoch"] < epochs.get(prefix, 0):
                yield Violation(status.time, f"the epoch of {prefix} fell to {row['epoch']}")
            epochs[prefix] = row["epoch"]
            if row["reset_count"] and prefix not in reset_prefixes:
                reset_prefixes.add(prefix)
                yield Violation(status.time, f"{prefix} was reset")


def check_recovery(history: History) -> Iterator[Violation]:
    for failure in history.list_records(OperatorFailure):
        yield Violation(failure.time, failure.message)
    if not any(status.is_healthy and status.time > history.plan.audit_time
               for status in history.list_records(Status)):
        yield Violation(history.plan.audit_time, "the cluster is not healthy after the last fault")


def _find_stable_owner(history: History, public_endpoint: str, start_time: float,
                       end_time: float) -> Optional[str]:
    """Returns the slice's owner if the samples around the interval have the same epoch."""
    prefix = history.find_slice(public_endpoint)
    rows = [(status, status.slices[prefix]) for status in history.list_records(Status)
            if prefix in status.slices]
    before = [row for status, row in rows if status.end_time <= start_time]
    after = [row for status, row in rows if status.time >= end_time]
    if before and after and before[-1]["epoch"] == after[0]["epoch"]:
        return str(after[0]["owner"])
    return None


def _sum_refusals(status: Status) -> int:
    return sum(row["refused"]["buddy_unreachable"] for row in status.shards.values())


def _count_refusable_packets(flow: Flow, start_time: float, end_time: float) -> int:
    """Returns an upper bound on the flow's packets in the interval that were refused."""
    if flow.kind.protocol == "udp":
        return sum(not sent.is_delivered and start_time < sent.send_time < end_time
                   for sent in flow.transmissions[CLIENT])
    is_connecting = start_time - _MAX_CONNECT_S < flow.opening.time < end_time
    return _MAX_SYN_COUNT if is_connecting and flow.has_lost_first_packet else 0
