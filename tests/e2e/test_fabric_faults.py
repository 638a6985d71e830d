"""Flows survive the failure of a router, a host agent or any one link."""

import time

import pytest

# Longer than the detection time of every link, and than the age at which queued packets expire.
FAULT_DURATION_S = 1.5


@pytest.fixture
def traffic(traffic):
    """Traffic with busy and idle flows."""
    traffic.open_flows(48, interval_s=0.05)
    traffic.open_flows(48)
    return traffic


def check_old_and_new_flows(traffic):
    traffic.audit_flows()
    traffic.open_flows(8)


@pytest.mark.parametrize("fault, recovery", [("crash", "start"), ("pause", "resume")])
def test_each_router_fails_and_recovers(cluster, traffic, fault, recovery):
    for router in ("router-0", "router-1"):
        for action in (fault, recovery):
            cluster.run("cluster", action, router)
            time.sleep(FAULT_DURATION_S)
            check_old_and_new_flows(traffic)


@pytest.mark.parametrize("fault, recovery", [("crash", "start"), ("pause", "resume")])
def test_host_agent_fails_and_recovers(cluster, traffic, fault, recovery):
    for action in (fault, recovery):
        cluster.run("cluster", action, "host-0")
        time.sleep(FAULT_DURATION_S)
    # The VMs have no path while their host agent is down, and TCP backs off meanwhile.
    traffic.audit_flows(max_gap_s=10)
    traffic.open_flows(8)


@pytest.mark.parametrize("node, router", [
    ("shard-0", "router-0"), ("shard-0", "router-1"),
    ("host-0", "router-0"), ("host-0", "router-1"),
    ("upstream-0", "router-0"), ("upstream-0", "router-1"),
    ("router-0", "router-1"),
])
def test_one_cut_link_blackholes_no_flow(cluster, traffic, node, router):
    for source, destination, one_way in [(node, router, True), (router, node, True),
                                         (node, router, False)]:
        cluster.partition_nodes([source], [destination], one_way)
        time.sleep(FAULT_DURATION_S)
        check_old_and_new_flows(traffic)
        cluster.heal_partitions()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("is_shard_source", [True, False])
def test_shard_cut_one_way_from_all_routers_is_replaced(cluster, traffic, is_shard_source):
    sides = [["shard-0"], ["router-0", "router-1"]]
    cluster.partition_nodes(*(sides if is_shard_source else reversed(sides)), one_way=True)
    time.sleep(FAULT_DURATION_S)
    check_old_and_new_flows(traffic)
    assert "shard-0" not in {entry["owner"] for entry in cluster.get_status()["slices"]}
