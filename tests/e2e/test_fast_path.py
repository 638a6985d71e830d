"""Kernel sockets through the gateway, with XDP and without."""

import contextlib
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.downloads import compute_checksum, get_curl_command, serve_random_file
from harness.traffic import select_flows

MESSAGE_INTERVAL_S = 0.02
CONNECT_INTERVAL_S = 0.004
VICTIM = "shard-0"
# Routers leave a paused shard after 60 ms.
MAX_DETECTION_S = 0.1


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=3)


def open_flows_until(traffic, stop_event):
    flows = []
    while not stop_event.wait(CONNECT_INTERVAL_S):
        for protocol in ("tcp", "udp"):
            flows += traffic.open_flows(1, protocols=[protocol], wait=False)
    return flows


def count_syn_retransmissions(cluster, namespace):
    output = cluster.run_in(namespace, "nstat", "-asz", "TcpExtTCPSynRetrans").stdout
    return int(output.split()[-2])


def stop_idle_process(pid):
    """Returns before the routers notice, unlike `cluster pause`, but once all threads have stopped.

    No process can take back a packet that it was about to send when it stopped.
    """
    os.kill(pid, signal.SIGSTOP)
    while any(path.read_text().rpartition(") ")[2][0] != "T"
              for path in Path(f"/proc/{pid}/task").glob("*/stat")):
        time.sleep(0.001)


def test_clients_reach_servers(cluster, traffic, tmp_path):
    for node in ("shard-0", "router-0"):
        assert "prog/xdp" in cluster.run_in(node, "ip", "link", "show", "eth0").stdout
    for vm in cluster.get_vm_names():
        assert " 1 received" in cluster.run_in(vm, "ping", "-nc1", SERVER_ADDRESS).stdout
    traffic.open_flows(96, MESSAGE_INTERVAL_S * 5)
    url = serve_random_file(cluster, tmp_path / "original", 16 << 20)
    for vm in ("vm-1-0", "vm-2-1"):
        cluster.run_in(vm, *get_curl_command(url, tmp_path / vm))
        assert compute_checksum(tmp_path / vm) == compute_checksum(tmp_path / "original")
    traffic.audit_flows()
    counters = [shard["counters"] for shard in cluster.get_status()["shards"]]
    fast_count, total_count = (sum(row.get(name, 0) for row in counters)
                               for name in ("fast_inbound_translated", "inbound_translated"))
    assert fast_count > total_count - fast_count


@pytest.mark.parametrize("fault, recovery",
                         [("crash", "start"), ("kill", "start"), ("pause", "resume")])
def test_shard_fault_loses_no_packet_and_fails_no_connect(cluster, traffic, fault, recovery,
                                                          record_property):
    status = cluster.get_status()
    old_flows = traffic.open_flows(48, MESSAGE_INTERVAL_S)
    assert {flow.protocol for flow in select_flows(status, old_flows, owner=VICTIM)} == {
        "tcp", "udp"}

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        connects = executor.submit(open_flows_until, traffic, stop_event)
        try:
            time.sleep(0.2)
            command_start = time.monotonic()
            cluster.run("cluster", fault, VICTIM)
            command_end = time.monotonic()
            time.sleep(0.5)
        finally:
            stop_event.set()
    cluster.wait_until_healthy(without=[VICTIM])
    traffic.wait_until_established(traffic.flows)
    # A first packet that was in flight to the victim, or waited there, is retried after 1 s.
    stranded_flows = [
        flow for flow in select_flows(status, connects.result(), owner=VICTIM)
        if flow.connect_time_s >= 1
        and command_start - MAX_DETECTION_S < flow.start_time < command_end + MAX_DETECTION_S]
    record_property("stranded_flow_count", len(stranded_flows))
    assert len(stranded_flows) <= MAX_DETECTION_S / CONNECT_INTERVAL_S
    for flow in stranded_flows:
        flow.outbound.missing.discard(0)
    # The audit also fails if the first datagram of any other new UDP flow was lost.
    traffic.audit_flows(allow_loss=False)
    # A lost SYN-ACK counts here too. A server's own count includes its answers to replayed SYNs.
    retransmission_count = sum(count_syn_retransmissions(cluster, vm)
                               for vm in cluster.get_vm_names())
    assert retransmission_count == sum(flow.protocol == "tcp" for flow in stranded_flows)
    assert select_flows(status, connects.result(), owner=VICTIM)

    cluster.run("cluster", recovery, VICTIM)
    traffic.open_flows(24)
    cluster.wait_until_healthy()
    traffic.audit_flows(allow_loss=False)


def test_resumed_shard_sends_no_old_packet(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 0))
    clients = [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(48)]

    def send_messages(first_index=0):
        for index in range(first_index, len(clients)):  # The server's address selects the slice.
            clients[index].sendto(bytes([index]), (f"203.0.113.{index}", server.getsockname()[1]))

    def receive_messages(indexes):
        pending = set(indexes)
        while pending:
            pending.discard(server.recv(100)[0])

    send_messages()
    receive_messages(range(48))
    clients += [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(48)]
    stop_idle_process(cluster.describe_node(VICTIM)["pid"])
    send_messages()
    receive_messages(range(48))
    time.sleep(0.5)
    send_messages(first_index=48)  # Some first datagrams wait at the paused shard.
    receive_messages(range(48, 96))
    time.sleep(1.5)  # Longer than failover.max_packet_age.
    server.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while server.recv(100):
            pass
    cluster.resume_node(VICTIM)
    server.settimeout(1)
    with pytest.raises(TimeoutError):
        server.recv(100)


def test_trace_names_blocked_destinations_and_missing_vms(cluster):
    def trace_flow(tenant=1, inside_address="10.0.0.2", remote_address=SERVER_ADDRESS):
        trace = cluster.run_json("trace", "--tenant", tenant, "icmp", inside_address,
                                 remote_address)
        return trace["result"], trace["reason"]

    etcd_address = cluster.describe_node("etcd-0")["address"]
    assert trace_flow() == ("admitted", None)
    assert trace_flow(remote_address=etcd_address) == ("dropped", "blocked_destination")
    assert trace_flow(tenant=9) == trace_flow(inside_address="10.9.9.9") == (
        "dropped", "not_attached")
    cluster.crash_node("host-0")
    assert trace_flow() == ("unknown", None)  # Only the agent might be down.
    assert trace_flow(inside_address="10.0.0.3") == ("admitted", None)
    assert trace_flow(tenant=9) == ("unknown", None)
