"""The phases of takeovers, from the nodes' logs and a report of `shardnat load`."""

import logging
import statistics
from datetime import datetime
from pathlib import Path

from harness.cluster import Json

from .cases import Figures

_MAX_TAKEOVER_TIME_S = 1.0
_MAX_NEW_BUDDY_TIME_S = 2.0


def _read_event_times(log_directory: Path, role: str, *texts: str) -> list[float]:
    """Returns the Unix times of the log lines that contain all of `texts`."""
    return [datetime.fromisoformat(line.split()[0]).timestamp()
            for path in log_directory.glob(f"{role}-*.log")
            for line in path.read_text().splitlines() if all(text in line for text in texts)]


def _select_times(times: list[float], start_time: float, duration_s: float) -> list[float]:
    return [time for time in times if 0 <= time - start_time < duration_s]


def measure_takeovers(run: Json, log_directory: Path) -> Figures:
    """Logs each fault of `run` that caused a takeover, and returns the maximum of each phase.

    Detection ends when most router workers have lost the shard, and the swap when the last of its
    slices has a new owner. The takeovers of a throttled shard are only counted.
    """
    start_time = datetime.fromisoformat(run["start_time"]).timestamp()
    takeover_times = _read_event_times(log_directory, "shard", "the swap took")
    new_buddy_times = _read_event_times(log_directory, "shard", "the buddy is now", "(buddy_")
    unexplained_times = set(takeover_times)
    maxima: Figures = {}
    for event in run["events"]:
        fault_time = start_time + event["start_s"]
        unexplained_times -= set(_select_times(
            takeover_times, fault_time, event["end_s"] - event["start_s"] + _MAX_TAKEOVER_TIME_S))
        shard = event["description"].split()[-1]
        detections, swaps = (_select_times(times, fault_time, _MAX_TAKEOVER_TIME_S) for times in (
            _read_event_times(log_directory, "router", f"down: the link to {shard}/"),
            takeover_times))
        if not detections or not swaps or event["description"].startswith("throttle"):
            continue
        detection_time = statistics.median_high(detections)
        phases = {"detection_ms": 1000 * (detection_time - fault_time),
                  "swap_ms": 1000 * (max(swaps) - detection_time)}
        if new_buddies := _select_times(new_buddy_times, fault_time, _MAX_NEW_BUDDY_TIME_S):
            phases["new_buddy_ms"] = 1000 * (max(new_buddies) - fault_time)
        logging.info("%s: %d slices, gap_ms %.1f, %s", event["description"], len(swaps),
                     event["stall_ms"] or 0,
                     ", ".join(f"{name} {value:.1f}" for name, value in phases.items()))
        maxima |= {name: max(value, maxima.get(name, 0)) for name, value in phases.items()}
    return maxima | {"slice_takeovers": len(takeover_times),
                     "takeovers_without_fault": sum(time in unexplained_times
                                                    for time in takeover_times)}
