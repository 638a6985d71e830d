"""P1 and P3: a single failure stalls no flow for over 3 s, and only a fault loses a packet."""

import math
from typing import Iterator, NamedTuple

from audit.checks.violation import Violation
from audit.flow_kinds import SIDES
from audit.flows import Flow
from audit.history import RECOVERY_LIMIT_S, History, Interval, is_in_any_interval
from audit.plan import HOST_COUNT
from audit.records import Effect

_SILENCE_S = 2.0


class Stall(NamedTuple):
    duration_s: float
    start_time: float
    side: str
    flow: Flow


def list_longest_stalls(history: History) -> Iterator[Stall]:
    """Yields the longest stall outside outages for each direction of each flow."""
    outages = {}
    for host in range(HOST_COUNT):
        windows = history.list_fault_windows(host, Effect.OUTAGE)
        outages[host, "udp"] = [(start, end - RECOVERY_LIMIT_S) for start, end in windows]
        outages[host, "tcp"] = _extend_by_backoff(windows)
    for flow in history.flows.values():
        excluded = outages[flow.opening.host, flow.kind.protocol]
        for side in SIDES:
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
    for flow in history.flows.values():
        if flow.kind.protocol != "udp":
            continue
        windows = history.list_fault_windows(flow.opening.host, Effect.LOSS, Effect.OUTAGE)
        for side in SIDES:
            for sent in flow.transmissions[side]:
                if (not sent.is_delivered and flow.is_live(sent.send_time)
                        and not is_in_any_interval(sent.send_time, windows)):
                    yield Violation(sent.send_time,
                                    f"a datagram of the {side} was lost outside a fault", flow)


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


def _extend_by_backoff(windows: list[Interval]) -> list[Interval]:
    """TCP doubles its timeout, so its next attempt can be as far off as the outage was long."""
    extended: list[Interval] = []
    for start_time, end_time in windows:
        if extended and start_time <= extended[-1][1] + RECOVERY_LIMIT_S:
            start_time = extended[-1][0]
        extended.append((start_time, 2 * end_time - start_time - RECOVERY_LIMIT_S))
    return extended


def _subtract_intervals(interval: Interval, excluded: list[Interval]) -> Iterator[Interval]:
    """`excluded` is sorted by start time."""
    start_time, end_time = interval
    for excluded_start_time, excluded_end_time in excluded:
        if start_time < min(excluded_start_time, end_time):
            yield start_time, min(excluded_start_time, end_time)
        start_time = max(start_time, excluded_end_time)
    if start_time < end_time:
        yield start_time, end_time
