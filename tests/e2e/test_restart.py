"""Shards whose processes restart on running machines continue from their tables."""

import concurrent.futures
import ctypes
import json
import mmap
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time

import pytest

from harness.cluster import BINARY, SERVER_ADDRESS, Cluster, run_command
from harness.upgrade import get_table_directory
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1", "shard-2")
SESSION_ENTRY_SIZE = 96


def run_on_all(function, names):
    with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(function, names))


def kill_nodes(cluster, names):
    run_on_all(lambda name: cluster.run("cluster", "kill", name), names)


def wait_for_exit(cluster, name):
    wait_until(lambda: cluster.describe_node(name)["state"] != "running", f"{name} has exited")


def count_events(cluster, shard, event):
    return (cluster.state_directory / "logs" / f"{shard}.log").read_text().count(event)


def open_busy_and_idle_flows(traffic):
    return traffic.open_flows(60, interval_s=0.02) + traffic.open_flows(90)


def assert_no_slice_was_reset(cluster):
    assert not any(count_events(cluster, shard, "slice_reset") for shard in SHARDS)


def assert_no_prefix_was_withdrawn(route_events):
    """A route changes its metric by an addition and then a deletion."""
    balances = {}
    for event in route_events:
        if "proto static" in event:
            prefix = event.removeprefix("Deleted ").split()[0]
            balances[prefix] = balances.get(prefix, 0) + (-1 if event.startswith("Deleted") else 1)
            assert balances[prefix] >= 0, event
    assert balances, "the monitor saw no exported route"


@pytest.mark.parametrize("has_etcd, settings", [
    (True, {}), (False, {}), (False, {"failover.lease": "10s"})
], ids=["with_etcd", "without_etcd", "without_etcd_beyond_the_lease"])
def test_all_shards_restart_at_once(start_cluster, start_traffic, has_etcd, settings):
    cluster = start_cluster(shards=3, settings=settings)
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(traffic)
    if not has_etcd:
        cluster.crash_node("etcd-0")
    kill_nodes(cluster, SHARDS)
    time.sleep(5)
    start_time = time.monotonic()
    run_on_all(cluster.start_node, SHARDS)
    traffic.open_flows(30, protocols=["tcp"])
    print(f"new flows took {time.monotonic() - start_time:.2f} s from the start")
    time.sleep(6)  # The previous processes' leases end, if they last 10 s.
    print(f"the longest gap was {traffic.get_max_gap_s():.3f} s")
    traffic.open_flows(60)
    traffic.audit_flows()
    # With etcd, the first two shards can have replaced the third before it starts.
    restore_counts = sorted(count_events(cluster, shard, "tables_restored") for shard in SHARDS)
    assert restore_counts == [1, 1, 1] or (has_etcd and restore_counts == [0, 1, 1])
    assert not any(count_events(cluster, shard, "tables_discarded") for shard in SHARDS)
    assert_no_slice_was_reset(cluster)


def test_restart_without_etcd_keeps_bgp_routes_and_the_latest_rule(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, fabric="bgp", hosts=1)
    server = cluster.create_socket("internet")
    server.bind((SERVER_ADDRESS, 25))
    server.listen()
    monitors = [cluster.spawn_in(name, "ip", "-4", "monitor", "route", stdout=subprocess.PIPE)
                for name in SHARDS]
    traffic = start_traffic(cluster)
    traffic.open_flows(30)
    pids = [cluster.describe_node(name)["pid"] for name in ("etcd-0", *SHARDS)]
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port=25")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for name in SHARDS:
        wait_for_exit(cluster, name)
    run_on_all(cluster.start_node, SHARDS)
    traffic.open_flows(30, protocols=["tcp"])
    with pytest.raises(OSError, match="No route to host"):
        cluster.create_socket("vm-1-0").connect(server.getsockname())
    traffic.audit_flows()
    for monitor in monitors:
        monitor.kill()
        assert_no_prefix_was_withdrawn(monitor.stdout)


def test_kills_during_commits_snapshots_and_handoffs_reset_no_flow(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings={"failover.hold_down": "200ms"})
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(traffic)
    generator = random.Random(1)
    for _ in range(8):
        names = generator.sample(SHARDS, generator.randint(1, len(SHARDS)))
        pids = [cluster.describe_node(name)["pid"] for name in names]
        time.sleep(generator.uniform(0, 0.3))  # The previous round causes snapshots and failbacks.
        traffic.open_flows(10, protocols=["tcp"], wait=False)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for name in names:
            wait_for_exit(cluster, name)
        run_on_all(cluster.start_node, names)
    cluster.wait_until_healthy()
    traffic.wait_until_established(traffic.flows, timeout_s=30)
    traffic.audit_flows()
    assert_no_slice_was_reset(cluster)


def test_all_shards_stop_and_start_without_a_reset(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings={"process.shutdown_timeout": "2s"})
    traffic = start_traffic(cluster)
    traffic.open_flows(90)
    run_on_all(cluster.stop_node, SHARDS)
    run_on_all(cluster.start_node, SHARDS)
    cluster.wait_until_healthy()
    assert not any(count_events(cluster, shard, "tables_discarded") for shard in SHARDS)
    traffic.open_flows(30)
    traffic.audit_flows()
    assert_no_slice_was_reset(cluster)


