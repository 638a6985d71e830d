"""The routes, devices and filters of a host's underlay change."""

import json

import pytest

from harness.churn import assert_delivery
from harness.taps import connect_pair, get_problems, run_script, wait_for_egress
from harness.waiting import wait_until

VM = "vm-1-0"
ACCEPT_ALL = "protocol all u32 match u32 0 0 flowid :1"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


def run_on_host(cluster, script):
    return run_script(cluster, "host-0", script)


def has_programs(cluster, device):
    return "bpf" in run_on_host(cluster, f"tc filter show dev {device} ingress")


def assert_exchange_without_agent(cluster):
    client, server = connect_pair(cluster, VM)
    cluster.pause_node("host-0")
    assert_delivery(client, server)
    assert_delivery(server, client)
    cluster.resume_node("host-0")


def test_host_follows_a_rule_for_its_source_address(cluster):
    cluster.stop_node("host-0")
    run_on_host(cluster, f"""
        ip link add mgmt0 up type veth peer name mgmt1
        ip link set mgmt1 up
        ip address add 172.31.0.2/24 dev mgmt0
        ip route add default via 172.31.0.1 dev mgmt0
        ip route add 100.64.0.0/16 dev eth0 table 100
        ip rule add from {cluster.describe_node("host-0")["address"]} lookup 100
        ip route delete 100.64.0.0/16 dev eth0""")
    cluster.start_node("host-0")
    assert_exchange_without_agent(cluster)
    assert not has_programs(cluster, "mgmt0")


def test_programs_precede_an_earlier_filter(cluster):
    run_on_host(cluster, f"tc filter add dev eth0 ingress priority 2 {ACCEPT_ALL}")
    wait_until(lambda: "eth0" in get_problems(cluster).get("host_device_repaired", ""),
               "status names the repair")
    assert_exchange_without_agent(cluster)


def test_agent_delivers_replies_behind_a_filter_with_the_first_priority(cluster):
    run_on_host(cluster, f"tc filter add dev eth0 ingress priority 1 {ACCEPT_ALL}")
    wait_until(lambda: "eth0" in get_problems(cluster).get("host_underlay_bypassed", ""),
               "status names the device")
    wait_for_egress(cluster, VM)
    run_on_host(cluster, "tc filter del dev eth0 ingress priority 1")
    wait_until(lambda: "host_underlay_bypassed" not in get_problems(cluster), "the problem ends")
    assert "xdp" in run_on_host(cluster, "ip link show eth0")
    assert_exchange_without_agent(cluster)


def test_programs_leave_a_device_that_becomes_the_port_of_a_bridge(cluster):
    [link] = json.loads(run_on_host(cluster, "ip -json address show eth0"))
    neighbors = json.loads(run_on_host(cluster, "ip -json neighbor show dev eth0"))
    cluster.stop_node("host-0")
    run_on_host(cluster, f"""
        ip link add br0 address {link["address"]} up type bridge
        ip address flush dev eth0
        ip link set eth0 master br0
        ip address add {"{local}/{prefixlen}".format(**link["addr_info"][0])} dev br0
        """ + "\n".join("ip neighbor replace {dst} lladdr {lladdr} dev br0".format(**neighbor)
                        for neighbor in neighbors if "lladdr" in neighbor))
    cluster.start_node("host-0")
    assert not has_programs(cluster, "eth0")
    assert "xdp" not in run_on_host(cluster, "ip link show eth0")
    assert_exchange_without_agent(cluster)


def test_programs_are_on_every_next_hop_of_a_route(cluster):
    router_address = cluster.describe_node("router-0")["address"]
    run_on_host(cluster, f"""
        for number in 1 2; do
          ip link add up$number up type veth peer name down$number
          ip link set down$number up
        done
        ip route add {router_address} nexthop dev eth0 nexthop dev up1 nexthop dev up2""")
    wait_until(lambda: all(has_programs(cluster, device) for device in ("eth0", "up1", "up2")),
               "each uplink has the programs", 10)
