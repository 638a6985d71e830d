"""How routers take packets from the internet, and which router the border router chooses."""

import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.border_router import BORDER, BorderRouter
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until
from test_local_network import attach_echo_program

IP_MTU_DISCOVER = 10
IP_PMTUDISC_DONT = 0
IP_PMTUDISC_WANT = 1
TUNNEL_MTU = 1400
SERVER_ENDPOINT = (SERVER_ADDRESS, 9000)


def count_packets_forwarded_by_kernel(cluster):
    names, values = cluster.run_in("router-0", "head", "-2", "/proc/net/snmp").stdout.splitlines()
    return int(dict(zip(names.split(), values.split()))["ForwDatagrams"])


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


def test_new_routes_count_only_after_they_have_propagated(start_cluster):
    def has_pending_routes():
        return "router_routes_pending" in [row["kind"] for row in cluster.get_status()["problems"]]

    cluster = start_cluster(shards=2, routers=1, hosts=1,
                            settings={"router:uplink.route_propagation": "3s"})
    border = BorderRouter(cluster)
    old_prefixes = set(border.list_next_hops())
    old_version = cluster.run_json("status")["map_version"]
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.add_shard)
        wait_until(lambda: set(border.list_next_hops()) > old_prefixes, "new routes exist")
        assert cluster.run_json("status")["map_version"] == old_version
        addition.result()
    assert cluster.run_json("status")["map_version"] > old_version
    assert not has_pending_routes()
    cluster.run("cluster", "kill", "router-0")
    cluster.start_node("router-0")
    wait_until(has_pending_routes, "status warns of the restarted router's routes")


def test_tun_uplink_carries_traffic_and_its_routes_end_with_the_router(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1)
    attach_echo_program(cluster, "router-0")
    transfer_both_ways(cluster, 8000)
    assert count_packets_forwarded_by_kernel(cluster) > 0
    border = BorderRouter(cluster)
    cluster.run("cluster", "kill", "router-0")
    wait_until(lambda: not border.list_next_hops(), "the routes are gone")


def test_reply_that_outlives_its_route_causes_no_icmp_error(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1)
    border = BorderRouter(cluster)
    cluster.run_in(BORDER, "ip", "route", "add", "198.18.0.1", "via", border.addresses["router-0"])
    cluster.run("cluster", "kill", "router-0")
    cluster.run_in("router-0", "ip", "link", "set", "eth0", "xdp", "off")
    for has_default_route in (True, False):
        if not has_default_route:
            border.run_birdc("router-0", "disable", "upstream")
        result = cluster.run_in("internet", "ping", "-nc1", "-W0.3", "198.18.0.1", check=False)
        assert "0 received, 100% packet loss" in result.stdout


def test_false_alarm_of_bfd_on_all_routers_withdraws_no_route(start_cluster):
    cluster = start_cluster(shards=2, hosts=1)
    border = BorderRouter(cluster)
    border.run_birdc("router-0", "disable", "bfd1")
    border.wait_for_next_hops(["router-1"])
    border.run_birdc("router-1", "disable", "bfd1")
    border.wait_for_next_hops(["router-0", "router-1"])


def test_paused_router_is_only_a_last_resort(start_cluster):
    cluster = start_cluster(shards=2, hosts=1)
    border = BorderRouter(cluster)
    cluster.pause_node("router-0")
    border.wait_for_next_hops(["router-1"], timeout_s=3)
    cluster.pause_node("router-1")
    border.wait_for_next_hops(["router-0", "router-1"], timeout_s=3)
    assert " 1 received" in cluster.run_in("vm-1-0", "ping", "-nc1", SERVER_ADDRESS).stdout
    cluster.resume_node("router-0")
    border.wait_for_next_hops(["router-0"])


def test_reply_over_the_tunnel_mtu_is_fragmented_or_refused(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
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
        assert sum(router["drops"]["packet_too_big"]
                   for router in cluster.get_status()["routers"]) == 1
        server.sendto(reply, public_endpoint)
        assert client.recv(2000) == reply


def test_bulk_stream_is_intact_after_a_crash_of_each_shard(start_cluster):
    """Large packets get new TCP checksums, so only a comparison can detect a wrong byte."""
    cluster = start_cluster(shards=2, routers=1, hosts=1)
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


def test_xdp_bypasses_the_kernel_and_the_worker_after_a_restart(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1)
    transfer_both_ways(cluster, 8000)
    cluster.crash_node("router-0")
    cluster.start_node("router-0")
    wait_until(lambda: not cluster.get_status()["problems"], "status lists no problem")
    forwarded_count = count_packets_forwarded_by_kernel(cluster)
    cluster.pause_node("router-0")
    transfer_both_ways(cluster, 8001)
    assert count_packets_forwarded_by_kernel(cluster) == forwarded_count
