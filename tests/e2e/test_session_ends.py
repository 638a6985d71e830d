"""Sessions end when their flows do, and no earlier, with kernel sockets at both ends."""

import contextlib
import socket
import struct
import time

from harness.cluster import ISOLATED_OWNER_SETTINGS, SERVER_ADDRESS
from harness.waiting import wait_until

VM = "vm-1-0"
SERVER_PORT = 7000
SILENT_PORT = 7001
SHORT_TIMERS = {"failover.lease": "3s", "timeouts.tcp_closed": "1s", **ISOLATED_OWNER_SETTINGS}


def list_sessions(cluster):
    return cluster.run_json("session", "list")["sessions"]


def list_inside_ports(cluster):
    return {int(session["inside"].split(":")[1]) for session in list_sessions(cluster)}


def count_bound_ports(cluster):
    """Unlike list_sessions(), includes the sessions that have ended and keep their ports."""
    return sum(entry["session_count"] for entry in cluster.get_status()["slices"])


def get_replicas(cluster):
    """Returns the owner and the buddy of the only slice that has sessions."""
    [entry] = [entry for entry in cluster.get_status()["slices"] if entry["session_count"]]
    return entry["owner"], entry["buddy"]


def reset_connection(connection):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def close_connection(first, second):
    """Leaves `first` in TIME-WAIT."""
    first.shutdown(socket.SHUT_WR)
    assert second.recv(1) == b""
    second.close()
    assert first.recv(1) == b""
    first.close()


def exchange_data(sender, receiver, size=100):
    sender.sendall(bytes(size))
    while size > 0:
        received = receiver.recv(size)
        assert received
        size -= len(received)


def test_connections_that_a_takeover_missed_end_only_if_they_are_closed(start_cluster):
    cluster = start_cluster(shards=3, settings={**SHORT_TIMERS, "timeouts.tcp_opening": "8s"})
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, SERVER_PORT))
    listener.listen()
    cluster.run_in("internet", "nft", "add table ip test;",
                   "add chain ip test input { type filter hook input priority 0; };",
                   f"add rule ip test input tcp dport {SILENT_PORT} drop")

    def connect():
        client = cluster.create_socket(VM)
        client.connect((SERVER_ADDRESS, SERVER_PORT))
        server = listener.accept()[0]
        server.settimeout(10)
        return client, server

    closed = [connect() for _ in range(4)]
    idle, busy, half_closed = live = [connect() for _ in range(3)]
    live_ports = {client.getsockname()[1] for client, _ in live}
    unanswered = cluster.create_socket(VM)
    unanswered.settimeout(0.2)
    with contextlib.suppress(TimeoutError):
        unanswered.connect((SERVER_ADDRESS, SILENT_PORT))
    unanswered.close()
    assert len(list_sessions(cluster)) == len(closed) + len(live) + 1

    owner, _ = get_replicas(cluster)
    others = [shard["id"] for shard in cluster.get_status()["shards"] if shard["id"] != owner]
    cluster.partition_nodes([owner], others)
    for client, server in [*closed, busy]:
        exchange_data(server, client, 50_000)
        exchange_data(client, server, 50_000)
    close_connection(*closed[0])
    close_connection(*reversed(closed[1]))
    reset_connection(closed[2][0])
    reset_connection(closed[3][1])
    half_closed[0].shutdown(socket.SHUT_WR)
    time.sleep(0.5)
    assert get_replicas(cluster)[0] == owner
    cluster.crash_node(owner)
    cluster.wait_until_healthy(without=[owner])

    wait_until(lambda: count_bound_ports(cluster) <= len(live), "the closed sessions end", 20)
    time.sleep(2)
    assert list_inside_ports(cluster) == live_ports
    for client, server in live:
        exchange_data(server, client)
    for client, server in (idle, busy):
        exchange_data(client, server)

    half_closed[1].close()
    wait_until(lambda: count_bound_ports(cluster) == 2, "the half-closed session ends", 20)


def test_simultaneous_close_that_a_takeover_missed_ends(start_cluster):
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, SERVER_PORT))
    listener.listen()
    client = cluster.create_socket(VM)
    client.connect((SERVER_ADDRESS, SERVER_PORT))
    server = listener.accept()[0]
    owner, _ = get_replicas(cluster)
    others = [shard["id"] for shard in cluster.get_status()["shards"] if shard["id"] != owner]
    cluster.partition_nodes([owner], others)

    # The server closes before it has received the client's FIN.
    cluster.run_in("internet", "nft", "add table ip test;",
                   "add chain ip test input { type filter hook input priority 0; };",
                   f"add rule ip test input tcp dport {SERVER_PORT} drop")
    client.close()
    server.close()
    cluster.run_in("internet", "nft", "delete table ip test")
    wait_until(lambda: all("TIME-WAIT" in cluster.run_in(namespace, "ss", "-tan").stdout
                           for namespace in (VM, "internet")), "both ends are in TIME-WAIT", 10)
    assert get_replicas(cluster)[0] == owner
    cluster.crash_node(owner)
    cluster.wait_until_healthy(without=[owner])
    assert count_bound_ports(cluster) == 1
    wait_until(lambda: count_bound_ports(cluster) == 0, "the session ends", 20)


def test_replies_keep_only_the_session_of_a_reachable_vm(start_cluster):
    cluster = start_cluster(shards=2, settings={"timeouts.udp": "3s"})
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, SERVER_PORT))
    clients = [cluster.create_socket(vm, socket.SOCK_DGRAM) for vm in (VM, "vm-1-1")]
    public_endpoints = []
    for client in clients:
        client.connect((SERVER_ADDRESS, SERVER_PORT))
        client.send(b"subscribe")
        public_endpoints.append(server.recvfrom(100)[1])

    cluster.crash_node("host-1")
    for index in range(50):
        for public_endpoint in public_endpoints:
            server.sendto(bytes([index]), public_endpoint)
        assert clients[0].recv(100) == bytes([index])
        time.sleep(0.2)
    assert [session["inside"] for session in list_sessions(cluster)] == [
        "{}:{}".format(*clients[0].getsockname())]


def test_dns_session_stays_while_a_response_is_outstanding(start_cluster):
    cluster = start_cluster(shards=2, settings={"timeouts.answered_dns": "1s"})
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 53))

    def encode_message(message_id):
        return struct.pack("!H", message_id) + bytes(500)

    def run_exchange(query_ids, response_ids):
        client = cluster.create_socket(VM, socket.SOCK_DGRAM)
        client.connect((SERVER_ADDRESS, 53))
        for message_id in query_ids:
            client.send(encode_message(message_id))
            public_endpoint = server.recvfrom(1000)[1]
        for message_id in response_ids:
            server.sendto(encode_message(message_id), public_endpoint)
            assert client.recv(1000) == encode_message(message_id)
        return client, public_endpoint

    waiting = [run_exchange([1, 2], [1]), run_exchange([1, 2], [1, 1]), run_exchange([2, 2], [2])]
    finished, _ = run_exchange([1, 2], [2, 1])
    wait_until(lambda: finished.getsockname()[1] not in list_inside_ports(cluster),
               "the answered session ends", 5)
    for client, public_endpoint in waiting:
        server.sendto(encode_message(2), public_endpoint)
        assert client.recv(1000) == encode_message(2)
