"""A router that exchanges plain IP packets with the internet, through TUN or AF_XDP."""

import json
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

ROUTER_UPLINK_ADDRESS = "192.0.2.1"
GATEWAY_ADDRESS = "192.0.2.2"


def connect_router(cluster, device, router_address, neighbor, neighbor_address):
    cluster.run_in("router-0", "ip", "link", "add", device, "type", "veth", "peer", "name", device,
                   "netns", cluster.description["namespace_prefix"] + neighbor)
    for namespace, local, remote in (("router-0", router_address, neighbor_address),
                                     (neighbor, neighbor_address, router_address)):
        cluster.run_in(namespace, "ip", "address", "add", local, "peer", remote, "dev", device)
        cluster.run_in(namespace, "ip", "link", "set", device, "up")
        # A namespace inherits arp_ignore, with which Linux answers no ARP for these addresses.
        cluster.run_in(namespace, "sysctl", "net.ipv4.conf.all.arp_ignore=0",
                       f"net.ipv4.conf.{device}.arp_ignore=0")
        # As on a wire, every packet must have its checksum.
        cluster.run_in(namespace, "ethtool", "-K", device, "tx", "off")


def start_cluster_with_uplink(start_cluster, uses_xdp, node_settings=None):
    cluster = start_cluster(shards=2, routers=1, hosts=1, settings=node_settings)
    router, host = cluster.describe_node("router-0"), cluster.describe_node("host-0")
    cluster.stop_node("upstream-0")
    cluster.stop_node("router-0")
    connect_router(cluster, "inside", router["address"], "host-0", host["address"])
    connect_router(cluster, "outside", ROUTER_UPLINK_ADDRESS, "internet", GATEWAY_ADDRESS)
    cluster.run_in("router-0", "sysctl", "net.ipv4.ip_forward=1")
    cluster.run_in("router-0", "ip", "route", "add", "203.0.113.0/24", "via", GATEWAY_ADDRESS)
    cluster.run_in("internet", "ip", "route", "add", "198.18.0.0/16", "via", ROUTER_UPLINK_ADDRESS)

    settings = "uplink.device = 'uplink'\n"
    if uses_xdp:
        settings += (f"xdp.underlay = {{interface = 'inside', gateway = '{host['address']}'}}\n"
                     f"xdp.uplink = {{interface = 'outside', gateway = '{GATEWAY_ADDRESS}'}}\n")
    config = Path(router["config_file"])
    config.write_text(settings + config.read_text())
    cluster.start_node("router-0")
    prefixes = {entry["prefix"] for entry in cluster.wait_until_healthy()["slices"]}
    wait_until(lambda: list_exported_prefixes(cluster) == prefixes, "every slice has a route")
    return cluster


def list_exported_prefixes(cluster):
    routes = json.loads(cluster.run_in("router-0", "ip", "-json", "route").stdout)
    return {route["dst"] for route in routes if route.get("dev") == "uplink"}


def count_packets_forwarded_by_kernel(cluster):
    names, values = cluster.run_in("router-0", "head", "-2", "/proc/net/snmp").stdout.splitlines()
    return int(dict(zip(names.split(), values.split()))["ForwDatagrams"])


def is_destination_blocked(cluster, address):
    def count_outcomes():
        status = cluster.get_node_status("router-0")
        return status["drops"]["blocked_destination"], status["counters"]["packets_to_uplink"]

    old_counts = count_outcomes()
    cluster.create_socket("vm-1-0", socket.SOCK_DGRAM).sendto(b"x", (address, 9))
    wait_until(lambda: count_outcomes() != old_counts, "the router has handled the packet")
    return count_outcomes()[0] > old_counts[0]


def open_connection(cluster, port):
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, port))
    listener.listen()
    client = cluster.create_socket("vm-1-0")
    client.connect((SERVER_ADDRESS, port))
    server = listener.accept()[0]
    server.settimeout(10)
    return client, server


