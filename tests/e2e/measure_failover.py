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

from harness.cluster import Cluster, Json
from harness.takeover_log import describe_takeovers
from harness.traffic import Traffic

STREAM_FLOW_COUNT = 64
STREAM_INTERVAL_S = 0.01
REQUEST_FLOW_COUNT = 400
# With a lower priority than the nodes, this process's waits for a CPU would count as stalls.
NODE_NICE = -10
ROUTER_WORKER_COUNT = 2
MIN_UNPINNED_CPU_COUNT = 4


def partition_cpus(topology: Json) -> dict[str, object]:
    """Divides the CPUs as `shardnat load` does at peak for a cluster that it starts itself.

    Returns the settings that pin the workers, and confines this process to the CPUs that neither
    they nor the generators use.
    """
    cpus = sorted(os.sched_getaffinity(0))
    del cpus[len(cpus) - len(cpus) // 3:]
    worker_counts = {f"shard-{index}": 1 for index in range(topology["shard_count"])}
    worker_counts |= {f"router-{index}": ROUTER_WORKER_COUNT
                      for index in range(topology["router_count"])}
    settings: dict[str, object] = {}
    if sum(worker_counts.values()) + MIN_UNPINNED_CPU_COUNT <= len(cpus):
        settings = {f"{node}:process.cpus": [cpus.pop() for _ in range(count)]
                    for node, count in worker_counts.items()}
    os.sched_setaffinity(0, cpus)
    return settings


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

    cpus = os.sched_getaffinity(0)
    cpu_settings = partition_cpus(workload["topology"])

    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(directory) / "cluster")
        cleanup.callback(cluster.stop)
        cluster.start(
            {**cpu_settings,
             "failover.spread_buddies": str(arguments.spread_buddies).lower(),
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
