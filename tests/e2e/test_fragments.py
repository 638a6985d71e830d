"""Fragments of different datagrams are never joined, whatever their IP IDs."""

import ipaddress
import select
import socket
import struct

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.raw_packets import build_udp_fragments
from harness.traffic import find_slice
from harness.waiting import wait_until

IP_MTU_DISCOVER = 10
IP_PMTUDISC_DONT = 0
IP_PMTUDISC_DO = 2
SO_NO_CHECK = 11
SO_RCVBUFFORCE = 33
END_MARKER = b"end." * 500


class UdpFlow:
    def __init__(self, cluster, vm, server_address=SERVER_ADDRESS):
        self.payload = vm.encode() * 300
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind((server_address, 0))
        self.raw_server = cluster.create_socket("internet", socket.SOCK_RAW, socket.IPPROTO_RAW)
        self.client = cluster.create_socket(vm, socket.SOCK_DGRAM)
        # It also receives datagrams with a wrong checksum.
        self.capture = cluster.create_socket(vm, socket.SOCK_RAW, socket.IPPROTO_UDP)
        self.client.connect(self.server.getsockname())
        wait_until(lambda: self.client.send(b"open") and select.select([self.server], [], [], 2)[0],
                   "the first datagram reaches the server")
        self.public_endpoint = self.server.recvfrom(100)[1]

    def is_in_prefix(self, prefix):
        return ipaddress.ip_address(self.public_endpoint[0]) in ipaddress.ip_network(prefix)

    def build_reply(self, ip_id, has_checksum=True, payload=None):
        return build_udp_fragments(self.server.getsockname(), self.public_endpoint,
                                   payload or self.payload, ip_id, has_checksum)

    def send_fragments(self, *fragments):
        for fragment in fragments:
            self.raw_server.sendto(fragment, self.public_endpoint)

    def receive_replies(self):
        self.send_fragments(*self.build_reply(ip_id=60000, payload=END_MARKER))
        return set(iter(lambda: self.capture.recv(65536)[28:], END_MARKER))


def open_flows_with_one_address_pair(cluster):
    for last_octet in range(10, 250):
        first, second = (UdpFlow(cluster, vm, f"203.0.113.{last_octet}")
                         for vm in ("vm-1-0", "vm-2-0"))
        if first.public_endpoint[0] == second.public_endpoint[0]:
            return first, second
    pytest.fail("no server address gives both tenants the same public address")


def count_drops(cluster, reason):
    return sum(shard["drops"].get(reason, 0) for shard in cluster.get_status()["shards"])


@pytest.fixture
def cluster(start_cluster):
    # With 32 public addresses, no server would give two flows one address in 1 run of 2,000.
    return start_cluster(shards=2, hosts=1, addresses_per_shard=8)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_reply_holds_no_fragment_of_another_tenant(cluster, has_checksum):
    flow, other_flow = open_flows_with_one_address_pair(cluster)
    flow.send_fragments(other_flow.build_reply(1, has_checksum)[1],
                        flow.build_reply(1, has_checksum)[0],
                        flow.build_reply(2, has_checksum)[0],
                        other_flow.build_reply(2, has_checksum)[1])
    assert flow.receive_replies() == set()
    reason = "fragment_wrong_checksum" if has_checksum else "fragment_ambiguous"
    wait_until(lambda: count_drops(cluster, reason) >= 2, f"{reason} is counted")


def test_reply_without_checksum_is_joined_only_while_its_addresses_have_one_flow(cluster):
    flow = UdpFlow(cluster, "vm-1-0")
    flow.send_fragments(*flow.build_reply(1, has_checksum=False))
    assert flow.client.recv(65536) == flow.payload

    # The server still sends to a port whose session has ended.
    address, port = flow.public_endpoint
    stale_replies = {ip_id: build_udp_fragments(flow.server.getsockname(), (address, port ^ 1),
                                                bytes(len(flow.payload)), ip_id, has_checksum=False)
                     for ip_id in (2, 3)}
    flow.send_fragments(*stale_replies[2], stale_replies[3][1],
                        flow.build_reply(3, has_checksum=False)[0])
    assert flow.receive_replies() <= {flow.payload}


def test_whole_reply_without_checksum_over_the_tunnel_mtu_is_not_ambiguous(cluster):
    flow, _ = open_flows_with_one_address_pair(cluster)
    flow.server.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)
    flow.server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
    flow.server.sendto(flow.payload[:1452], flow.public_endpoint)
    assert flow.client.recv(65536) == flow.payload[:1452]


def test_replies_with_ip_id_zero_are_fragmented_with_distinct_ids(start_cluster):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1)
    flow = UdpFlow(cluster, "vm-1-0")
    # An unconnected socket then sends Don't Fragment and ID 0.
    flow.server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
    ip_ids = set()
    for index in range(10):
        payload = bytes([index]) * 1452
        flow.server.sendto(payload, flow.public_endpoint)
        while not (packet := flow.capture.recv(65536)).endswith(payload):
            pass
        ip_ids.add(struct.unpack_from("!H", packet, 4)[0])
    assert len(ip_ids - {0}) == 10


def test_fragmented_requests_arrive_with_every_ip_id(cluster):
    # The replica with the lower shard id uses the even IDs.
    for last_octet in range(10, 250):
        flow = UdpFlow(cluster, "vm-1-0", f"203.0.113.{last_octet}")
        if find_slice(cluster.get_status(), flow)["owner"] == "shard-0":
            break
    flow.server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
    batch_size = 16
    for start in range(0, 2**15 + batch_size, batch_size):
        pending = {struct.pack("!I", index) * 375 for index in range(start, start + batch_size)}
        for payload in pending:
            flow.client.send(payload)
        while pending:
            pending.discard(flow.server.recv(65536))


def test_last_fragment_of_one_to_three_bytes_arrives(cluster):
    flow = UdpFlow(cluster, "vm-1-0")
    for size in (1473, 1474, 1475):
        flow.server.sendto(flow.payload[:size], flow.public_endpoint)
        while flow.client.recv(65536) != flow.payload[:size]:
            pass
