"""Duplicates of delivered data do not break an idle connection behind a conntrack firewall."""

import socket
import struct
import time

from harness.churn import assert_delivery
from harness.cluster import SERVER_ADDRESS

VM = "vm-1-0"
FIREWALL = "border-0"
PAYLOAD = b"the last request"


def replace_source_port(segment, source):
    """Returns the TCP `segment` as the endpoint `source` has sent it."""
    segment = struct.pack("!H", source[1]) + segment[2:16] + bytes(2) + segment[18:]
    summed = (socket.inet_aton(source[0]) + socket.inet_aton(SERVER_ADDRESS)
              + struct.pack("!HH", socket.IPPROTO_TCP, len(segment)) + segment)
    checksum = -int.from_bytes(summed, "big") % 0xffff
    return segment[:16] + struct.pack("!H", checksum) + segment[18:]


def test_idle_connection_outlives_the_firewalls_retransmission_timeout(start_cluster):
    cluster = start_cluster(shards=2)
    cluster.run_in(FIREWALL, "nft", "add table ip test;",
                   "add chain ip test forward { type filter hook forward priority 0; };",
                   "add rule ip test forward ip protocol tcp ct state invalid drop")
    cluster.run_in(FIREWALL, "sysctl", "net.netfilter.nf_conntrack_tcp_loose=0",
                   "net.netfilter.nf_conntrack_tcp_timeout_max_retrans=1")
    # All duplicates pass the firewall before most of their ACKs.
    cluster.run_in("internet", "tc", "qdisc", "add", "dev", "eth0", "root", "tbf",
                   "rate", "100kbit", "burst", 160, "limit", 10_000)
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 0))
    listener.listen()
    client = cluster.create_socket(VM)
    client.connect(listener.getsockname())
    server = listener.accept()[0]
    server.settimeout(5)
    assert_delivery(client, server)

    capture = cluster.create_socket("internet", socket.SOCK_RAW, socket.IPPROTO_TCP)
    client.sendall(PAYLOAD)
    assert server.recv(100) == PAYLOAD
    while not (packet := capture.recv(2000)).endswith(PAYLOAD):
        pass
    time.sleep(0.3)  # The server's delayed ACK.
    segment = replace_source_port(packet[20:], client.getsockname())
    sender = cluster.create_socket(VM, socket.SOCK_RAW, socket.IPPROTO_TCP)
    for _ in range(8):
        sender.sendto(segment, (SERVER_ADDRESS, 0))
    time.sleep(2)
    assert_delivery(client, server)
