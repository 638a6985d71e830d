"""`session whois` may answer `unknown` after a fault, but never wrongly."""

import contextlib
import datetime
import fcntl
import json
import re
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.traffic import select_flows
from harness.waiting import wait_until

QUARANTINE_S = 4
SHORT_LEASE_SETTINGS = {"failover.lease": "2s", "timeouts.port_quarantine": f"{QUARANTINE_S}s",
                        "timeouts.port_quarantine_same_remote": f"{QUARANTINE_S}s",
                        "timeouts.outage_extension": "0s"}


def run_whois(cluster, public, *options):
    answer = cluster.run_json("session", "whois", "{}:{}".format(*public), *options, check=False)
    return answer["result"], answer["tenant"]


def complete_flow_log(cluster, shard):
    """Restarts `shard`, and returns the index files that it has closed."""
    cluster.stop_node(shard)
    paths = list(cluster.state_directory.glob(f"nodes/{shard}/flow-log/**/*.index"))
    assert paths
    cluster.start_node(shard)
    cluster.wait_for_failback(shard)
    return paths


@contextlib.contextmanager
def block_reads(paths):
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in paths]
        for file in files:
            # A write lease blocks other processes' open(). Its signal, SIGURG, is ignored.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield files


def wait_until_sessions_end(cluster):
    def is_empty():
        status = cluster.get_status()
        return status["healthy"] and not any(row["session_count"] for row in status["slices"])

    wait_until(is_empty, "all sessions have ended")


def open_udp_flows(cluster, vm, count, duration_s):
    """Sends one datagram on each of `count` flows. Returns the public endpoints."""
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 0))
    server.setblocking(False)
    clients = [cluster.create_socket(vm, socket.SOCK_DGRAM) for _ in range(count // 200)]
    endpoints = set()
    for index in range(count):
        destination = (f"203.0.113.{10 + index % 200}", server.getsockname()[1])
        clients[index // 200].sendto(b"x", destination)
        time.sleep(duration_s / count)
        try:
            while True:
                endpoints.add(server.recvfrom(16)[1])
        except BlockingIOError:
            pass
    return endpoints


def test_resumed_buddy_does_not_attribute_reused_ports_to_their_previous_tenant(start_cluster):
    # With these heartbeats, the owner sends deletions to the paused buddy for some 100 ms.
    cluster = start_cluster(shards=3, addresses_per_shard=1, settings={
        **SHORT_LEASE_SETTINGS, "ports.first": 20000, "ports.last": 20199,
        "failover.shard_heartbeat_interval": "100ms", "failover.ack_timeout": "500ms"})
    cluster.run("tenant", "set", 1, "--udp-timeout=2s")
    old_endpoints = open_udp_flows(cluster, "vm-1-0", 400, duration_s=2.5)
    address = next(row["prefix"].split("/")[0] for row in cluster.get_status()["slices"]
                   if row["buddy"] == "shard-0")
    cluster.pause_node("shard-0")
    wait_until_sessions_end(cluster)
    time.sleep(QUARANTINE_S + 1)
    new_endpoints = open_udp_flows(cluster, "vm-2-0", 400, duration_s=1)
    query_time = time.time()
    cluster.resume_node("shard-0")
    cluster.wait_for_failback("shard-0")

    reused = [public for public in old_endpoints & new_endpoints if public[0] == address]
    assert {run_whois(cluster, public, "--at", query_time) for public in reused} == {("bound", 2)}


def test_deposed_owner_does_not_deny_the_sessions_of_its_successor(start_cluster, start_traffic):
    cluster = start_cluster(shards=3)
    cluster.partition_nodes(["shard-0"], ["shard-1", "shard-2", "router-0", "router-1", "etcd-0"])
    status = cluster.wait_until_healthy(without=["shard-0"])
    flows = start_traffic(cluster).open_flows(60)
    query_time = time.time()
    public = select_flows(status, flows, native_shard="shard-0")[0].public_endpoint
    assert run_whois(cluster, public, "--at", query_time)[0] == "bound"

    for node in ("etcd-0", "shard-1", "shard-2"):
        cluster.crash_node(node)
    results = [run_whois(cluster, public, *options)[0] for options in ([], ["--at", query_time])]
    assert results == ["unknown", "unknown"]


@pytest.mark.parametrize("lists_all_shards", [True, False])
def test_live_sessions_without_etcd(start_cluster, start_traffic, lists_all_shards):
    cluster = start_cluster(shards=5)
    flows = start_traffic(cluster).open_flows(100)
    status = cluster.get_status()
    if not lists_all_shards:
        path = cluster.state_directory / "operator.toml"
        path.write_text(re.sub(r'\[\[nodes\]\]\nadmin = .*\nid = "shard-[1-4]"\n', "",
                               path.read_text()))
    cluster.crash_node("etcd-0")

    results = {run_whois(cluster, select_flows(status, flows, owner=shard)[0].public_endpoint)[0]
               for shard in ("shard-1", "shard-2", "shard-3")}
    assert results == {"bound" if lists_all_shards else "unknown"}
    listing = cluster.run("session", "list", "--json", check=lists_all_shards)
    if lists_all_shards:
        assert len(json.loads(listing.stdout)["sessions"]) == len(flows)
    else:
        assert listing.returncode == 1 and "no reachable shard holds" in listing.stderr


def test_queries_that_wait_for_the_disk_leave_the_status_available(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1)
    start_traffic(cluster).open_flows(20)
    public = cluster.run_json("session", "list")["sessions"][0]["public"].split(":")
    query_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    paths = complete_flow_log(cluster, "shard-0")

    with block_reads(paths) as files, ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda _: run_whois(cluster, public, "--at", query_time), range(4)))
        assert any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files)
        assert "shard_down" not in {row["kind"] for row in cluster.get_status()["problems"]}


def test_query_waits_for_a_reader_of_the_flow_log(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1)
    start_traffic(cluster).open_flows(20)
    public = cluster.run_json("session", "list")["sessions"][0]["public"].split(":")
    query_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    paths = [path for index in range(3) for path in complete_flow_log(cluster, f"shard-{index}")]

    with ThreadPoolExecutor(4) as executor:
        with block_reads(paths):
            answers = executor.map(lambda _: run_whois(cluster, public, "--at", query_time),
                                   range(4))
            time.sleep(2.5)
        assert [result for result, _ in answers] == ["bound"] * 4
