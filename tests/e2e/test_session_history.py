"""`session history` lists each session once, with its real end, or says that it may not."""

import datetime
import shutil
import socket
import time

from harness.api import Api
from harness.churn import assert_delivery
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def list_history(cluster, *options):
    return cluster.run_json("session", "history", "--tenant=1", *options)["sessions"]


def wait_for_history(cluster, count):
    wait_until(lambda: len(list_history(cluster)) >= count, f"the history has {count} sessions")
    return list_history(cluster)


def open_udp_flows(cluster, count):
    """Returns the public endpoints, which are spread over the slices."""
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 0))
    endpoints = []
    for index in range(count):
        client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
        client.sendto(b"data", (f"203.0.113.{10 + index}", server.getsockname()[1]))
        endpoints.append("{}:{}".format(*server.recvfrom(16)[1]))
    return endpoints


def test_history_has_each_quick_reconnection_of_one_tuple(start_cluster):
    cluster = start_cluster(hosts=1, tenants=1)
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 0))
    listener.listen()
    for _ in range(4):
        client = cluster.create_socket("vm-1-0")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client.bind(("", 40000))
        client.connect(listener.getsockname())
        server = listener.accept()[0]
        assert_delivery(server, client)
        server.close()
        assert client.recv(1) == b""
        client.close()
        time.sleep(0.5)
    cluster.run("session", "delete", "--tenant=1")
    assert [row["end_reason"] for row in wait_for_history(cluster, 4)][:3] == ["closed"] * 3
    assert len(list_history(cluster)) == 4


def test_session_that_keeps_its_port_after_a_crash_has_ended(start_cluster):
    cluster = start_cluster(hosts=1, tenants=1)
    endpoints = open_udp_flows(cluster, 24)
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    earliest_time = time.time()
    assert cluster.run_json("session", "delete", "--tenant=1")["unconfirmed_count"] > 0
    latest_time = time.time()

    assert cluster.run_json("session", "list")["sessions"] == []
    history = wait_for_history(cluster, len(endpoints))
    assert sorted(row["public"] for row in history) == sorted(endpoints)
    for row in history:
        assert row["end_reason"] == "deleted"
        assert earliest_time - 0.02 <= parse_time(row["end_time"]) <= latest_time + 0.02
    kept_time = time.time()
    kept_rows = [row for row in history
                 if cluster.run_json("session", "whois", row["public"])["result"] == "bound"]

    def run_whois(*options):
        return cluster.run_json("session", "whois", kept_rows[0]["public"], *options)

    cluster.start_node("shard-0")
    wait_until(lambda: not any(row["session_count"] for row in cluster.get_status()["slices"]),
               "the returned leases have released the ports", timeout_s=60)
    assert run_whois("--at", kept_time)["tenant"] == 1
    assert run_whois("--at", earliest_time - 0.1)["end_time"] == kept_rows[0]["end_time"]
    assert run_whois("--at", time.time() + 0.1)["result"] == "unbound"
    assert list_history(cluster) == history


def test_history_says_that_the_logs_of_a_replaced_disk_and_a_retired_shard_are_missing(
        start_cluster):
    cluster = start_cluster(hosts=1, tenants=1, map_delay="1h")
    open_udp_flows(cluster, 24)
    cluster.run("session", "delete", "--tenant=1")
    history = wait_for_history(cluster, 24)

    cluster.stop_node("shard-0")
    shutil.rmtree(cluster.state_directory / "nodes/shard-0/flow-log")
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    assert list_history(cluster) == history
    cluster.run("shard", "remove", "shard-1", "--force")
    assert list_history(cluster) == history  # A removed shard answers while it runs.

    cluster.stop_node("shard-1")
    result = cluster.run("session", "history", "--tenant=1", check=False)
    assert result.returncode == 1 and "the history is incomplete before" in result.stderr
    assert "shard-0 has lost records" in result.stderr and "shard-1 was removed" in result.stderr
    assert Api(cluster).send_request("GET", "/v1/sessions/history?tenant=1")[0] == 409
    assert list_history(cluster, "--from", time.time()) == []


def test_restart_of_spares_loses_no_records(start_cluster):
    cluster = start_cluster(hosts=1, tenants=1, map_delay="1h")
    open_udp_flows(cluster, 8)
    cluster.run("session", "delete", "--tenant=1")
    history = wait_for_history(cluster, 8)
    for _ in range(2):
        shard = cluster.run("cluster", "add-shard", "--spare").stdout.strip()
        directory = cluster.state_directory / "nodes" / shard / "flow-log"
        wait_until((directory / "unused").exists, f"{shard} has registered")
        cluster.stop_node(shard)
        # A spare of release 0.7.0 leaves no file.
        shutil.rmtree(directory)
        cluster.start_node(shard)
        cluster.run("shard", "add", shard)
    assert list_history(cluster) == history
