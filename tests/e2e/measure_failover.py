"""Runs `shardnat load` beside kernel TCP connections, and prints their longest stall."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.takeover_log import describe_takeovers
from harness.traffic import Traffic

STREAM_FLOW_COUNT = 64
STREAM_INTERVAL_S = 0.01
REQUEST_FLOW_COUNT = 400
# With a lower priority than the nodes, this process's waits for a CPU would count as stalls.
NODE_NICE = -10


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other options are passed to `shardnat load`.")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--report-dir", type=Path, default=Path("load-reports"))
    parser.add_argument("--spread-buddies", action="store_true")
    arguments, load_options = parser.parse_known_args()
    workload = tomllib.loads(arguments.workload.read_text())
    timeouts = workload["timeouts"]
    report_path = arguments.report_dir / f"{arguments.workload.stem}.json"
    report_path.unlink(missing_ok=True)

    # At peak, `shardnat load` pins its generators to the last third of the CPUs.
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:len(cpus) - len(cpus) // 3])

    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(directory) / "cluster")
        cleanup.callback(cluster.stop)
        cluster.start(
            {"failover.spread_buddies": str(arguments.spread_buddies).lower(),
             "timeouts.udp": f"{timeouts['udp_idle_s']}s",
             "timeouts.port_quarantine_same_remote": f"{timeouts['port_reuse_delay_s']}s"},
            shards=workload["topology"]["shard_count"],
            routers=workload["topology"]["router_count"], router_workers=2)
        os.setpriority(os.PRIO_PROCESS, 0, NODE_NICE)
        traffic = Traffic(cluster)
        cleanup.callback(traffic.stop)
        flows = {"request": traffic.open_request_flows(REQUEST_FLOW_COUNT),
                 "stream": traffic.open_flows(STREAM_FLOW_COUNT, STREAM_INTERVAL_S, ["tcp"])}
        os.sched_setaffinity(0, cpus)
        load = subprocess.run([*cluster.command, "load", arguments.workload,
                               "--report-dir", arguments.report_dir, *load_options])
        log_directory = arguments.report_dir / f"{arguments.workload.stem}-logs"
        shutil.copytree(cluster.state_directory / "logs", log_directory, dirs_exist_ok=True)
        for run in json.loads(report_path.read_text())["runs"]:
            print(*describe_takeovers(run, log_directory), sep="\n")
        for kind, group in flows.items():
            stall_ms = 1000 * traffic.get_max_gap_s(group)
            print(f"longest stall of a kernel TCP {kind}: {stall_ms:.1f} ms")
        traffic.audit_flows()
    return load.returncode


if __name__ == "__main__":
    sys.exit(main())
