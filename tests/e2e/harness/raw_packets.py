"""Builds IPv4 packets and fragments for raw sockets."""

import socket
import struct

Endpoint = tuple[str, int]

DONT_FRAGMENT = 0x4000
MORE_FRAGMENTS = 0x2000


def compute_internet_checksum(data: bytes) -> int:
    return 0xffff - int.from_bytes(data + bytes(len(data) % 2), "big") % 0xffff


def build_udp_datagram(source: Endpoint, destination: Endpoint, payload: bytes,
                       has_checksum: bool = True) -> bytes:
    """Returns the UDP header and `payload`."""
    size = 8 + len(payload)
    header = struct.pack("!HHH", source[1], destination[1], size)
    pseudo_header = (socket.inet_aton(source[0]) + socket.inet_aton(destination[0]) +
                     struct.pack("!HH", socket.IPPROTO_UDP, size))
    checksum = compute_internet_checksum(pseudo_header + header + payload) if has_checksum else 0
    return header + struct.pack("!H", checksum) + payload


def build_ip_packet(source: str, destination: str, data: bytes, ip_id: int = 1,
                    fragment_field: int = 0, protocol: int = socket.IPPROTO_UDP) -> bytes:
    start = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(data), ip_id, fragment_field, 64, protocol)
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    checksum = struct.pack("!H", compute_internet_checksum(start + addresses))
    return start + checksum + addresses + data


def build_udp_fragments(source: Endpoint, destination: Endpoint, payload: bytes, ip_id: int,
                        has_checksum: bool = True) -> tuple[bytes, bytes]:
    """Returns the two halves of a datagram."""
    datagram = build_udp_datagram(source, destination, payload, has_checksum)
    offset = len(datagram) // 16 * 8
    return (build_ip_packet(source[0], destination[0], datagram[:offset], ip_id, MORE_FRAGMENTS),
            build_ip_packet(source[0], destination[0], datagram[offset:], ip_id, offset // 8))
