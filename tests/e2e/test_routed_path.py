"""Kernel sockets through the routed data path, with XDP and without."""

import contextlib
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.downloads import compute_checksum, get_curl_command, serve_random_file
from harness.traffic import select_flows

MESSAGE_INTERVAL_S = 0.02
CONNECT_INTERVAL_S = 0.004
VICTIM = "shard-0"


@pytest.fixture(params=["xdp", "no_xdp"])
def uses_xdp(request):
    return request.param == "xdp"


@pytest.fixture
def cluster(start_cluster, uses_xdp):
    return start_cluster(shards=3,
                         settings={"data_path": "routed", "fast_path.xdp": str(uses_xdp).lower()})


def open_flows_until(traffic, stop_event):
    flows = []
    while not stop_event.wait(CONNECT_INTERVAL_S):
        for protocol in ("tcp", "udp"):
            flows += traffic.open_flows(1, protocols=[protocol], wait=False)
    return flows


def count_syn_retransmissions(cluster, namespace):
    """Includes those of SYN-ACKs."""
    output = cluster.run_in(namespace, "nstat", "-asz", "TcpExtTCPSynRetrans").stdout
    return int(output.split()[-2])


def test_clients_reach_servers(cluster, traffic, uses_xdp, tmp_path):
    for node in ("shard-0", "router-0"):
        assert ("prog/xdp" in cluster.run_in(node, "ip", "link", "show", "eth0").stdout) == uses_xdp
    for vm in cluster.get_vm_names():
        assert " 1 received" in cluster.run_in(vm, "ping", "-nc1", SERVER_ADDRESS).stdout
    traffic.open_flows(96, MESSAGE_INTERVAL_S * 5)
    url = serve_random_file(cluster, tmp_path / "original", 16 << 20)
    for vm in ("vm-1-0", "vm-2-1"):
        cluster.run_in(vm, *get_curl_command(url, tmp_path / vm))
        assert compute_checksum(tmp_path / vm) == compute_checksum(tmp_path / "original")
    traffic.audit_flows()
    counters = [shard["counters"] for shard in cluster.get_status()["shards"]]
    fast_count, slow_count = (sum(row.get(name, 0) for row in counters)
                              for name in ("fast_inbound_translated", "inbound_translated"))
    assert fast_count > slow_count


@pytest.mark.parametrize("fault, recovery",
                         [("crash", "start"), ("kill", "start"), ("pause", "resume")])
def test_shard_fault_loses_no_packet_and_fails_no_connect(cluster, traffic, fault, recovery):
    status = cluster.get_status()
    old_flows = traffic.open_flows(48, MESSAGE_INTERVAL_S)
    assert {flow.protocol for flow in select_flows(status, old_flows, owner=VICTIM)} == {
        "tcp", "udp"}

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        connects = executor.submit(open_flows_until, traffic, stop_event)
        try:
            time.sleep(0.2)
            cluster.run("cluster", fault, VICTIM)
            time.sleep(0.5)
        finally:
            stop_event.set()
    cluster.wait_until_healthy(without=[VICTIM])
    # The audit also fails if the first datagram of a new UDP flow was lost.
    traffic.audit_flows(allow_loss=False)
    for namespace in ("internet", *cluster.get_vm_names()):
        assert count_syn_retransmissions(cluster, namespace) == 0
    assert select_flows(status, connects.result(), owner=VICTIM)

    cluster.run("cluster", recovery, VICTIM)
    traffic.open_flows(24)
    cluster.wait_until_healthy()
    traffic.audit_flows(allow_loss=False)


def test_resumed_shard_sends_no_old_packet(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 0))
    clients = [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(48)]

    def exchange_messages(message):
        for index, client in enumerate(clients):  # The server's address selects the slice.
            client.sendto(message, (f"203.0.113.{index}", server.getsockname()[1]))
        sources = set()
        while len(sources) < len(clients):
            sources.add(server.recvfrom(100)[1])

    exchange_messages(b"before the pause")
    clients += [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(48)]
    # The routers must still use the shard, and `cluster pause` returns too late for that.
    os.kill(cluster.describe_node(VICTIM)["pid"], signal.SIGSTOP)
    exchange_messages(b"during the pause")
    time.sleep(1.5)  # Longer than failover.max_packet_age.
    server.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while server.recv(100):
            pass
    cluster.resume_node(VICTIM)
    server.settimeout(1)
    with pytest.raises(TimeoutError):
        server.recv(100)
