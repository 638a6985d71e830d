"""P1 and P3: a single failure stalls no flow for over 3 s, and only a fault loses a packet."""

import itertools
import math
from typing import Iterator, NamedTuple

from audit.checks.violation import Violation
from audit.flow_kinds import CLIENT, SIDES
from audit.flows import Flow, Transmission
from audit.history import RECOVERY_LIMIT_S, History, Interval, is_in_any_interval
from audit.records import Action, Effect

_SILENCE_S = 2.0
_NEW_SESSION_S = 0.1  # A shard drops the copy of a datagram that is sent this soon.
_INJECTION_S = 0.5  # Between the record of a fault and its effect.
_TIMEOUT_AFTER_SYN_RETRY_S = 3.0


class Stall(NamedTuple):
    duration_s: float
    start_time: float
    side: str
    flow: Flow


def list_longest_stalls(history: History) -> Iterator[Stall]:
    """Yields the longest stall outside outages for each direction of each flow."""
    for flow in history.flows.values():
        outages = [(start, end - RECOVERY_LIMIT_S)
                   for start, end in history.list_fault_windows(flow.opening.host, Effect.OUTAGE)]
        losses = history.list_fault_windows(flow.opening.host, Effect.LOSS, Effect.OUTAGE)
        for side in SIDES:
            excluded = outages if flow.kind.protocol == "udp" else sorted(
                [_extend_by_backoff(outage, losses, flow.transmissions[side]) for outage in outages]
                + _list_handshake_backoffs(flow, losses))
            parts = [(end - start, start) for wait in _list_waits(flow, side)
                     for start, end in _subtract_intervals(wait, excluded)]
            if parts:
                yield Stall(*max(parts), side, flow)


def check_stalls(history: History) -> Iterator[Violation]:
    for stall in list_longest_stalls(history):
        if stall.duration_s > RECOVERY_LIMIT_S:
            yield Violation(stall.start_time, f"no message of the {stall.side} arrived for "
                            f"{stall.duration_s:.2f} s", stall.flow)


def check_packet_loss(history: History) -> Iterator[Violation]:
    for flow, side, sent in _list_lost_datagrams(history):
        if not _is_stranded(history, flow, side, sent):
            yield Violation(sent.send_time,
                            f"a datagram of the {side} was lost outside a fault", flow)


def count_stranded_datagrams(history: History) -> int:
    return sum(_is_stranded(history, *loss) for loss in _list_lost_datagrams(history))


def _list_lost_datagrams(history: History) -> Iterator[tuple[Flow, str, Transmission]]:
    """Omits those that a fault of a link, a router or several nodes may have dropped."""
    for flow in history.flows.values():
        if flow.kind.protocol != "udp":
            continue
        windows = history.list_fault_windows(flow.opening.host, Effect.LOSS, Effect.OUTAGE)
        for side in SIDES:
            for sent in flow.transmissions[side]:
                if (not sent.is_delivered and flow.is_live(sent.send_time)
                        and not is_in_any_interval(sent.send_time, windows)):
                    yield flow, side, sent


def _is_stranded(history: History, flow: Flow, side: str, sent: Transmission) -> bool:
    """Whether `sent` is one of a session's earliest datagrams, and met the failure of its owner."""
    time = sent.send_time
    return (side == CLIENT
            and any(0 <= time - binding.start_time < _NEW_SESSION_S for binding in flow.bindings)
            and any(action.effect == Effect.REFUSAL and action.name != "resume"
                    and -_NEW_SESSION_S < time - action.time < _INJECTION_S
                    and action.target in history.list_owners(flow, action.time, time + _INJECTION_S)
                    for action in history.list_records(Action))
            and history.has_changed_owner(flow, time, time + _INJECTION_S))


def _list_waits(flow: Flow, side: str) -> Iterator[Interval]:
    """Yields, for each message, the live time until it or a later message arrived.

    UDP does not retransmit, so a lost datagram's wait also ends when its sender falls silent.
    """
    end_time = next_send_time = math.inf
    for sent in reversed(flow.transmissions[side]):
        if flow.kind.protocol == "udp" and next_send_time - sent.send_time > _SILENCE_S:
            end_time = sent.receive_time if sent.is_delivered else sent.send_time
        end_time = min(end_time, sent.receive_time)
        next_send_time = sent.send_time
        if (live_end_time := flow.get_live_end_time(sent.send_time)) is not None:
            yield sent.send_time, min(end_time, live_end_time)


def _extend_by_backoff(outage: Interval, losses: list[Interval],
                       transmissions: list[Transmission]) -> Interval:
    """Extends `outage` until a TCP sender has left its backoff, or must have.

    TCP doubles its timeout, so its next attempt can be as far off as the outage was long, and as
    far again if one of `losses` hits that attempt.
    """
    start_time, end_time = outage
    attempt_time = 2 * end_time - start_time + RECOVERY_LIMIT_S
    limit = max([attempt_time] + [2 * loss_end - start_time for loss_start, loss_end in losses
                                  if end_time < loss_start < attempt_time])
    recovery_time = next((sent.receive_time for previous, sent in itertools.pairwise(transmissions)
                          if sent.send_time > max(end_time, previous.receive_time)), math.inf)
    return start_time, min(recovery_time, limit)


def _list_handshake_backoffs(flow: Flow, losses: list[Interval]) -> list[Interval]:
    """After a lost SYN-ACK, Linux assumes a round trip of 1 s, so one more loss costs 5.2 s."""
    return [(event.time, event.time + _TIMEOUT_AFTER_SYN_RETRY_S) for event in flow.events
            if event.name == "connected_after_retry" and is_in_any_interval(event.time, losses)]


def _subtract_intervals(interval: Interval, excluded: list[Interval]) -> Iterator[Interval]:
    """`excluded` is sorted by start time."""
    start_time, end_time = interval
    for excluded_start_time, excluded_end_time in excluded:
        if start_time < min(excluded_start_time, end_time):
            yield start_time, min(excluded_start_time, end_time)
        start_time = max(start_time, excluded_end_time)
    if start_time < end_time:
        yield start_time, end_time
