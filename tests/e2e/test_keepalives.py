"""The endpoints of a live connection, and their firewalls, see nothing of the gateway's probes."""

import contextlib
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness.admin_proxy import delay_first_response
from harness.cluster import ISOLATED_OWNER_SETTINGS, SERVER_ADDRESS
from harness.known_issues import check_promise, known_issue
from harness.waiting import wait_until

VM = "vm-1-0"
SERVER_PORT = 7000
SHORT_TIMERS = {"failover.lease": "3s", "timeouts.tcp_closed": "1s"}
TAKEOVER_SETTINGS = {**SHORT_TIMERS, **ISOLATED_OWNER_SETTINGS}
TCPI_SEGS_IN_OFFSET = 140


def connect_pair(cluster, client_port=0):
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, SERVER_PORT))
    listener.listen()
    client = cluster.create_socket(VM)
    client.bind(("", client_port))
    client.connect((SERVER_ADDRESS, SERVER_PORT))
    server = listener.accept()[0]
    listener.close()
    server.settimeout(10)
    return client, server


def abort_connection(connection):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def list_sessions(cluster):
    return cluster.run_json("session", "list")["sessions"]


def assert_delivery(sender, receiver):
    sender.sendall(b"x")
    assert receiver.recv(1) == b"x"


def count_received_segments(connection):
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCPI_SEGS_IN_OFFSET + 4)
    return struct.unpack_from("I", info, TCPI_SEGS_IN_OFFSET)[0]


def get_owner(cluster):
    [entry] = [entry for entry in cluster.get_status()["slices"] if entry["session_count"]]
    return entry["owner"]


def crash_owner(cluster):
    owner = get_owner(cluster)
    cluster.crash_node(owner)
    cluster.wait_until_healthy(without=[owner])


def wait_for_keepalive(cluster):
    def count_keepalives():
        shards = cluster.get_status()["shards"]
        return sum((shard.get("counters") or {}).get("keepalive_sent", 0) for shard in shards)

    wait_until(count_keepalives, "the owner sends a keepalive", 20)
    time.sleep(2)  # Exceeds timeouts.tcp_closed.


def test_idle_connection_gets_no_segment_after_a_takeover(start_cluster):
    """An extra segment restarts keepalive timers, changes windows and misleads conntrack."""
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    time.sleep(2)  # No router replays the handshake any more.
    segment_counts = [count_received_segments(side) for side in (client, server)]
    crash_owner(cluster)
    wait_for_keepalive(cluster)
    assert [count_received_segments(side) for side in (client, server)] == segment_counts
    assert_delivery(client, server)
    assert_delivery(server, client)


def test_unread_response_survives_the_end_of_the_servers_socket(start_cluster):
    cluster = start_cluster(shards=2, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)  # FIN-WAIT-2 lasts 1 s.
    server.sendall(b"response")
    server.close()
    wait_for_keepalive(cluster)
    assert client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0
    assert client.recv(100) == b"response"


def test_firewall_that_resets_unexpected_segments_ends_no_session(start_cluster):
    """A masquerading VM acts thus on a segment whose numbers are gigabytes old."""
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    time.sleep(2)  # No router replays the handshake any more.
    cluster.run_in(VM, "nft", "add table ip test;",
                   "add chain ip test input { type filter hook input priority 0; };",
                   f"add rule ip test input tcp sport {SERVER_PORT} reject with tcp reset")
    crash_owner(cluster)
    wait_for_keepalive(cluster)
    cluster.run_in(VM, "nft", "delete table ip test")
    assert_delivery(client, server)
    assert_delivery(server, client)


def close_during_takeover(cluster):
    """Returns the owner, which has crashed."""
    client, server = connect_pair(cluster)
    owner = get_owner(cluster)
    others = [shard["id"] for shard in cluster.get_status()["shards"] if shard["id"] != owner]
    cluster.partition_nodes([owner], others)
    for sender, receiver in ((client, server), (server, client)):
        sender.shutdown(socket.SHUT_WR)
        assert receiver.recv(1) == b""
    time.sleep(0.5)
    cluster.crash_node(owner)
    return owner


