"""The router of the routed data path: large replies, and an uplink on an interface of its own."""

import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

IP_MTU_DISCOVER = 10
IP_PMTUDISC_DONT = 0
IP_PMTUDISC_WANT = 1
TUNNEL_MTU = 1400
SERVER_ENDPOINT = (SERVER_ADDRESS, 9000)


def sum_router_values(cluster, group, name):
    return sum(router[group][name] for router in cluster.get_status()["routers"])


@pytest.mark.parametrize("uses_xdp", ["true", "false"])
def test_reply_over_the_tunnel_mtu_is_fragmented_or_refused(start_cluster, uses_xdp):
    cluster = start_cluster(shards=2, hosts=1, tenants=1,
                            settings={"data_path": "routed", "fast_path.xdp": uses_xdp})
    reply = b"x" * TUNNEL_MTU
    with (cluster.create_socket("internet", socket.SOCK_DGRAM) as server,
          cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) as client):
        server.bind(SERVER_ENDPOINT)
        client.sendto(b"request", SERVER_ENDPOINT)
        public_endpoint = server.recvfrom(100)[1]

        server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        server.sendto(reply, public_endpoint)
        assert client.recv(2000) == reply

        server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT)
        server.sendto(reply, public_endpoint)
        wait_until(lambda: f"mtu {TUNNEL_MTU}" in cluster.run_in(
            "internet", "ip", "route", "get", public_endpoint[0]).stdout,
            "the server learns the path MTU")
        # Without XDP the kernel sends the error, because the uplink device has the tunnel's MTU.
        assert sum_router_values(cluster, "drops", "packet_too_big") == int(uses_xdp == "true")
        server.sendto(reply, public_endpoint)
        assert client.recv(2000) == reply


def test_separate_uplink_carries_replies_and_no_tunnel(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1,
                            settings={"data_path": "routed"})
    router = cluster.describe_node("router-0")
    with cluster.spawn_in("internet", "cat", stdin=subprocess.PIPE) as holder:
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "cat\n", "cat runs")
        cluster.run_in("router-0", "ip", "link", "add", "uplink0", "type", "veth", "peer", "name",
                       "router0", "netns", holder.pid)
    for namespace, device, address in (("router-0", "uplink0", "192.0.2.1/30"),
                                       ("internet", "router0", "192.0.2.2/30")):
        cluster.run_in(namespace, "ip", "address", "add", address, "dev", device)
        cluster.run_in(namespace, "ip", "link", "set", device, "up")
    for prefix in ("198.18.0.0/24", router["address"]):
        cluster.run_in("internet", "ip", "route", "add", prefix, "via", "192.0.2.1")
    cluster.stop_node("router-0")
    path = cluster.state_directory / "nodes/router-0/config.toml"
    path.write_text(path.read_text().replace("[uplink]", '[uplink]\ninterface = "uplink0"'))
    cluster.start_node("router-0")
    wait_until(lambda: cluster.get_node_status("router-0")["ready"], "router-0 is ready")

    passed_count = sum_router_values(cluster, "counters", "passed_to_worker")
    result = cluster.run_in("vm-1-0", "ping", "-nc20", "-i0.01", SERVER_ADDRESS)
    assert " 20 received" in result.stdout
    assert sum_router_values(cluster, "counters", "passed_to_worker") == passed_count
    assert "prog/xdp" in cluster.run_in("router-0", "ip", "link", "show", "uplink0").stdout

    with cluster.create_socket("internet", socket.SOCK_DGRAM) as sender:
        sender.sendto(b"\x81" + bytes(99), (router["address"], 7401))
    wait_until(lambda: sum_router_values(cluster, "drops", "datagram_from_uplink") == 1,
               "the router drops the datagram")
