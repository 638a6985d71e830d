"""The admin API refuses oversized requests in bounded memory, and slow clients block nobody."""

import contextlib
import gzip
import re
import socket
from pathlib import Path

import pytest

from harness.admin import read_admin_token, send_admin_request

NODE = "router-0"
FLOOD_BYTES = 32 << 20
MAX_MEMORY_GROWTH_KIB = 24 << 10


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=3, hosts=1, tenants=1)


def connect_to_node(cluster, node):
    address, port = node["admin_url"].removeprefix("http://").split(":")
    connection = cluster.create_socket("operator")
    connection.connect((address, int(port)))
    return connection


def read_peak_memory_kib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])


def test_oversized_and_compressed_requests_are_refused(cluster):
    node = cluster.describe_node(NODE)
    token = read_admin_token(cluster)
    post = (f"POST /v1/reload HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
            "Content-Type: application/json\r\n").encode()
    chunked = post + b"Transfer-Encoding: chunked\r\n\r\n"
    compressed = gzip.compress(b"{}" + b" " * FLOOD_BYTES)
    nested = b"[" * 100_000 + b"]" * 100_000
    # The start of the request, a part that is then repeated, and the expected status.
    cases = {
        "request line": (b"GET /", b"a", 431),
        "header value": (b"GET / HTTP/1.1\r\nA: ", b"a", 431),
        "header count": (b"GET / HTTP/1.1\r\n", b"A: a\r\n", 431),
        "body without token": (b"POST / HTTP/1.1\r\nContent-Length: 999999\r\n\r\n", b"", 401),
        "body": (post + b"Content-Length: 99999999999\r\n\r\n", b" ", 413),
        "chunk count": (chunked, b"8\r\n        \r\n", 413),
        "chunk size": (chunked + b"fffffffff\r\n", b" ", 413),
        "chunk extension": (chunked + b"1;a=", b"a", 431),
        "trailer": (chunked + b"0\r\n", b"A: a\r\n", 431),
        "gzip": (post + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n" % len(compressed)
                 + compressed, b"", 415),
        "JSON depth": (post + b"Content-Length: %d\r\n\r\n" % len(nested) + nested, b"", 400),
    }
    initial_memory_kib = read_peak_memory_kib(node)
    statuses = {}
    for name, (start, part, _) in cases.items():
        with connect_to_node(cluster, node) as connection:
            with contextlib.suppress(ConnectionError):  # The node stops reading after a second.
                connection.sendall(start + part * (FLOOD_BYTES // max(len(part), 1)))
            statuses[name] = int(connection.recv(12)[-3:])
    assert statuses == {name: status for name, (_, _, status) in cases.items()}
    assert read_peak_memory_kib(node) - initial_memory_kib < MAX_MEMORY_GROWTH_KIB
    assert send_admin_request(cluster, NODE, "/healthz", token)[0] == 200


def test_slow_clients_block_neither_health_checks_nor_commands(cluster):
    node = cluster.describe_node(NODE)
    connections = [connect_to_node(cluster, node) for _ in range(300)]
    for connection in connections:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"GET /healthz HTTP/1.1\r\n")
    assert send_admin_request(cluster, NODE, "/healthz", read_admin_token(cluster))[0] == 200
    cluster.run("reload", NODE)
    # Both were served while the newest slow client was still connected.
    connections[-1].setblocking(False)
    with pytest.raises(BlockingIOError):
        connections[-1].recv(1, socket.MSG_PEEK)
