"""What a capture on the underlay shows."""

import socket
import struct

from harness.cluster import SERVER_ADDRESS, run_command
from test_router import open_connection
from test_security import ETH_P_ALL

GENEVE_PORT = 6081  # The only one on which tcpdump looks for Geneve.
LINKTYPE_RAW = 101
DATAGRAM_OFFSET = 28
OUTBOUND, DELIVERY = 0, 4  # tunnel::Type.
MAC_BYTES = slice(DATAGRAM_OFFSET + 64, DATAGRAM_OFFSET + 72)


def capture_until(capture, suffix):
    packets = [capture.recv(2000)]
    while not packets[-1].endswith(suffix):
        packets.append(capture.recv(2000))
    return [packet for packet in packets if packet[9] == socket.IPPROTO_UDP]


def decode_with_tcpdump(packet, path):
    packet = packet[:22] + GENEVE_PORT.to_bytes(2, "big") + packet[24:]
    path.write_bytes(struct.pack("=IHHiIII", 0xa1b2c3d4, 2, 4, 0, 0, 65535, LINKTYPE_RAW)
                     + struct.pack("=IIII", 0, 0, len(packet), len(packet)) + packet)
    with path.open("rb") as file:  # tcpdump's own user cannot open it.
        return run_command("tcpdump", "-nr", "-", stdin=file).stdout


def test_tcpdump_decodes_the_tunnel_and_a_large_packet_has_one_mac(start_cluster, tmp_path):
    # XDP would remove a delivery's outer headers before the capture.
    cluster = start_cluster(shards=2, hosts=1, tenants=1, settings={"host:underlay.xdp": "false"})
    client, server = open_connection(cluster, 8000)
    with cluster.enter_namespace("host-0"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    with capture, server:
        capture.bind(("eth0", ETH_P_ALL))
        capture.settimeout(10)
        request = bytes(5000) + b"request"
        client.sendall(request)
        segments = [packet for packet in capture_until(capture, b"request")
                    if packet[DATAGRAM_OFFSET + 4] == OUTBOUND and len(packet) > 200]
        assert server.makefile("rb").read(len(request)) == request
        server.sendall(b"response")
        delivery = capture_until(capture, b"response")[-1]

    assert max(map(len, segments)) == 1500
    assert len({packet[MAC_BYTES] for packet in segments}) < len(segments)
    vm = "{}.{}".format(*client.getsockname())
    text = decode_with_tcpdump(segments[0], tmp_path / "outbound.pcap")
    assert "Geneve" in text and f"{vm} > {SERVER_ADDRESS}.8000" in text
    assert delivery[DATAGRAM_OFFSET + 4] == DELIVERY
    assert f"{SERVER_ADDRESS}.8000 > {vm}" in decode_with_tcpdump(delivery, tmp_path / "reply.pcap")
