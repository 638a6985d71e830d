"""Measures what flows lose without a host's agent, and their gap at a router's loss. Needs root."""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

from harness.cluster import BINARY, SMALL_TABLE_SETTINGS, Cluster
from harness.traffic import Traffic
from harness.waiting import wait_until

ROUTER_LOSS_COUNT = 20


def count_retransmissions(cluster: Cluster) -> int:
    return sum(int(cluster.run_in(name, "nstat", "-asz", "TcpRetransSegs").stdout.split()[2])
               for name in [*cluster.get_vm_names(), "internet"])


def open_flows_for(traffic: Traffic, duration_s: int) -> None:
    for _ in range(duration_s):
        traffic.open_flows(4, interval_s=0.5)
        time.sleep(1)


def measure_agent_faults(cluster: Cluster, traffic: Traffic, next_binary: Path) -> None:
    """Raises an error if a UDP message is lost."""
    traffic.open_flows(20, interval_s=0.01)
    successor = Cluster(cluster.state_directory, next_binary)
    for fault, duration_s, recovery, operator in (("pause", 60, "resume", cluster),
                                                  ("kill", 60, "start", cluster),
                                                  ("stop", 1, "start", successor)):
        traffic.reset_statistics()
        retransmission_count = count_retransmissions(cluster)
        cluster.run("cluster", fault, "host-0")
        open_flows_for(traffic, duration_s)
        operator.run("cluster", recovery, "host-0")
        open_flows_for(traffic, 3)
        traffic.audit_flows(allow_loss=False)
        print(f"{fault} for {duration_s} s: {len(traffic.flows)} flows, no UDP message lost, "
              f"{count_retransmissions(cluster) - retransmission_count} TCP retransmissions, "
              f"longest gap {1000 * traffic.get_max_gap_s():.0f} ms", flush=True)


def measure_router_losses(cluster: Cluster, traffic: Traffic) -> None:
    flows = traffic.open_flows(16, interval_s=0.002, protocols=["udp"])
    for index in range(ROUTER_LOSS_COUNT):
        wait_until(lambda: not any(host["link_problems"] for host in cluster.get_status()["hosts"]),
                   "the hosts use both routers")
        time.sleep(3)
        traffic.reset_statistics()
        time.sleep(1)
        idle_gap_s = traffic.get_max_gap_s()
        traffic.reset_statistics()
        cluster.crash_node(f"router-{index % 2}")
        time.sleep(1)
        print("longest gap in ms:",
              *(f"{name} {1000 * max(getattr(flow, name).max_gap_s for flow in flows):.0f},"
                for name in ("outbound", "inbound")),
              f"in the second before {1000 * idle_gap_s:.0f}", flush=True)
        cluster.start_node(f"router-{index % 2}")
        cluster.wait_until_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["agent", "router"])
    parser.add_argument("--next-binary", type=Path, default=BINARY, help="replaces the agent")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "cluster")
        cleanup.callback(cluster.stop)
        cluster.start(SMALL_TABLE_SETTINGS, shards=3, hosts=1 if options.fault == "agent" else 2)
        traffic = Traffic(cluster)
        cleanup.callback(traffic.stop)
        if options.fault == "agent":
            measure_agent_faults(cluster, traffic, options.next_binary)
        else:
            measure_router_losses(cluster, traffic)


if __name__ == "__main__":
    main()
