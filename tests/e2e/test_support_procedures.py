"""The procedures of docs/operations.md for policy and support, run as the page has them."""

import re
import shlex
import socket
import time

import pytest

from harness.api import Api
from harness.churn import assert_delivery
from harness.cluster import REPOSITORY, SERVER_ADDRESS
from harness.waiting import wait_until

SETTINGS = {"shard:flow_log.log_destinations": "true", "timeouts.tcp_closed": "1s",
            "failover.lease": "3s"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=3, settings=SETTINGS)


def run_procedure(cluster, heading, **replacements):
    """Runs the commands under `heading`, and returns their results. Replaces options' values."""
    page = (REPOSITORY / "docs/operations.md").read_text()
    section = page.partition(f"## {heading}\n")[2].partition("\n## ")[0]
    results = []
    for line in re.findall(r"^shardnat (.*)", section, re.MULTILINE):
        words = shlex.split(line, comments=True)
        for index in range(1, len(words)):
            if words[index - 1].startswith("--"):
                words[index] = str(replacements.get(words[index - 1][2:], words[index]))
        results.append(cluster.run_json(*words))
    return results


def listen_on_port(cluster, port):
    listener = cluster.create_socket("internet")
    listener.bind(("", port))
    listener.listen()
    return listener


def connect_pair(cluster, vm, listener, address=SERVER_ADDRESS):
    client = cluster.create_socket(vm)
    client.connect((address, listener.getsockname()[1]))
    server = listener.accept()[0]
    server.settimeout(10)
    assert_delivery(server, client)
    return client, server


def assert_refusal(cluster, vm, listener, address=SERVER_ADDRESS):
    with pytest.raises(OSError, match="No route to host"):
        connect_pair(cluster, vm, listener, address)


def wait_for_history(cluster, count, *options):
    def list_history():
        sessions = cluster.run_json("session", "history", *options)["sessions"]
        return sessions if len(sessions) >= count else None

    return wait_until(list_history, f"{count} sessions have ended")


def test_block_port_25(cluster):
    smtp, web = listen_on_port(cluster, 25), listen_on_port(cluster, 80)
    spam, download = connect_pair(cluster, "vm-1-0", smtp), connect_pair(cluster, "vm-1-0", web)
    other_mail = connect_pair(cluster, "vm-2-0", smtp)
    denial, exception, deletion, trace = run_procedure(cluster, "Block port 25")
    assert denial["pending_shards"] == [] and deletion == {"deleted_count": 1}
    assert (trace["result"], trace["reason"]) == ("refused", "policy_denied")
    assert trace["rule"] == denial["id"] and "deny tcp port 25" in trace["explanation"]
    with pytest.raises(ConnectionResetError):
        spam[0].sendall(b"x")
        spam[0].recv(1)
    for client, server in (download, other_mail, connect_pair(cluster, "vm-2-1", smtp)):
        assert_delivery(server, client)

    cluster.crash_node("shard-0")
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    for index in range(24):
        assert_refusal(cluster, "vm-1-0", smtp, f"203.0.113.{10 + index}")
    assert cluster.run_json("tenant", "show", 1)["refused"]["policy_denied"] >= 24
    cluster.run("policy", "add", "--tenant=2", "deny", "tcp", "--remote=203.0.113.64/26")
    assert_refusal(cluster, "vm-2-0", smtp, "203.0.113.64")
    connect_pair(cluster, "vm-2-0", smtp, "203.0.113.63")

    assert cluster.run_json("policy", "add", "--default", "deny", "tcp", "--port=25") == denial
    cluster.run("policy", "remove", denial["id"])
    connect_pair(cluster, "vm-1-0", smtp)
    assert [rule["id"] for rule in cluster.run_json("policy", "list")["rules"]] == [2, 3]
    for arguments, exit_code, cause in (
            ("add --tenant=2 deny tcp --port=25", 1, f"rule {exception['id']} says allow"),
            ("remove 9", 1, "no rule 9"), ("add deny tcp", 2, "--default or --tenant"),
            ("add --default deny tcp --port=0", 2, "--port"),
            ("add --default deny icmp --port=1", 1, "no port"),
            ("add --default deny tcp --remote=10.0.0.1/8", 2, "bits set")):
        result = cluster.run("policy", *arguments.split(), check=False)
        assert result.returncode == exit_code and cause in result.stderr, result.stderr


