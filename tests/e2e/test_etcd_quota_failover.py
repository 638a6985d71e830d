"""Changes of replicas while etcd answers reads and refuses writes."""

import time

from harness.etcd import EtcdClient


def test_shard_that_returns_and_crashes_stops_no_admission(cluster, traffic):
    cluster.pause_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    time.sleep(1)
    EtcdClient(cluster).raise_quota_alarm()
    cluster.resume_node("shard-0")
    time.sleep(8)  # Longer than failover.hold_down.
    cluster.crash_node("shard-0")
    time.sleep(1)
    traffic.open_flows(80)
    traffic.audit_flows()
