"""P0: a live flow is not reset, moved, corrupted, misdelivered or silently lost."""

import collections
import itertools
from typing import Iterator

from audit.checks.violation import Violation
from audit.flow_kinds import CLIENT, SERVER, SIDES
from audit.history import History
from audit.records import Exit, Receive, SocketEvent


def check_socket_errors(history: History) -> Iterator[Violation]:
    clock_error_s = history.plan.clock_error_s
    for flow in history.flows.values():
        for event in flow.events:
            peer = SERVER if event.side == CLIENT else CLIENT
            is_failure = event.name.startswith("E") or (
                event.name == "eof"
                and event.time + clock_error_s < flow.get_event_time("fin", peer))
            # The abort that follows an error ends the live interval clock_error_s earlier.
            if (is_failure and flow.is_live(event.time - clock_error_s)
                    and event.time + clock_error_s < flow.get_event_time("abort", peer)):
                yield Violation(event.time, f"the {event.side} got {event.name}", flow)


def check_public_endpoint_stability(history: History) -> Iterator[Violation]:
    for flow in history.flows.values():
        for first, second in itertools.pairwise(flow.bindings):
            if second.start_time < first.end_time:
                yield Violation(second.start_time, f"the public endpoint changed from "
                                f"{first.public_endpoint} to {second.public_endpoint}", flow)


def check_payloads(history: History) -> Iterator[Violation]:
    for event in history.list_records(SocketEvent):
        if event.name == "corrupt":
            yield Violation(event.time, f"the {event.side} received a corrupt message",
                            history.flows.get(event.flow_id))
    # TCP's retransmissions would hide a payload that is joined to the wrong headers.
    for record in history.list_records(Exit):
        if record.checksum_error_count:
            yield Violation(record.time, f"{record.process} received {record.checksum_error_count} "
                            "packets with a wrong checksum")
    receive_counts: collections.Counter[tuple[int, str]] = collections.Counter()
    for receive in history.list_records(Receive):
        flow, key = history.flows[receive.flow_id], (receive.flow_id, receive.side)
        if flow.kind.protocol == "tcp" and receive.sequence != receive_counts[key]:
            yield Violation(receive.time, f"the {receive.side} received message "
                            f"{receive.sequence}, expected {receive_counts[key]}", flow)
        receive_counts[key] = receive.sequence + 1


def check_recipients(history: History) -> Iterator[Violation]:
    for receive in history.list_records(Receive):
        flow = history.flows[receive.message_flow_id]
        if receive.flow_id == receive.message_flow_id:
            continue
        send_time = flow.get_transmission(receive).send_time
        if flow.is_live(send_time) or any(start_time <= send_time < end_time
                                          for start_time, end_time, _ in flow.reservations):
            yield Violation(receive.time, f"a message reached flow {receive.flow_id}", flow)


def check_final_audit(history: History) -> Iterator[Violation]:
    audit_time = history.plan.audit_time
    for flow in history.flows.values():
        if not (flow.opening.is_permanent and flow.is_live(audit_time)):
            continue
        for side in SIDES:
            if side != flow.kind.half_closing_side and not any(
                    sent.send_time >= audit_time - history.plan.clock_error_s and sent.is_delivered
                    for sent in flow.transmissions[side]):
                yield Violation(audit_time, f"no final message of the {side} arrived", flow)
