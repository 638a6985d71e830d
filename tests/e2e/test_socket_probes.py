"""The host asks kernel sockets about what their segments leave open."""

import socket
import struct
import time

import pytest

from harness.churn import abort_connection, assert_delivery
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until
from test_closes import (VM, add_masqueraded_container, connect_pair, count_received_segments,
                         list_sessions)

SETTINGS = {"timeouts.tcp_closed": "1s", "timeouts.tcp_opening": "2s"}
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21
RECEIVE_QUEUE, SEND_QUEUE = 1, 2
FIN, SYN, RST, ACK, RST_ACK = 0x01, 0x02, 0x04, 0x10, 0x14


def get_sequence_numbers(connection):
    """Returns the next sequence number and the acknowledgment number."""
    numbers = []
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    for queue in (SEND_QUEUE, RECEIVE_QUEUE):
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, queue)
        numbers.append(connection.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ))
    connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, -1)  # Without a window probe.
    return numbers


def build_segment(source, destination, flags, sequence, ack):
    start = struct.pack("!HHIIBBH", source[1], destination[1], sequence % 2**32, ack % 2**32,
                        0x50, flags, 64)
    pseudo_header = (socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
                     + struct.pack("!HH", socket.IPPROTO_TCP, 20))
    checksum = 0xffff - sum(struct.unpack("!14H", pseudo_header + start)) % 0xffff
    return start + struct.pack("!HH", checksum, 0)


def send_segment(cluster, namespace, connection, flags, sequence_offset=0, ack_offset=0):
    """Sends a segment of `connection` that its socket does not know of."""
    source, destination = connection.getsockname(), connection.getpeername()
    sequence, ack = get_sequence_numbers(connection)
    with cluster.enter_namespace(namespace), \
            socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as raw:
        raw.bind((source[0], 0))
        raw.sendto(build_segment(source, destination, flags, sequence + sequence_offset,
                                 ack + ack_offset), (destination[0], 0))


def drop_segments(cluster, namespace, hook, condition):
    cluster.run_in(namespace, "nft", f"""add table ip test;
        add chain ip test {hook} {{ type filter hook {hook} priority 0; }};
        add rule ip test {hook} {condition} drop""")


def test_reset_that_the_vms_socket_survives_ends_no_session(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings=SETTINGS)
    pairs = [connect_pair(cluster, server_port=7000 + index) for index in range(4)]
    pairs[3][0].shutdown(socket.SHUT_WR)
    drop_segments(cluster, VM, "input", "tcp flags rst")
    time.sleep(0.3)
    send_segment(cluster, "internet", pairs[0][1], RST_ACK)
    send_segment(cluster, VM, pairs[1][0], RST_ACK, sequence_offset=70_000)
    for flags in (ACK, RST_ACK):  # The end of an aborted upload on the same tuple.
        send_segment(cluster, VM, pairs[2][0], flags, 5_000_000, -600_000)
    segment_counts = [count_received_segments(side) for side in pairs[3]]
    time.sleep(3)
    assert len(list_sessions(cluster)) == len(pairs)
    client_count, server_count = map(count_received_segments, pairs[3])
    assert client_count > segment_counts[0] and server_count == segment_counts[1]
    for client, server in pairs:
        assert_delivery(server, client)


def test_server_keeps_the_session_of_a_vm_that_drops_a_reset_and_every_probe(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings=SETTINGS)
    pairs = [connect_pair(cluster, server_port=7000 + index) for index in range(4)]
    assert_delivery(*pairs[1])
    time.sleep(0.3)
    drop_segments(cluster, VM, "input", "tcp sport 7000-7003")
    for _, server in pairs[:2]:
        send_segment(cluster, "internet", server, RST_ACK)
    send_segment(cluster, VM, pairs[2][0], RST_ACK, sequence_offset=70_000)
    abort_connection(pairs.pop()[1])
    time.sleep(5)  # Beyond the fourth probe.
    wait_until(lambda: len(list_sessions(cluster)) <= len(pairs), "the aborted connection ends")
    cluster.run_in(VM, "nft", "delete table ip test")
    for client, server in pairs:
        assert_delivery(server, client)


