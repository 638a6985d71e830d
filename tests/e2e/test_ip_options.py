"""Packets with IP options, and the ICMP errors that a Linux router sends about them."""

import socket

import pytest

from harness.cluster import SERVER_ADDRESS

ICMP_TIME_EXCEEDED = 11
RECORD_ROUTE = bytes([7, 39, 4]) + bytes(37)
TIMESTAMP = bytes([68, 36, 5, 0]) + bytes(32)


@pytest.mark.parametrize("options", [RECORD_ROUTE, TIMESTAMP], ids=["record_route", "timestamp"])
def test_error_that_quotes_ip_options_reaches_the_vm(start_cluster, options):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1)
    vm = cluster.get_vm_names()[0]
    observer = cluster.create_socket(vm, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    client = cluster.create_socket(vm, socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_IP, socket.IP_OPTIONS, options)
    client.sendto(b"to a closed port", (SERVER_ADDRESS, 9))
    assert observer.recv(2000).endswith(b"to a closed port")
    client.setsockopt(socket.SOL_IP, socket.IP_TTL, 2)
    client.sendto(b"with a TTL of 2", (SERVER_ADDRESS, 9))
    error = observer.recv(2000)
    assert error[(error[0] & 15) * 4] == ICMP_TIME_EXCEEDED and error.endswith(b"with a TTL of 2")
