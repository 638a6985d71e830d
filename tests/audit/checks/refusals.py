"""P4: the refusal counters agree with what the clients saw, through faults too."""

import collections
import itertools
from typing import Iterable, Iterator, NamedTuple

from audit.checks.replication import MAX_WAIT_S
from audit.checks.violation import Violation
from audit.flow_kinds import CLIENT
from audit.history import History, is_in_any_interval
from audit.records import Effect, Status

_ICMP_REASONS = ("session_cap", "ports_exhausted")


class _FailedPacket(NamedTuple):
    """A first packet that did not arrive. A shard may have counted it between the two times."""
    start_time: float
    end_time: float
    has_icmp_error: bool


def check_refusal_totals(history: History) -> Iterator[Violation]:
    """Each ICMP refusal is counted, and nothing is counted twice or without a failed packet."""
    packets = list(_list_failed_packets(history))
    for samples in _split_at_faults(history):
        first, last = samples[0], samples[-1]
        counts = _sum_increases(samples)
        if counts.total() > (max_count := _count_overlapping(packets, first, last)):
            yield Violation(first.time, f"the shards counted {dict(counts)}, but only {max_count} "
                            "first packets failed")
        if len({_get_incarnations(status) for status in samples if status.is_healthy}) > 1:
            continue  # A shard's counts since its last sample may be lost.
        count = sum(counts[reason] for reason in _ICMP_REASONS)
        min_count = _count_contained((row for row in packets if row.has_icmp_error), first, last)
        if count < min_count:
            yield Violation(first.time, f"the shards counted {count} of {min_count} ICMP refusals")


def _list_failed_packets(history: History) -> Iterator[_FailedPacket]:
    clock_error_s = history.plan.clock_error_s
    for flow in history.flows.values():
        error_time = flow.get_event_time("EHOSTUNREACH", CLIENT)
        if flow.kind.protocol == "udp":
            intervals = [(sent.send_time, sent.send_time + MAX_WAIT_S)
                         for sent in flow.transmissions[CLIENT]
                         if not sent.is_delivered and not flow.is_live(sent.send_time)]
        else:
            names = [event.name for event in flow.events]
            count = names.count("syn_retransmitted") + (
                not any(name.startswith("connected") for name in names))
            intervals = [(flow.opening.time, event.time + MAX_WAIT_S)
                         for event in flow.events[:1] * count]
        if flow.is_refused_by_icmp and intervals:
            start_time, _ = intervals.pop(0)
            yield _FailedPacket(start_time - clock_error_s, error_time + clock_error_s, True)
        for start_time, end_time in intervals:
            yield _FailedPacket(start_time - clock_error_s, end_time + clock_error_s, False)


def _split_at_faults(history: History) -> Iterator[list[Status]]:
    """Yields the samples of each period with or without faults. Both ends are outside faults."""
    windows = history.list_fault_windows(None, Effect.REFUSAL, Effect.LOSS, Effect.OUTAGE)
    samples = history.list_records(Status)
    last_indexes = {incarnation: index for index, status in enumerate(samples)
                    for incarnation in _get_incarnations(status)}
    known_incarnations: set[tuple[str, int]] = set()
    is_usable = []
    for index, status in enumerate(samples):
        known_incarnations |= _get_incarnations(status)
        is_usable.append(
            status.is_healthy and not is_in_any_interval(status.time, windows)
            and all(last_indexes[silent] < index
                    for silent in known_incarnations - _get_incarnations(status)))
    padded = [False, *is_usable, False]
    boundaries = [index for index in range(len(samples))
                  if is_usable[index] and not (padded[index] and padded[index + 2])]
    for start_index, end_index in itertools.pairwise(boundaries):
        yield samples[start_index:end_index + 1]


def _get_incarnations(status: Status) -> frozenset[tuple[str, int]]:
    return frozenset((shard, row["pid"]) for shard, row in status.shards.items()
                     if row["state"] != "down")


def _sum_increases(samples: list[Status]) -> collections.Counter[str]:
    """By reason, over all processes."""
    def sum_last_counts(statuses: list[Status]) -> collections.Counter[str]:
        counts = {(shard, pid): status.shards[shard]["refused"] for status in statuses
                  for shard, pid in _get_incarnations(status)}
        return sum(map(collections.Counter, counts.values()), collections.Counter())

    return sum_last_counts(samples) - sum_last_counts(samples[:1])


def _count_overlapping(packets: Iterable[_FailedPacket], first: Status, last: Status) -> int:
    return sum(first.time < row.end_time and row.start_time < last.end_time for row in packets)


def _count_contained(packets: Iterable[_FailedPacket], first: Status, last: Status) -> int:
    return sum(first.end_time < row.start_time and row.end_time < last.time for row in packets)