def transfer_both_ways(cluster, port):
    client, server = open_connection(cluster, port)
    payload = os.urandom(8 << 20)
    with server, ThreadPoolExecutor() as executor:
        for sender, receiver in ((client, server), (server, client)):
            received = executor.submit(receiver.makefile("rb").read)
            sender.sendall(payload)
            sender.shutdown(socket.SHUT_WR)
            assert received.result() == payload


def test_added_shard_gets_flows_only_after_its_routes_have_propagated(start_cluster):
    cluster = start_cluster_with_uplink(start_cluster, uses_xdp=False)
    old_prefixes = list_exported_prefixes(cluster)
    old_version = cluster.run_json("status")["map_version"]
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.add_shard)
        wait_until(lambda: list_exported_prefixes(cluster) > old_prefixes, "new routes exist")
        assert cluster.run_json("status")["map_version"] == old_version
        addition.result()
    assert cluster.run_json("status")["map_version"] > old_version


def test_tun_uplink_carries_traffic_and_its_routes_end_with_the_router(start_cluster):
    cluster = start_cluster_with_uplink(start_cluster, uses_xdp=False)
    transfer_both_ways(cluster, 8000)
    assert count_packets_forwarded_by_kernel(cluster) > 0

    assert is_destination_blocked(cluster, ROUTER_UPLINK_ADDRESS)
    assert not is_destination_blocked(cluster, "198.51.100.1")
    cluster.run_in("router-0", "ip", "address", "add", "198.51.100.1/24", "dev", "outside")
    wait_until(lambda: is_destination_blocked(cluster, "198.51.100.1"),
               "the router blocks an address that its machine has gained")
    assert is_destination_blocked(cluster, "198.51.100.255")

    cluster.crash_node("router-0")
    wait_until(lambda: not list_exported_prefixes(cluster), "the routes are gone")


@pytest.mark.parametrize("output_threads", ["false", "true"])
def test_bulk_stream_is_intact_after_a_crash_of_each_shard(start_cluster, output_threads):
    """Large packets get new TCP checksums, so only a comparison can detect a wrong byte."""
    cluster = start_cluster_with_uplink(start_cluster, uses_xdp=False,
                                        node_settings={"process.output_threads": output_threads})
    client, server = open_connection(cluster, 8000)
    block = os.urandom(5_000_011)
    block_counts = {client: 0, server: 0}
    stop_event = threading.Event()

    def send_blocks(connection):
        while not stop_event.is_set():
            connection.sendall(block)
        connection.shutdown(socket.SHUT_WR)

    def verify_blocks(connection):
        with connection.makefile("rb") as stream:
            while received := stream.read(len(block)):
                is_intact = received == block
                assert is_intact
                block_counts[connection] += 1

    def wait_for_blocks():
        expected_counts = {end: count + 5 for end, count in block_counts.items()}
        wait_until(lambda: all(block_counts[end] >= expected_counts[end] for end in block_counts),
                   "both ends receive intact blocks")

    with server, ThreadPoolExecutor() as executor:
        tasks = [executor.submit(function, end)
                 for function in (send_blocks, verify_blocks) for end in (client, server)]
        try:
            for shard in ("shard-0", "shard-1"):
                wait_for_blocks()
                cluster.crash_node(shard)
                wait_for_blocks()
                cluster.start_node(shard)
                cluster.wait_until_healthy()
        finally:
            stop_event.set()
        for task in tasks:
            task.result()


def test_xdp_edges_bypass_the_kernel_and_survive_a_restart(start_cluster):
    cluster = start_cluster_with_uplink(start_cluster, uses_xdp=True)
    transfer_both_ways(cluster, 8000)
    cluster.crash_node("router-0")
    cluster.start_node("router-0")
    cluster.wait_until_healthy()

    cluster.run_in("router-0", "nft", "-f", "-", input="""table ip no_kernel_path {
        chain prerouting { type filter hook prerouting priority 0; iif { inside, outside } drop; }
        chain postrouting { type filter hook postrouting priority 0; oif { inside, outside } drop; }
    }\n""")
    transfer_both_ways(cluster, 8001)
