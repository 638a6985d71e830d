"""The endpoints of a live connection, and their firewalls, see nothing of the gateway's probes."""

import socket
import struct
import time

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

VM = "vm-1-0"
SERVER_PORT = 7000
SHORT_TIMERS = {"failover.lease": "3s", "timeouts.tcp_closed": "1s"}
TCPI_SEGS_IN_OFFSET = 140


def connect_pair(cluster):
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, SERVER_PORT))
    listener.listen()
    client = cluster.create_socket(VM)
    client.connect((SERVER_ADDRESS, SERVER_PORT))
    server = listener.accept()[0]
    server.settimeout(10)
    return client, server


def assert_delivery(sender, receiver):
    sender.sendall(b"x")
    assert receiver.recv(1) == b"x"


def count_received_segments(connection):
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCPI_SEGS_IN_OFFSET + 4)
    return struct.unpack_from("I", info, TCPI_SEGS_IN_OFFSET)[0]


def get_owner(cluster):
    [entry] = [entry for entry in cluster.get_status()["slices"] if entry["session_count"]]
    return entry["owner"]


def crash_owner(cluster):
    owner = get_owner(cluster)
    cluster.crash_node(owner)
    cluster.wait_until_healthy(without=[owner])


def wait_for_keepalive(cluster):
    def count_keepalives():
        shards = cluster.get_status()["shards"]
        return sum((shard.get("counters") or {}).get("keepalive_sent", 0) for shard in shards)

    wait_until(count_keepalives, "the owner sends a keepalive", 20)
    time.sleep(2)  # Exceeds timeouts.tcp_closed.


def test_idle_connection_gets_no_segment_after_a_takeover(start_cluster):
    """An extra segment restarts keepalive timers, changes windows and misleads conntrack."""
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    time.sleep(2)  # No router replays the handshake any more.
    segment_counts = [count_received_segments(side) for side in (client, server)]
    crash_owner(cluster)
    wait_for_keepalive(cluster)
    assert [count_received_segments(side) for side in (client, server)] == segment_counts
    assert_delivery(client, server)
    assert_delivery(server, client)


def test_unread_response_survives_the_end_of_the_servers_socket(start_cluster):
    cluster = start_cluster(shards=2, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)  # FIN-WAIT-2 lasts 1 s.
    server.sendall(b"response")
    server.close()
    wait_for_keepalive(cluster)
    assert client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    assert client.recv(100) == b"response"


def test_firewall_that_resets_unexpected_segments_ends_no_session(start_cluster):
    """A masquerading VM acts thus on a segment whose numbers are gigabytes old."""
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    time.sleep(2)  # No router replays the handshake any more.
    cluster.run_in(VM, "nft", "add table ip test;",
                   "add chain ip test input { type filter hook input priority 0; };",
                   f"add rule ip test input tcp sport {SERVER_PORT} reject with tcp reset")
    crash_owner(cluster)
    wait_for_keepalive(cluster)
    cluster.run_in(VM, "nft", "delete table ip test")
    assert_delivery(client, server)
    assert_delivery(server, client)


def test_restarted_agent_reports_a_close_that_a_takeover_missed(start_cluster, monkeypatch,
                                                                tmp_path):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    cluster = start_cluster(shards=3, hosts=1, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    owner = get_owner(cluster)
    others = [shard["id"] for shard in cluster.get_status()["shards"] if shard["id"] != owner]
    cluster.partition_nodes([owner], others)
    for sender, receiver in ((client, server), (server, client)):
        sender.shutdown(socket.SHUT_WR)
        assert receiver.recv(1) == b""
    time.sleep(0.5)
    cluster.crash_node(owner)
    cluster.crash_node("host-0")
    cluster.start_node("host-0")
    cluster.wait_until_healthy(without=[owner])
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "the session ends", 30)