def test_usage_and_refusals_include_the_packets_of_the_time_without_a_process(start_cluster):
    cluster = start_cluster(shards=3)
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 7000))

    def send_datagrams(count):
        for _ in range(count):
            client.sendto(b"x", server.getsockname())
            server.sendto(*server.recvfrom(1))
            client.recv(1)

    send_datagrams(5)
    time.sleep(1.5)  # A buddy translates only a session that it knows to be committed.
    kill_nodes(cluster, SHARDS)
    time.sleep(0.5)  # The routers' copies would not be billed.
    send_datagrams(200)
    for port in range(8000, 8030):
        client.sendto(b"x", (SERVER_ADDRESS, port))
    run_on_all(cluster.start_node, SHARDS)

    def count_packets():
        result = cluster.run("tenant", "usage", 1, "--json", check=False)
        return json.loads(result.stdout)["outbound_packets"] if result.returncode == 0 else 0

    wait_until(lambda: count_packets() >= 200, "the usage is complete", timeout_s=15)
    assert count_packets() <= 205
    assert cluster.run_json("tenant", "show", 1)["refused"]["overload"] == 30


def open_pinned_map(directory, name):
    path = ctypes.create_string_buffer(bytes(next(directory.glob(f"tables-*/{name}"))))
    attributes = struct.pack("QII", ctypes.addressof(path), 0, 0)
    return ctypes.CDLL(None).syscall(321, 7, attributes, len(attributes))  # BPF_OBJ_GET.


def damage_first_session(directory):
    """Flips a bit in the remote address of the first entry that is in use."""
    descriptor = open_pinned_map(directory, "sessions-0")
    with mmap.mmap(descriptor, 128 * SESSION_ENTRY_SIZE) as entries:
        offset = next(offset for offset in range(0, len(entries), SESSION_ENTRY_SIZE)
                      if entries[offset] != 0)
        entries[offset + 8] ^= 1
    os.close(descriptor)


def test_shards_with_damaged_and_outdated_tables_catch_up(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings={"failover.hold_down": "1s"})
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(traffic)
    kill_nodes(cluster, SHARDS)
    damage_first_session(get_table_directory(cluster, "shard-0"))
    descriptor = open_pinned_map(get_table_directory(cluster, "shard-0"), "slices")
    with mmap.mmap(descriptor, mmap.PAGESIZE) as old_leases:
        assert any(old_leases[:])
        run_on_all(cluster.start_node, SHARDS)
        cluster.wait_for_failback("shard-0")
        assert not any(old_leases[:]), "the previous program could still translate"
    os.close(descriptor)
    assert count_events(cluster, "shard-0", "has a wrong checksum") == 1
    traffic.audit_flows()

    kill_nodes(cluster, ["shard-1"])
    cluster.wait_until_healthy(without=["shard-1"])
    traffic.open_flows(60)
    cluster.start_node("shard-1")
    cluster.wait_for_failback("shard-1")
    assert count_events(cluster, "shard-1", "tables_restored") == 1  # Only the first time.
    traffic.audit_flows()
    assert_no_slice_was_reset(cluster)


def test_table_is_set_aside_after_two_crashes_until_no_slice_needs_it(start_cluster, start_traffic):
    # Without etcd, no other shard can replace shard-0.
    cluster = start_cluster(shards=3)
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(traffic)
    cluster.pause_node("etcd-0")
    for signal_number in (signal.SIGKILL, signal.SIGSEGV):
        os.kill(cluster.describe_node("shard-0")["pid"], signal_number)
        wait_for_exit(cluster, "shard-0")
        cluster.start_node("shard-0")
    os.kill(cluster.describe_node("shard-0")["pid"], signal.SIGABRT)
    wait_for_exit(cluster, "shard-0")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        start = executor.submit(cluster.start_node, "shard-0")
        wait_until(lambda: count_events(cluster, "shard-0", "tables_set_aside"), "it waits")
        assert list(get_table_directory(cluster, "shard-0").glob("tables-*/complete"))
        assert not start.done()
        cluster.resume_node("etcd-0")
        start.result()
    cluster.wait_until_healthy()
    assert count_events(cluster, "shard-0", "tables_restored") == 2
    traffic.audit_flows()
    assert_no_slice_was_reset(cluster)


def test_upgrade_to_another_protocol_version_resets_no_flow(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=3, routers=2, hosts=2)
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(traffic)
    version = cluster.get_node_status("shard-0")["protocol_version"] + 1
    (tmp_path / "version").write_bytes(bytes([version]))
    binary = shutil.copy(BINARY, tmp_path / "shardnat")
    run_command("objcopy", f"--update-section=.protocol_version={tmp_path / 'version'}", binary)
    upgraded = Cluster(cluster.state_directory, binary)

    # The procedure of docs/operations.md.
    nodes = (*SHARDS, "router-0", "router-1")
    kill_nodes(cluster, nodes)
    run_on_all(upgraded.start_node, nodes)
    for host in ("host-0", "host-1"):
        cluster.stop_node(host)
        upgraded.start_node(host)
    cluster.wait_until_healthy()
    assert all(cluster.get_node_status(node)["protocol_version"] == version for node in nodes)
    traffic.open_flows(60)
    traffic.audit_flows()
    assert_no_slice_was_reset(cluster)