def close_during_takeover_and_restart_agent(cluster, fault):
    owner = close_during_takeover(cluster)
    cluster.run("cluster", fault, "host-0")
    cluster.start_node("host-0")
    cluster.wait_until_healthy(without=[owner])


def get_runtime_directory(cluster):
    return Path(f"/run/{cluster.description['namespace_prefix']}runtime")


def test_restarted_agent_reports_a_close_that_a_takeover_missed(start_cluster):
    """The runtime directory is too small for the table, so only the agent's child keeps it."""
    cluster = start_cluster(shards=3, hosts=1, settings=TAKEOVER_SETTINGS)
    cluster.crash_node("host-0")
    (get_runtime_directory(cluster) / "host-0-flows").unlink()
    subprocess.run(["mount", "-o", "remount,size=8m", get_runtime_directory(cluster)], check=True)
    cluster.start_node("host-0")
    cluster.wait_until_healthy()
    close_during_takeover_and_restart_agent(cluster, "kill")
    wait_for_keepalive(cluster)
    assert not list_sessions(cluster)


def test_agent_without_its_predecessors_child_reports_a_close(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, settings=TAKEOVER_SETTINGS)
    close_during_takeover_and_restart_agent(cluster, "crash")
    wait_for_keepalive(cluster)
    assert not list_sessions(cluster)


def move_vm(cluster):
    cluster.run("vm", "move", 1000, "--host", "host-1")


def attach_vm_again(cluster, host="host-0"):
    cluster.run("vm", "attach", 1000, "--tenant=1", "--address=10.0.0.2", "--host", host,
                "--device=eth0",
                f"--network-namespace=/run/netns/{cluster.description['namespace_prefix']}{VM}")


def roll_back_move(cluster):
    with delay_first_response(cluster, "host-1", "/v1/vms/attach", lambda: time.sleep(5.5)):
        result = cluster.run("vm", "move", 1000, "--host=host-1", "--device=tun7", check=False)
    assert result.returncode == 1 and "the VM stays on host-0" in result.stderr


@pytest.mark.parametrize("replace_attachment", [move_vm, attach_vm_again, roll_back_move])
def test_next_host_reports_a_reset_that_the_shard_could_not_verify(start_cluster,
                                                                   replace_attachment):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "4s"})
    client, server = connect_pair(cluster)
    assert_delivery(server, client)
    # Without the VM's ACK of the data, the shard does not know the RST's sequence number.
    cluster.run_in(VM, "nft", "add table ip test;",
                   "add chain ip test output { type filter hook output priority 0; policy drop; }")
    assert_delivery(server, client)
    abort_connection(server)
    replace_attachment(cluster)
    wait_until(lambda: not list_sessions(cluster), "the session ends", 30)


@known_issue("only the dead host has seen the close, and only a segment could ask the VM")
def test_host_that_replaces_a_dead_one_reports_a_close(start_cluster):
    cluster = start_cluster(shards=3, settings=TAKEOVER_SETTINGS)
    close_during_takeover(cluster)
    cluster.crash_node("host-0")
    attach_vm_again(cluster, "host-1")
    wait_for_keepalive(cluster)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not list_sessions(cluster), "the session ends", 15)
    check_promise(not list_sessions(cluster), "the closed connection has a session")


def test_tuple_that_was_reused_under_another_agent_keeps_its_session(start_cluster):
    """The second of three agents does not use the first one's table, like one of release 0.5.0."""
    def restart_agent(old_name, new_name):
        cluster.crash_node("host-0")
        directory = get_runtime_directory(cluster)
        (directory / old_name).replace(directory / new_name)
        cluster.start_node("host-0")

    cluster = start_cluster(shards=3, hosts=1, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    client_port = client.getsockname()[1]
    abort_connection(client)
    wait_until(lambda: not list_sessions(cluster), "the first session ends")
    server.close()
    restart_agent("host-0-flows", "outdated")
    client, server = connect_pair(cluster, client_port)
    restart_agent("outdated", "host-0-flows")
    time.sleep(2)  # No router replays the handshake any more.
    crash_owner(cluster)
    wait_for_keepalive(cluster)
    assert [session["state"] for session in list_sessions(cluster)] == ["established"]
    assert_delivery(server, client)
