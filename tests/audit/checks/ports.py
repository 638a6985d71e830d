"""P2: a public endpoint has one live flow at a time, and a quarantine between two flows."""

import collections
from typing import Iterator, NamedTuple

from audit.checks.violation import Violation
from audit.flows import Binding, Flow
from audit.history import History
from audit.plan import QUARANTINE_S, SAME_REMOTE_QUARANTINE_S
from audit.records import Status, Whois


class Reuse(NamedTuple):
    """`flow` got `binding` `gap_s` after `earlier_flow` had it. A negative gap is an overlap."""
    gap_s: float
    binding: Binding
    flow: Flow
    earlier_flow: Flow


def list_reuses(history: History) -> Iterator[Reuse]:
    """Yields every pair of bindings of one endpoint to different tuples, of any protocols."""
    users: dict[str, list[tuple[Binding, Flow]]] = collections.defaultdict(list)
    bindings = [(binding, flow) for flow in history.flows.values()
                for binding in flow.reservations]
    for binding, flow in sorted(bindings, key=lambda pair: pair[0]):
        for earlier, earlier_flow in users[binding.public_endpoint]:
            if earlier_flow.inside_tuple != flow.inside_tuple:
                yield Reuse(binding.start_time - earlier.end_time, binding, flow, earlier_flow)
        users[binding.public_endpoint].append((binding, flow))


def check_port_reuse(history: History) -> Iterator[Violation]:
    for gap_s, binding, flow, earlier_flow in list_reuses(history):
        is_same_remote = (flow.opening.server_address == earlier_flow.opening.server_address
                          and flow.kind.protocol == earlier_flow.kind.protocol)
        if gap_s < (SAME_REMOTE_QUARANTINE_S if is_same_remote else QUARANTINE_S):
            relation = "is still bound to" if gap_s < 0 else f"was freed {gap_s:.2f} s earlier by"
            yield Violation(binding.start_time, f"{binding.public_endpoint} {relation} flow "
                            f"{earlier_flow.opening.flow_id}", flow)


def check_port_release(history: History) -> Iterator[Violation]:
    """At the end, only the flows that refilled the cap may keep a port bound or quarantined."""
    expected = sum(bool(flow.bindings) and flow.opening.time > history.plan.expiry_time
                   for flow in history.flows.values())
    for status in history.list_records(Status)[-1:]:
        usages = [row["ports"] for row in status.slices.values() if row["ports"]]
        count = sum(usage["total"] - usage["free"] + usage["restricted"] for usage in usages)
        if count > expected:
            yield Violation(status.time, f"{count} ports are withheld, expected at most {expected}")


def check_attribution(history: History) -> Iterator[Violation]:
    """`session whois` may answer `unknown`, but never wrongly."""
    for answer in history.list_records(Whois):
        flow = history.flows[answer.flow_id]
        expected = ("bound", flow.opening.tenant, flow.opening.inside_port)
        actual = (answer.result, answer.tenant, answer.inside_port)
        if answer.result != "unknown" and actual != expected:
            yield Violation(answer.time, f"whois answered {actual}, expected {expected}", flow)
