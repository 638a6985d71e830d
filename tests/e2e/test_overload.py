"""Overload and a crash on starved workers. measure_overload.py also checks the admitted rates."""

from harness.known_issues import check_promise, known_issue
from harness.overload import WORKLOAD, run_load

KNOWN_ISSUE_BOUNDS = {"max_owner_change_count", "max_redundancy_recovery_s",
                      "max_steady_first_packet_loss_fraction", "max_steady_packet_loss_fraction"}
# The known issue explains no violation of these.
SAFETY_BOUNDS = {"max_double_binding_count", "max_misdelivered_packet_count",
                 "max_corrupted_packet_count", "max_early_port_reuse_count"}


def test_three_times_the_capacity_and_a_crash_break_no_flow(tmp_path):
    run = run_load(WORKLOAD, tmp_path)
    assert set(run["failed_bounds"]) <= KNOWN_ISSUE_BOUNDS, (run["failed_bounds"], run["examples"])
    assert run["metrics"]["generator_stalled_flow_count"] == 0
    refused_count = sum(run["timeline"]["unadmitted_packets"])
    assert refused_count > 0, "the load has not saturated the shards; lower cpu_fraction"
    assert run["gateway_counters"]["shard.refused.overload"] > 0.8 * refused_count


# With the workload's 4% of a CPU, the issue shows only in some runs.
@known_issue("starved workers lose slices and packets, and refuse quiet tenants")
def test_starved_workers_keep_their_slices_and_admit_quiet_tenants(tmp_path):
    run = run_load(WORKLOAD, tmp_path, "events[0].cpu_fraction=0.015",
                   "flow_classes[0].arrival_rate_per_s=400")
    assert SAFETY_BOUNDS.isdisjoint(run["failed_bounds"]), (run["failed_bounds"], run["examples"])
    check_promise(run["failed_bounds"] == [], run["failed_bounds"])
