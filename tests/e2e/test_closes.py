"""A session ends soon after its connection, and never before, as kernel sockets see it."""

import socket
import struct
import time

import pytest

from harness.admin_proxy import delay_first_response
from harness.churn import Churn, abort_connection, add_namespace, assert_delivery
from harness.cluster import ISOLATED_OWNER_SETTINGS, SERVER_ADDRESS, run_command
from harness.waiting import wait_until

VM = "vm-1-0"
SERVER_PORT = 7000
SHORT_TIMERS = {"failover.lease": "3s", "timeouts.tcp_closed": "1s"}
TAKEOVER_SETTINGS = {**SHORT_TIMERS, **ISOLATED_OWNER_SETTINGS}
TCPI_SEGS_IN_OFFSET = 140
REMOTE_ADDRESS = "198.51.100.2"


def connect_pair(cluster, client_port=0, server_port=SERVER_PORT):
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, server_port))
    listener.listen()
    client = cluster.create_socket(VM)
    client.bind(("", client_port))
    client.connect((SERVER_ADDRESS, server_port))
    server = listener.accept()[0]
    listener.close()
    server.settimeout(10)
    return client, server


def list_sessions(cluster):
    return cluster.run_json("session", "list")["sessions"]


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


def wait_beyond_timers():
    time.sleep(6)  # Exceeds the sum of SHORT_TIMERS.


def wait_for_no_session(cluster):
    wait_until(lambda: not list_sessions(cluster), "the session ends", 30)


def test_idle_connection_gets_no_segment_after_a_takeover(start_cluster):
    """An extra segment restarts keepalive timers, changes windows and misleads conntrack."""
    cluster = start_cluster(shards=3, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    time.sleep(2)  # No router replays the handshake any more.
    segment_counts = [count_received_segments(side) for side in (client, server)]
    crash_owner(cluster)
    wait_beyond_timers()
    assert [count_received_segments(side) for side in (client, server)] == segment_counts
    assert_delivery(client, server)
    assert_delivery(server, client)


def test_unread_response_survives_the_end_of_the_servers_socket(start_cluster):
    cluster = start_cluster(shards=2, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)  # FIN-WAIT-2 lasts 1 s.
    server.sendall(b"response")
    server.close()
    wait_beyond_timers()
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
    wait_beyond_timers()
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


def test_restarted_agent_reports_a_close_that_a_takeover_missed(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, settings=TAKEOVER_SETTINGS)
    owner = close_during_takeover(cluster)
    cluster.run("cluster", "kill", "host-0")
    cluster.start_node("host-0")
    cluster.wait_until_healthy(without=[owner])
    wait_for_no_session(cluster)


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
def test_next_host_reports_a_reset_that_the_previous_one_has_seen(start_cluster,
                                                                  replace_attachment):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "4s"})
    client, server = connect_pair(cluster)
    assert_delivery(server, client)
    # No ACK of the VM tells the next host the RST's sequence number.
    cluster.run_in(VM, "nft", "add table ip test;",
                   "add chain ip test output { type filter hook output priority 0; policy drop; }")
    assert_delivery(server, client)
    abort_connection(server)
    replace_attachment(cluster)
    wait_for_no_session(cluster)