def test_explain_a_dead_connection(cluster):
    cluster.run("tenant", "set", 1, "--udp-timeout=2s")
    listener = listen_on_port(cluster, 80)
    closed, deleted, detached, live = (
        connect_pair(cluster, vm, listener, f"203.0.113.{10 + index}")
        for index, vm in enumerate(("vm-1-0", "vm-1-0", "vm-1-1", "vm-1-0")))
    idle = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    idle.connect((SERVER_ADDRESS, 9))
    idle.send(b"x")
    expected = {"%s:%d" % client.getsockname(): reason for client, reason in (
        (closed[0], "closed"), (deleted[0], "deleted"), (detached[0], "vm_detached"),
        (idle, "idle_timeout"))}
    start_time = time.time()
    for endpoint in closed:
        endpoint.close()
    cluster.run("session", "delete", "--tenant=1", "--vm=10.0.0.2", "--remote=203.0.113.11")
    cluster.run("vm", "detach", 1001)
    sessions = wait_for_history(cluster, 4, "--tenant=1")
    assert len(sessions) == 4
    assert {session["inside"]: session["end_reason"] for session in sessions} == expected
    assert_delivery(live[1], live[0])

    time.sleep(1)  # The buddy logs a deletion a little later.
    for shard in ("shard-0", "shard-1", "shard-2"):
        cluster.pause_node(shard)
        history, = run_procedure(cluster, "Explain a dead connection",
                                 **{"from": start_time, "to": time.time()})
        assert {session["inside"]: session["end_reason"] for session in history["sessions"]} == {
            inside: reason for inside, reason in expected.items() if reason != "vm_detached"}
        cluster.resume_node(shard)
        cluster.wait_until_healthy()
    for options in (["--tenant=2"], ["--tenant=1", "--to", start_time - 60],
                    ["--tenant=1", "--from", time.time() + 5]):
        assert cluster.run_json("session", "history", *options) == {"sessions": []}


def test_answer_an_abuse_report_and_bill_a_month(cluster):
    listener = listen_on_port(cluster, 22)
    ended = [connect_pair(cluster, vm, listener, address) for vm, address in (
        ("vm-2-1", SERVER_ADDRESS), ("vm-1-0", "203.0.113.11"), ("vm-1-0", "203.0.113.12"))]
    connect_pair(cluster, "vm-1-0", listener)
    public_address, report_time = ended[0][1].getpeername()[0], time.time()
    for client, server in ended:
        client.close()
        server.close()
    wait_for_history(cluster, 2, "--tenant=1")
    wait_for_history(cluster, 1, "--tenant=2")
    period = {"from": report_time, "to": report_time}
    history, live, _, deletion = run_procedure(cluster, "Answer an abuse report",
                                               public=public_address, **period)
    assert [session["vm"] for session in history["sessions"]] == [2001]
    assert [session["vm"] for session in live["sessions"]] == [1000]
    assert deletion == {"deleted_count": 1} and not cluster.run_json("session", "list")["sessions"]
    assert_refusal(cluster, "vm-1-1", listener)
    bill, = run_procedure(cluster, "Bill a month", **{"from": report_time - 86400,
                                                      "to": report_time + 86400})
    assert [vm["vm"] for vm in bill["vms"]] == [1000] and bill["outbound_bytes"] > 0

    api = Api(cluster)
    token = api.create_token("tenant-1", "--tenant=1", "--scope=sessions:read,policies:read")
    cluster.run("policy", "add", "--tenant=2", "deny", "udp")
    wait_for_history(cluster, 3, "--tenant=1")
    assert [session["tenant"] for session in api.list_items(
        "sessions/history", "limit=1", token, "sessions")] == [1, 1, 1]
    assert [rule["tenant"] for rule in api.list_items("policies", "", token, "rules")] == [1]
    for method, path in (("GET", "/v1/sessions/history?tenant=2"), ("GET", "/v1/policies?tenant=2"),
                         ("DELETE", "/v1/sessions?tenant=1"), ("DELETE", "/v1/policies/1")):
        assert api.send_request(method, path, token=token)[0] == 403, path


def test_history_says_when_it_is_incomplete(start_cluster):
    cluster = start_cluster(shards=3)
    connect_pair(cluster, "vm-1-0", listen_on_port(cluster, 80))
    cluster.run("session", "delete", "--tenant=1")
    assert wait_for_history(cluster, 1, "--tenant=1")[0]["remote"] is None
    result = cluster.run("session", "history", "--remote", SERVER_ADDRESS, check=False)
    assert result.returncode == 1 and "flow_log.log_destinations" in result.stderr
    for shard in ("shard-0", "shard-1"):
        cluster.crash_node(shard)
    for command in ("history", "delete"):
        result = cluster.run("session", command, "--tenant=1", check=False)
        assert result.returncode == 1 and "shard-" in result.stderr
