"""The network and the faults of a local cluster, whatever its nodes do."""

import json
import os
import platform
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import run_command
from harness.waiting import wait_until

TRANSMIT_PORT, REDIRECT_PORT = 7, 8  # Those of harness/udp_echo.bpf.c.
MAX_PAYLOAD_SIZE = 1500 - 28


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, hosts=1, tenants=1)


@pytest.fixture
def echo_address(cluster):
    attach_echo_program(cluster)
    return cluster.describe_node("shard-0")["address"]


def attach_echo_program(cluster, node="shard-0"):
    """Replaces the node's program with one that passes all other frames to the kernel."""
    source = Path(__file__).parent / "harness/udp_echo.bpf.c"
    program = cluster.state_directory.parent / "udp_echo.o"
    run_command("clang", "-O2", "-target", "bpf", f"-I/usr/include/{platform.machine()}-linux-gnu",
                "-c", source, "-o", program)
    cluster.run_in(node, "ip", "-force", "link", "set", "eth0", "xdpdrv",
                   "object", program, "section", "xdp")


def is_echoed(cluster, namespace, address, port=TRANSMIT_PORT):
    """Raises ConnectionRefusedError for an ICMP error."""
    client = cluster.create_socket(namespace, socket.SOCK_DGRAM)
    client.connect((address, port))
    client.settimeout(1)
    payload = os.urandom(MAX_PAYLOAD_SIZE)
    client.send(payload)
    try:
        return client.recv(2000) == payload
    except TimeoutError:
        return False


def run_ip(cluster, namespace, *arguments):
    return json.loads(cluster.run_in(namespace, "ip", "-json", *arguments).stdout)


def wait_for_next_hops(cluster, routers):
    expected = {cluster.describe_node(router)["address"] for router in routers}

    def has_next_hops():
        routes = run_ip(cluster, "border-0", "route", "show", "proto", "bird")
        return routes and all({hop["gateway"] for hop in route.get("nexthops", [route])} == expected
                              for route in routes)

    wait_until(has_next_hops, f"the border router routes to {routers}")


def test_partitions_cut_xdp_traffic_in_their_direction(cluster, echo_address):
    assert is_echoed(cluster, "host-0", echo_address, TRANSMIT_PORT)
    assert is_echoed(cluster, "host-0", echo_address, REDIRECT_PORT)
    cluster.partition_nodes(["host-0"], ["shard-0"], one_way=True)
    cluster.partition_nodes(["shard-0"], ["router-0"], one_way=True)
    assert not is_echoed(cluster, "host-0", echo_address)
    assert not is_echoed(cluster, "router-0", echo_address)
    assert is_echoed(cluster, "router-1", echo_address)
    cluster.heal_partitions()
    assert is_echoed(cluster, "host-0", echo_address)
    assert is_echoed(cluster, "router-0", echo_address)


def test_partition_from_the_border_router_cuts_plain_packets(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("203.0.113.10", 0))
    server.settimeout(1)
    client = cluster.create_socket("shard-0", socket.SOCK_DGRAM)
    client.setsockopt(socket.IPPROTO_IP, socket.IP_TRANSPARENT, 1)
    client.bind(("198.18.0.1", 0))
    cluster.partition_nodes(["shard-0"], ["border-0"], one_way=True)
    client.sendto(b"during the partition", server.getsockname())
    with pytest.raises(TimeoutError):
        server.recv(100)
    cluster.heal_partitions()
    client.sendto(b"after it", server.getsockname())
    assert server.recvfrom(100) == (b"after it", client.getsockname())


def test_kill_leaves_the_xdp_program_and_crash_leaves_nothing(cluster, echo_address):
    cluster.run("cluster", "kill", "shard-0")
    assert is_echoed(cluster, "host-0", echo_address)
    cluster.start_node("shard-0")
    attach_echo_program(cluster)  # The shard has replaced it.
    guest = cluster.spawn_in("shard-0", "sh", "-c", "echo; sleep 600", stdout=subprocess.PIPE)
    guest.stdout.readline()

    cluster.crash_node("shard-0")
    assert guest.wait(10) == -signal.SIGKILL
    assert not is_echoed(cluster, "host-0", echo_address)
    link, = run_ip(cluster, "shard-0", "link", "show", "eth0")
    assert "LOWER_UP" in link["flags"] and "xdp" not in link
    cluster.start_node("shard-0")
    with pytest.raises(ConnectionRefusedError):
        is_echoed(cluster, "host-0", echo_address)


def test_border_router_follows_the_routers_and_down_leaves_no_bird(cluster):
    wait_for_next_hops(cluster, ["router-0", "router-1"])
    cluster.crash_node("router-0")
    wait_for_next_hops(cluster, ["router-1"])
    cluster.start_node("router-0")
    wait_for_next_hops(cluster, ["router-0", "router-1"])
    cluster.run("cluster", "kill", "router-1")
    wait_for_next_hops(cluster, ["router-0"])
    cluster.crash_node("border-0")
    cluster.start_node("border-0")
    cluster.start_node("router-1")
    wait_for_next_hops(cluster, ["router-0", "router-1"])

    def count_birds():
        lines = run_command("ps", "-ww", "-C", "bird", "-o", "args", check=False).stdout
        return lines.count(f"{cluster.state_directory}/")

    assert count_birds() == 3
    cluster.run("cluster", "down")
    assert count_birds() == 0
