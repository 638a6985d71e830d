"""Flows survive the failure of a router, a host agent or any one link."""

import socket
import time

import pytest

from harness.border_router import BorderRouter
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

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
    ("border-0", "router-0"), ("border-0", "router-1"),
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


def test_vm_cannot_send_from_the_address_of_another_vm(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    addresses = {vm["name"]: vm["address"] for vm in cluster.description["vms"]}
    for source_vm in ("vm-1-1", "vm-1-0"):
        sender = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
        sender.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        sender.bind((addresses[source_vm], 0))
        sender.sendto(source_vm.encode(), server.getsockname())
    assert server.recv(100) == b"vm-1-0"
    assert cluster.get_node_status("host-0")["drops"]["spoofed_source"] == 1


def test_router_cut_from_all_shards_loses_nothing_and_is_reported(cluster, traffic):
    def has_warning():
        return "router_not_ready" in [row["kind"] for row in cluster.get_status()["problems"]]

    cluster.partition_nodes(["router-0"], [f"shard-{index}" for index in range(4)])
    time.sleep(FAULT_DURATION_S)
    assert has_warning()
    cluster.heal_partitions()
    wait_until(lambda: not has_warning(), "router-0 is ready")
    traffic.audit_flows(allow_loss=False)


def test_status_warns_of_a_lossy_router_until_its_hold_down_ends(cluster, traffic):
    def has_warning():
        return "router-0: impaired" in cluster.run("status").stdout

    # Bytes 1 and 4 of an echo are its Geneve flags and its type.
    cluster.run_in("router-0", "nft", "-f", "-", input="""table ip loss { chain input {
        type filter hook input priority 0
        udp dport 7400 @th,72,8 0x40 @th,96,8 7 numgen random mod 5 0 drop
    }; }\n""")
    BorderRouter(cluster).wait_for_next_hops(["router-1"])
    cluster.run_in("router-0", "nft", "delete", "table", "ip", "loss")
    assert has_warning()
    wait_until(lambda: not has_warning(), "the hold-down has ended")
    check_old_and_new_flows(traffic)
