"""Runs `shardnat load` beside kernel TCP connections, and prints their longest stall."""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.traffic import Traffic

STREAM_FLOW_COUNT = 64
STREAM_INTERVAL_S = 0.01
REQUEST_FLOW_COUNT = 400
# Otherwise this process's own waits for a CPU would count as stalls.
REALTIME_PRIORITY = 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other options are passed to `shardnat load`.")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--spread-buddies", action="store_true")
    arguments, load_options = parser.parse_known_args()
    workload = tomllib.loads(arguments.workload.read_text())
    timeouts = workload["timeouts"]

    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(directory) / "cluster")
        cleanup.callback(cluster.stop)
        cluster.start(
            {"failover.spread_buddies": str(arguments.spread_buddies).lower(),
             "timeouts.udp": f"{timeouts['udp_idle_s']}s",
             "timeouts.port_quarantine_same_remote": f"{timeouts['port_reuse_delay_s']}s"},
            shards=workload["topology"]["shard_count"],
            routers=workload["topology"]["router_count"], router_workers=2)
        os.sched_setscheduler(0, os.SCHED_RR, os.sched_param(REALTIME_PRIORITY))
        traffic = Traffic(cluster)  # Its thread inherits the priority.
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        cleanup.callback(traffic.stop)
        flows = {"request": traffic.open_request_flows(REQUEST_FLOW_COUNT),
                 "stream": traffic.open_flows(STREAM_FLOW_COUNT, STREAM_INTERVAL_S, ["tcp"])}
        load = subprocess.run([*cluster.command, "load", arguments.workload, *load_options])
        for kind, group in flows.items():
            stall_ms = 1000 * traffic.get_max_gap_s(group)
            print(f"longest stall of a kernel TCP {kind}: {stall_ms:.1f} ms")
        traffic.audit_flows()
    return load.returncode


if __name__ == "__main__":
    sys.exit(main())
