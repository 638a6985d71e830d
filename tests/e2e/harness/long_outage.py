"""The loss of etcd and of one shard's machine, and the recovery from it."""

import time
from typing import Optional

from harness.cluster import Cluster
from harness.traffic import Traffic, select_flows
from harness.waiting import wait_until

LOST_SHARD = "shard-0"
# Ports are freed one confirmation timeout, 10 s, after the return of the lease at the latest.
SETTINGS = {"timeouts.tcp_closed": "1s"}


def count_retained_ports(cluster: Cluster) -> int:
    return sum(row.get("retained_port_count", 0) for row in cluster.get_status()["slices"])


def find_lease_problem(cluster: Cluster) -> Optional[str]:
    return next((row["message"] for row in cluster.get_status()["problems"]
                 if row["kind"] == "lease_not_returned"), None)


def check_long_outage(cluster: Cluster, traffic: Traffic, duration_s: float) -> None:
    flows = traffic.open_flows(80, interval_s=0.1) + traffic.open_flows(80, protocols=["tcp"])
    status = cluster.get_status()
    affected = [select_flows(status, flows, **{role: LOST_SHARD}) for role in ("owner", "buddy")]
    assert all(affected)
    time.sleep(1)  # The buddies' XDP programs get their next hops.
    cluster.crash_node("etcd-0")
    cluster.crash_node(LOST_SHARD)
    time.sleep(duration_s)
    traffic.audit_flows()
    print(f"the longest gap in {duration_s} s was {traffic.get_max_gap_s():.3f} s")

    cluster.start_node("etcd-0")
    cluster.wait_until_healthy(without=[LOST_SHARD])
    traffic.audit_flows()
    closed = [flow for flow in affected[0] + affected[1] if flow.protocol == "tcp"]
    traffic.close_flows(closed)
    wait_until(lambda: count_retained_ports(cluster) == len(closed), "the closed flows have ended")
    assert f"{LOST_SHARD} may still translate" in str(find_lease_problem(cluster))

    cluster.start_node(LOST_SHARD)
    wait_until(lambda: not find_lease_problem(cluster), "the lease is returned")
    wait_until(lambda: count_retained_ports(cluster) == 0, "the ports are released", 20)
    traffic.audit_flows()
