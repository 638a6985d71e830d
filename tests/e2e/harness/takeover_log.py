"""The phases of takeovers, from the nodes' logs and a report of `shardnat load`."""

import statistics
from datetime import datetime
from pathlib import Path

from harness.cluster import Json

_MAX_TAKEOVER_TIME_S = 1.0


def _read_event_times(log_directory: Path, role: str, text: str) -> list[float]:
    """Returns the Unix times of the log lines that contain `text`."""
    return [datetime.fromisoformat(line.split()[0]).timestamp()
            for path in log_directory.glob(f"{role}-*.log")
            for line in path.read_text().splitlines() if text in line]


def describe_takeovers(run: Json, log_directory: Path) -> list[str]:
    """Returns a line for each fault of `run` that caused a takeover, and one for other takeovers.

    Detection ends when most router workers have lost the shard, and the swap when the last of its
    slices has a new owner.
    """
    start_time = datetime.fromisoformat(run["start_time"]).timestamp()
    takeover_times = _read_event_times(log_directory, "shard", "the swap took")
    lines = []
    for event in run["events"]:
        fault_time = start_time + event["start_s"]
        shard = event["description"].split()[-1]
        detections, swaps = (
            [time for time in times if 0 <= time - fault_time < _MAX_TAKEOVER_TIME_S]
            for times in (_read_event_times(log_directory, "router", f"down: the link to {shard}/"),
                          takeover_times))
        if not detections or not swaps:
            continue
        takeover_times = [time for time in takeover_times if time not in swaps]
        detection_time = statistics.median_high(detections)
        lines.append(f"{event['description']}: "
                     f"detection {1000 * (detection_time - fault_time):.1f} ms, "
                     f"swap {1000 * (max(swaps) - detection_time):.1f} ms, "
                     f"gap {event['stall_ms'] or 0:.1f} ms")
    return [*lines, f"takeovers of slices without a fault: {len(takeover_times)}"]
