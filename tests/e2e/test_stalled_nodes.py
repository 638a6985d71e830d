"""Flows survive stalls that make every next hop seem dead."""

import os
import signal
import time

import pytest

STALL_DURATION_S = 0.6
RUN_DURATION_S = 0.4


def stall_nodes(process_ids, period_count):
    for _ in range(period_count):
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            time.sleep(STALL_DURATION_S)
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        time.sleep(RUN_DURATION_S)


@pytest.mark.parametrize("kinds", [("shard", "router"), ("shard", "router", "host")],
                         ids=["routers_and_shards", "all_nodes"])
def test_stalls_lose_nothing_and_a_crash_during_them_breaks_no_flow(cluster, traffic, kinds):
    process_ids = {node["name"]: node["pid"]
                   for node in cluster.run_json("cluster", "list")["nodes"]
                   if node["name"].startswith(kinds)}
    traffic.open_flows(48, interval_s=0.05)
    traffic.open_flows(48)
    stall_nodes(process_ids.values(), 3)
    traffic.audit_flows(allow_loss=False)

    os.kill(process_ids.pop("shard-0"), signal.SIGKILL)
    stall_nodes(process_ids.values(), 4)
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.audit_flows()
    traffic.open_flows(8)


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_flows_outlive_every_shard_process(start_cluster, start_traffic, fabric):
    cluster = start_cluster(fabric=fabric, shards=2, hosts=1, tenants=1)
    traffic = start_traffic(cluster)
    traffic.open_flows(16, interval_s=0.05)
    traffic.audit_flows()
    time.sleep(1)  # XDP learns the next hops in this time.
    process_ids = [cluster.describe_node(shard)["pid"] for shard in ("shard-0", "shard-1")]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        time.sleep(2)
        traffic.audit_flows(allow_loss=False)
