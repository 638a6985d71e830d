"""Runs `shardnat load` beside kernel TCP connections, and prints their longest stall."""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.traffic import Traffic

FLOW_COUNT = 64
MESSAGE_INTERVAL_S = 0.01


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
        traffic = Traffic(cluster)
        cleanup.callback(traffic.stop)
        traffic.open_flows(FLOW_COUNT, MESSAGE_INTERVAL_S, protocols=["tcp"])
        load = subprocess.run([*cluster.command, "load", arguments.workload, *load_options])
        print(f"longest stall of a kernel TCP message: {1000 * traffic.get_max_gap_s():.1f} ms")
        traffic.audit_flows()
    return load.returncode


if __name__ == "__main__":
    sys.exit(main())
