"""Overload refuses the new flows of the tenants that cause it, and has no other effect.

Run it with pytest on an idle machine. It compares two runs in CPU time, and passes only sometimes;
see journal/iteration-budget.md. test_overload.py has the parts with a certain result.
"""

import json
import math
import statistics
import tomllib
from pathlib import Path

from harness.overload import WORKLOAD, run_load

SHARD_COUNT = tomllib.loads(WORKLOAD.read_text())["topology"]["shard_count"]
OVERLOAD_FACTOR = 3
BASE_LOAD_FRACTION = 0.2
CALIBRATION_DURATION_S = 7
# The calibration's load follows the capacity, which rises as workers get faster.
CALIBRATION_RATES = [10_000, 20_000, 40_000, 80_000]


def measure_capacity(directory: Path) -> int:
    """Returns the sustained admission rate without a fault, at the lowest load that exceeds it."""
    text = WORKLOAD.read_text()
    workload = directory / "calibration.toml"
    workload.write_text(text[:text.index("[[events]]\nat_s = 5")])
    for rate in CALIBRATION_RATES:
        run = run_load(workload, directory, "flow_classes[0].arrival_rate_per_s=1000",
                       f"events[1].multiplier={rate / 1000}",
                       f"events[1].duration_s={CALIBRATION_DURATION_S}",
                       f"phases.measure_s={CALIBRATION_DURATION_S + 1}", "phases.audit_s=1")
        # A flow's close costs as much as its admission, and follows after 1 to 2 s.
        start_second = int(run["events"][1]["start_s"])
        seconds = slice(start_second + 2, start_second + CALIBRATION_DURATION_S)
        capacity: float = statistics.mean(run["timeline"]["new_flows"][seconds])
        if statistics.mean(run["timeline"]["unadmitted_packets"][seconds]) > capacity / 5:
            return round(capacity)
    raise AssertionError("no load saturates the shards; lower cpu_fraction")


def test_three_times_the_capacity_and_a_crash_only_refuse_the_excess(tmp_path: Path) -> None:
    capacity = measure_capacity(tmp_path)
    run = run_load(WORKLOAD, tmp_path,
                   f"flow_classes[0].arrival_rate_per_s={BASE_LOAD_FRACTION * capacity}",
                   f"events[1].multiplier={OVERLOAD_FACTOR / BASE_LOAD_FRACTION}")
    timeline = run["timeline"]
    print(f"capacity {capacity}", json.dumps(run))
    assert run["failed_bounds"] == [], run["examples"]
    assert run["metrics"]["generator_stalled_flow_count"] == 0

    _, burst, crash = run["events"]
    crash_second = int(crash["start_s"])
    recovery_second = math.ceil(crash["start_s"] + crash["redundancy_recovery_s"])
    admitted = timeline["new_flows"]
    refused = timeline["unadmitted_packets"]
    offered = [sum(counts) for counts in zip(admitted, refused)]
    assert max(offered) >= OVERLOAD_FACTOR * capacity
    assert run["gateway_counters"]["shard.refused.overload"] > 0.8 * sum(refused)

    rate = statistics.mean(admitted[math.ceil(burst["start_s"]):crash_second])
    assert rate >= 0.8 * capacity, f"{rate} of {capacity} flows/s before the crash"
    # Retransmitted SYNs keep the remaining shards saturated for longer than this after the burst.
    rate = statistics.mean(admitted[recovery_second:int(burst["end_s"]) + 3])
    assert rate >= 0.8 * capacity * (SHARD_COUNT - 1) / SHARD_COUNT, (
        f"{rate} of {capacity} flows/s after the recovery")

    light_losses = timeline["lost_first_packets"]
    assert sum(light_losses[:crash_second - 1] + light_losses[recovery_second:]) == 0, light_losses

    # Retransmitted SYNs prolong the excess. After the crash one shard has twice its share of them.
    excess_end = 1 + max(second for second, count in enumerate(offered) if count > capacity / 2)
    assert excess_end + 2 < len(refused) - 3 and sum(refused[excess_end + 2:]) == 0, refused