def test_attach_after_the_death_of_a_host_ends_sessions_only_with_a_detach(start_cluster):
    """Only the operator knows whether the VM has restarted."""
    cluster = start_cluster(shards=2, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    cluster.crash_node("host-0")
    attach_vm_again(cluster, "host-1")
    wait_beyond_timers()
    assert_delivery(server, client)
    cluster.crash_node("host-1")
    cluster.run("vm", "detach", 1000, "--force")
    wait_for_no_session(cluster)


def test_close_that_only_a_dead_host_has_seen_is_freed_by_a_detach(start_cluster):
    cluster = start_cluster(shards=3, settings=TAKEOVER_SETTINGS)
    close_during_takeover(cluster)
    cluster.crash_node("host-0")
    wait_beyond_timers()
    assert len(list_sessions(cluster)) == 1
    cluster.run("vm", "detach", 1000, "--force")
    wait_for_no_session(cluster)
    attach_vm_again(cluster, "host-1")
    wait_until(lambda: cluster.run_json("tenant", "show", 1)["session_count"] == 0,
               "the tenant's count is 0")
    assert_delivery(*connect_pair(cluster))


def test_half_closed_timeout_of_a_tenant_ends_only_half_closed_connections(start_cluster):
    cluster = start_cluster(shards=2)
    half_closed_client, _ = connect_pair(cluster)
    half_closed_client.shutdown(socket.SHUT_WR)
    client, server = connect_pair(cluster, server_port=SERVER_PORT + 1)
    cluster.run("tenant", "set", 1, "--tcp-half-closed-timeout", "1s")
    wait_until(lambda: len(list_sessions(cluster)) == 1, "the half-closed session ends", 15)
    assert_delivery(server, client)


def test_tuple_that_was_reused_under_another_agent_keeps_its_session(start_cluster):
    """The second of three agents does not use the first one's table."""
    def restart_agent(fault):
        cluster.run("cluster", fault, "host-0")
        cluster.start_node("host-0")

    cluster = start_cluster(shards=3, hosts=1, settings=SHORT_TIMERS)
    client, server = connect_pair(cluster)
    client_port = client.getsockname()[1]
    abort_connection(client)
    wait_until(lambda: not list_sessions(cluster), "the first session ends")
    server.close()
    restart_agent("crash")
    client, server = connect_pair(cluster, client_port)
    restart_agent("kill")
    time.sleep(2)  # No router replays the handshake any more.
    crash_owner(cluster)
    wait_beyond_timers()
    assert len(list_sessions(cluster)) == 1
    assert_delivery(server, client)


def add_masqueraded_container(cluster, cleanup):
    add_namespace(cluster, cleanup, "container", VM, "172.17.0.1", "172.17.0.2")
    cluster.run_in(VM, "nft", """add table ip test;
        add chain ip test output { type nat hook postrouting priority srcnat; };
        add rule ip test output oifname eth0 masquerade""")


def start_churn(cluster, cleanup, loss_percent=0, masquerades=False, uses_cookies=False,
                uses_fast_open=False, thread_count=32):
    """The client has few ports, so it reuses each tuple many times."""
    add_namespace(cluster, cleanup, "server", "internet", "198.51.100.1", REMOTE_ADDRESS)
    cluster.run_in("internet", "nft", f"""add table ip test;
        add chain ip test forward {{ type filter hook forward priority 0; }};
        add rule ip test forward numgen random mod 100 < {loss_percent} drop""")
    client = "container" if masquerades else VM
    if masquerades:
        add_masqueraded_container(cluster, cleanup)
    for namespace, settings in {
            client: ["ip_local_port_range=40000 40199", "tcp_tw_reuse=1", "tcp_fastopen=1"],
            "server": [f"tcp_syncookies={2 if uses_cookies else 0}", "tcp_fastopen=2"]}.items():
        with cluster.enter_namespace(namespace):
            run_command("sysctl", *(f"net.ipv4.{setting}" for setting in settings))
    churn = Churn(cluster, client, "server", REMOTE_ADDRESS, uses_fast_open)
    cleanup.callback(churn.close)
    churn.start(thread_count)
    return churn


def check_churn(churn, unseen_aborts=frozenset()):
    """A session of `unseen_aborts` may stay for as long as its server's socket."""
    assert churn.stop() > 500
    wait_until(lambda: churn.list_dead_sessions() <= (
        unseen_aborts and unseen_aborts & churn.list_half_open_sessions()),
        "every session has a socket", 40, 1)
    time.sleep(3)  # Exceeds timeouts.tcp_closed.
    assert churn.audit_live_connections() > 100


@pytest.mark.parametrize("options", [{"uses_fast_open": True}, {"masquerades": True}], ids=str)
def test_sessions_equal_the_sockets_after_churn_with_loss(start_cluster, cleanup, options):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "2s"})
    churn = start_churn(cluster, cleanup, loss_percent=1, **options)
    time.sleep(4)
    check_churn(churn)


def test_sessions_equal_the_sockets_after_churn_with_faults(start_cluster, cleanup):
    cluster = start_cluster(shards=3, settings={**SHORT_TIMERS, "timeouts.tcp_closed": "2s"})
    churn = start_churn(cluster, cleanup)
    for run_fault in (lambda: cluster.run("cluster", "kill", "host-0"),
                      lambda: cluster.start_node("host-0"), lambda: move_vm(cluster)):
        time.sleep(1)
        run_fault()
    # The move replaces the VM's device. A RST of that moment reaches no host, and is not repeated.
    unseen_aborts = churn.list_half_open_sessions()
    time.sleep(1)
    crash_owner(cluster)
    time.sleep(1)
    check_churn(churn, unseen_aborts)
