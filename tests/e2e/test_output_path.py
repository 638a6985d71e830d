"""Faults on the paths from a shard to the border router and to the hosts."""

import json
import time

import pytest

from harness.traffic import select_flows
from harness.waiting import wait_until

SHARD = "shard-0"
MESSAGE_INTERVAL_S = 0.05


def wait_for_problem(cluster, kind):
    def find_problem():
        return next((row for row in cluster.get_status()["problems"] if row["kind"] == kind), None)

    problem = wait_until(find_problem, f"status lists {kind}")
    assert problem["nodes"] == [SHARD]
    return problem["message"]


def count_packets(cluster, node, device, direction):
    text = cluster.run_in(node, "ip", "-json", "-statistics", "link", "show", device).stdout
    return json.loads(text)[0]["stats64"][direction]["packets"]


def open_flows(cluster, traffic):
    flows = traffic.open_flows(96, MESSAGE_INTERVAL_S)
    assert select_flows(cluster.get_status(), flows, native_shard=SHARD)


@pytest.mark.parametrize("peers, kind, avoided_shards", [
    (["border-0"], "shard_no_uplink", [SHARD]),
    (["host-0"], "shard_hosts_relayed", []),
    (["host-0", "host-1"], "shard_hosts_relayed", [SHARD])], ids=["uplink", "host", "all_hosts"])
def test_flows_resume_during_a_one_way_cut(cluster, traffic, peers, kind, avoided_shards):
    open_flows(cluster, traffic)
    cluster.partition_nodes([SHARD], peers, one_way=True)
    wait_for_problem(cluster, kind)
    cluster.wait_until_healthy(without=avoided_shards)
    open_flows(cluster, traffic)
    traffic.audit_flows()
    print(f"longest gap: {traffic.get_max_gap_s():.3f} s")
    assert avoided_shards or all(row["epoch"] == 1 for row in cluster.get_status()["slices"])

    traffic.reset_statistics()
    cluster.heal_partitions()
    wait_until(lambda: cluster.get_status()["state"] == "healthy", "status lists no problem")
    traffic.audit_flows(allow_loss=False)


def test_flows_resume_while_an_ecmp_path_to_a_host_is_cut(start_cluster, start_traffic):
    cluster = start_cluster(settings={"host-0:underlay.xdp": "false"})
    traffic = start_traffic(cluster)
    open_flows(cluster, traffic)
    # The host's programs would take the shard's datagrams before nftables.
    address = cluster.describe_node(SHARD)["address"]
    cluster.run_in("host-0", "tc", "filter", "add", "dev", "eth0", "ingress", "pref", "1",
                   "protocol", "ip", "u32", "match", "ip", "src", address, "flowid", "1")
    # Each source port is a path. The first datagram selects the one that is cut.
    match = f"ip saddr {address}"
    cluster.run_in("host-0", "nft", f"""add table ip fault
        add set ip fault ports {{ type inet_service; flags dynamic; size 1; }}
        add chain ip fault input {{ type filter hook input priority 0; }}
        add rule ip fault input {match} update @ports {{ udp sport }} drop""")
    wait_for_problem(cluster, "shard_hosts_relayed")
    traffic.audit_flows()
    print(f"longest gap: {traffic.get_max_gap_s():.3f} s")


def test_management_route_does_not_hide_a_lost_route(start_cluster, start_traffic):
    cluster = start_cluster(settings={"shard:uplink.interface": "eth0"})
    traffic = start_traffic(cluster)
    open_flows(cluster, traffic)
    cluster.run_in(SHARD, "ip", "route", "delete", "default")
    assert "no route to 203.0.113.1" in wait_for_problem(cluster, "shard_no_uplink")
    cluster.wait_until_healthy(without=[SHARD])
    traffic.audit_flows()
    cluster.run_in(SHARD, "ip", "route", "add", "default", "dev", "lo")
    wait_until(lambda: "uses lo, but" in wait_for_problem(cluster, "shard_no_uplink"),
               "status names the interface")


def test_packets_without_a_next_hop_in_xdp_are_not_lost(cluster, traffic):
    open_flows(cluster, traffic)
    # XDP sends only on eth0, so it has no next hop for a route through another interface.
    cluster.run_in(SHARD, "ip", "link", "add", "link", "eth0", "name", "eth1", "up", "type",
                   "macvlan")
    neighbors = cluster.run_in(SHARD, "ip", "neighbor", "show", "dev", "eth0").stdout
    mac_addresses = {line.split()[0]: line.split()[2] for line in neighbors.splitlines()}
    for node, prefix in [("border-0", "203.0.113.0/24"), ("host-0", None)]:
        address = cluster.describe_node(node)["address"]
        cluster.run_in(SHARD, "ip", "neighbor", "add", address, "lladdr", mac_addresses[address],
                       "dev", "eth1")
        cluster.run_in(SHARD, "ip", "route", "add", prefix or address, "via", address, "dev",
                       "eth1", "onlink")
    time.sleep(2)
    assert count_packets(cluster, SHARD, "eth1", "tx") > 200
    traffic.audit_flows(allow_loss=False)


def test_second_interface_carries_the_output_until_it_loses_its_carrier(cluster, traffic):
    border_namespace = cluster.description["namespace_prefix"] + "border-0"
    cluster.stop_node(SHARD)
    for node, command in [
            (SHARD, f"ip link add eth1 up type veth peer name shard netns {border_namespace}"),
            ("border-0", "ip link set shard up"),
            ("border-0", "ethtool -K shard gro on"),  # Otherwise a veth device takes no XDP frame.
            ("border-0", "ip address add 192.0.2.9/30 dev shard"),
            (SHARD, "ip address add 192.0.2.10/30 dev eth1"),
            (SHARD, "ip route replace default via 192.0.2.9")]:
        cluster.run_in(node, *command.split())
    cluster.run("cluster", "start", SHARD, "--set=uplink.interface=eth1")
    cluster.wait_for_failback(SHARD)
    open_flows(cluster, traffic)
    wait_until(lambda: count_packets(cluster, "border-0", "shard", "rx") > 600, "eth1 is used", 10)
    traffic.audit_flows(allow_loss=False)

    cluster.run_in("border-0", "ip", "link", "set", "shard", "down")
    cluster.wait_until_healthy(without=[SHARD])
    wait_until(lambda: "eth1 is down" in wait_for_problem(cluster, "shard_no_uplink"),
               "status names the device")
    traffic.audit_flows()
