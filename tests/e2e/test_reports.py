"""`status`, `trace` and `tenant list` state only what is known, and name only safe remedies."""

import re
import socket

from harness.admin import read_admin_token, send_admin_request
from harness.cluster import SERVER_ADDRESS
from harness.long_outage import find_lease_problem
from harness.taps import add_tap_guest, attach_guest
from harness.waiting import wait_until


def get_problems(cluster):
    return {row["kind"]: row for row in cluster.get_status()["problems"]}


def send_datagrams(sender, count):
    for index in range(count):
        sender.sendto(b"x", (f"203.0.113.{100 + index}", 7000))


def test_silent_agent_is_no_evidence_of_dropped_packets(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    cluster.stop_node("host-0")
    cluster.run_in("vm-1-0", "ping", "-c1", "-w5", SERVER_ADDRESS)
    trace = cluster.run_json("trace", "--tenant=1", "tcp", "10.0.0.2:9", f"{SERVER_ADDRESS}:80")
    assert (trace["result"], trace["reason"]) == ("unknown", None)
    assert "at the shard the result is admitted" in trace["explanation"]
    assert "unless only the agent" in get_problems(cluster)["host_down"]["message"]


def test_trace_knows_the_local_prefixes_of_a_vm(start_cluster, cleanup):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1)
    add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7, "--local-prefix=10.0.0.0/24", "--local-prefix=203.0.113.8/32")
    destinations = ("10.0.0.1", "203.0.113.8", "10.0.1.1", "203.0.113.9")
    assert [cluster.run_json("trace", "--tenant=7", "icmp", "10.0.0.7", address)["result"]
            for address in destinations] == ["local", "local", "dropped", "admitted"]


def test_refusals_of_a_tenant_outlast_the_replicas_that_counted_them(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    cluster.run("policy", "add", "--tenant=1", "deny", "udp")
    send_datagrams(cluster.create_socket("vm-1-0", socket.SOCK_DGRAM), 64)

    def count_refusals():
        return sum(row["refused"]["policy_denied"]
                   for row in cluster.run_json("tenant", "list")["tenants"])

    wait_until(lambda: count_refusals() == 64, "every datagram is refused")
    assert cluster.get_node_status("shard-0")["refused"]["policy_denied"] > 0
    cluster.run("shard", "evacuate", "shard-0", "--wait")
    assert count_refusals() == 64


def test_drain_names_the_lease_that_withholds_displaced_ports(start_cluster):
    cluster = start_cluster(shards=4, hosts=1, tenants=1)
    sender = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    send_datagrams(sender, 128)

    def count_sessions(native_shard=None):
        return sum(row["session_count"] or 0 for row in cluster.get_status()["slices"]
                   if native_shard in (None, row["native_shard"]))

    wait_until(lambda: count_sessions() == 128, "every flow has a session")
    row = max(cluster.get_status()["slices"], key=lambda row: row["session_count"])
    cluster.crash_node(row["buddy"])
    cluster.wait_until_healthy(without=[row["buddy"]])
    cluster.run("shard", "drain", row["owner"])
    cluster.run("session", "delete", "--tenant=1", check=False)

    def displace_sessions():
        send_datagrams(sender, 128)
        return count_sessions(row["owner"]) == 0

    wait_until(displace_sessions, "the flows have left the draining shard")
    drain = cluster.run("shard", "drain", row["owner"], "--wait", "--timeout=1s", check=False)
    assert f"lease: {row['buddy']} may still translate" in drain.stderr
    assert row["prefix"] in get_problems(cluster)["lease_not_returned"]["slices"]


def test_replacement_of_a_lost_machine_reports_no_lost_sessions(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    prefix = cluster.get_node_status("shard-1")["prefix"]
    cluster.run("cluster", "add-shard", "--spare")
    cluster.stop_node("shard-3")
    cluster.crash_node("shard-1")
    cluster.wait_until_healthy(without=["shard-1"])
    cluster.run("shard", "drain", "shard-1", "--wait")
    problems = get_problems(cluster)
    has_stopped = "shard_down" not in problems and "drained_shard_stopped" in problems
    cluster.run("shard", "remove", "shard-1")
    cluster.run("cluster", "start", "shard-3", f"--set=prefix={prefix}")
    addition = cluster.run("shard", "add", "shard-3", "--wait", "--timeout=1s", check=False)
    wait_until(lambda: sum(bool(row["closed_seconds"])
                           for row in cluster.get_status()["slices"]) == 4, "the slices are closed")

    assert "shard-1 may still translate" in find_lease_problem(cluster)
    assert "slice_closed" not in get_problems(cluster)
    metrics = send_admin_request(cluster, "shard-3", "/metrics", read_admin_token(cluster))[1]
    assert set(re.findall(r"(?m)^shardnat_slice_closed_seconds\{.*\} (.*)", metrics)) == {"0"}
    assert has_stopped, problems
    assert addition.returncode == 1  # The ports' quarantine outlasts its timeout.