def test_firewall_that_resets_probes_ends_no_session(start_cluster):
    """A masquerading VM acts thus until its socket's next segment restores the conntrack entry."""
    cluster = start_cluster(shards=2, hosts=1, settings=SETTINGS)
    client, server = connect_pair(cluster)
    client.shutdown(socket.SHUT_WR)
    time.sleep(0.1)  # For the server's delayed ACK.
    cluster.run_in(VM, "nft", """add table ip test;
        add chain ip test input { type filter hook input priority 0; };
        add rule ip test input tcp sport 7000 reject with tcp reset""")
    time.sleep(4)
    cluster.run_in(VM, "nft", "delete table ip test")
    assert_delivery(server, client)


def test_stale_segment_that_crosses_a_syn_breaks_no_masqueraded_connection(start_cluster, cleanup):
    """A probe of the tuple's last connection can be that segment. The test is the server."""
    cluster = start_cluster(shards=2, hosts=1)
    add_masqueraded_container(cluster, cleanup)
    drop_segments(cluster, "internet", "output", "tcp sport 7000 tcp flags rst")
    server = cluster.create_socket("internet", socket.SOCK_RAW, socket.IPPROTO_TCP)
    server.bind((SERVER_ADDRESS, 0))

    def receive_segment():
        packet, (address, _) = server.recvfrom(200)
        port, sequence, flags = struct.unpack_from("!H2xI5xB", packet, 20)
        return (address, port), sequence, flags

    def reply(flags, sequence, ack):
        server.sendto(build_segment((SERVER_ADDRESS, 7000), peer, flags, sequence, ack), peer)

    client = cluster.create_socket("container")
    client.setblocking(False)
    client.connect_ex((SERVER_ADDRESS, 7000))
    peer, syn_sequence, _ = receive_segment()
    reply(ACK, 1000, syn_sequence - 9_000_000)
    while receive_segment()[2] != RST:
        pass
    reply(SYN | ACK, 9_000_000, syn_sequence + 1)
    while receive_segment()[2] != ACK:
        reply(SYN | ACK, 9_000_000, syn_sequence + 1)
    client.settimeout(5)
    client.send(b"request")
    reply(FIN | ACK, 9_000_001, syn_sequence + 1 + len(b"request"))
    assert client.recv(1) == b""


def test_connection_that_ended_with_its_host_loses_its_session_once_its_server_sends(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings=SETTINGS)
    pairs = [connect_pair(cluster, server_port=7000 + index) for index in range(5)]
    for pair in pairs:
        assert_delivery(*pair)
    cluster.crash_node("host-0")
    for client, _ in pairs[:3]:  # As in a restart of the VM.
        client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        client.close()
    cluster.start_node("host-0")
    cluster.wait_until_healthy()
    pairs[0][1].close()
    pairs[1][1].sendall(b"x")
    abort_connection(pairs[2][1])
    assert_delivery(pairs[3][1], pairs[3][0])
    wait_until(lambda: len(list_sessions(cluster)) <= 2, "three sessions end", 15)
    for client, server in pairs[3:]:
        assert_delivery(server, client)


def test_socket_that_ends_without_a_segment_loses_its_session(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings=SETTINGS)
    pairs = [connect_pair(cluster, server_port=7000 + index) for index in range(2)]
    drop_segments(cluster, "internet", "output", "tcp sport 7000 tcp flags rst")
    for client, _ in pairs:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)  # FIN-WAIT-2 lasts 1 s.
        client.close()
    time.sleep(0.2)
    abort_connection(pairs[0][1])
    cluster.run_in("internet", "nft", "delete table ip test")

    # The VM's firewall drops the probes, and the server's socket ends silently too.
    drop_segments(cluster, VM, "input", "tcp sport 7001-7002")
    pairs[1][1].setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    pairs[1][1].close()

    # The VM ignores a SYN-ACK, which the server does not repeat.
    with cluster.create_socket("internet") as listener, cluster.create_socket(VM) as client:
        listener.bind((SERVER_ADDRESS, 7002))
        listener.listen()
        client.settimeout(0.3)
        with pytest.raises(TimeoutError):
            client.connect((SERVER_ADDRESS, 7002))
    wait_until(lambda: not list_sessions(cluster), "the sessions end", 15)
