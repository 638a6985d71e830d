"""Expected failures for known issues that README.md lists."""

import contextlib
import json
import re
import select
import socket
import time

import pytest

from harness.admin import read_admin_token
from harness.border_router import BORDER, BorderRouter
from harness.cluster import SERVER_ADDRESS
from harness.known_issues import check_promise, known_issue
from harness.taps import add_tap_guest, attach_guest, wait_for_egress
from harness.tenants import show_tenant
from harness.tokens import use_tcp_addresses
from harness.waiting import wait_until
from test_whois_faults import run_whois

ETH_P_ALL = 3


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


def becomes_true(condition, timeout_s):
    with contextlib.suppress(TimeoutError):
        return bool(wait_until(condition, "the condition holds", timeout_s))
    return False


def open_udp_flow(cluster, vm):
    """Returns the sockets of the VM and of the server, which is connected to the flow."""
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket(vm, socket.SOCK_DGRAM)

    def send_datagram():
        client.sendto(b"x", server.getsockname())
        return select.select([server], [], [], 0.5)[0]

    wait_until(send_datagram, f"a datagram of {vm} reaches the server")
    server.connect(server.recvfrom(1)[1])
    return client, server


@known_issue("shards count a reply before its host has delivered it")
def test_replies_that_a_host_drops_are_not_billed(cluster, cleanup):
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    _, server = open_udp_flow(cluster, guest)
    cluster.run_in("host-0", "ip", "link", "delete", "tap7")
    cluster.run("reload", "host-0")

    def is_reply_billed():
        server.sendto(b"y", server.getpeername())
        result = cluster.run("tenant", "usage", 7, "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["inbound_packets"] > 0

    check_promise(not becomes_true(is_reply_billed, 20), "a VM without a device has inbound usage")


@known_issue("an attach within a second cancels the end of the VM's UDP sessions")
def test_udp_sessions_end_at_a_detach_before_a_quick_attach(cluster, cleanup):
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    # On a busy machine, an attach can follow its detach by more than a second.
    for _ in range(10):
        wait_for_egress(cluster, guest)
        cluster.run("vm", "detach", 7)
        attach_guest(cluster, 7)
        check_promise(becomes_true(lambda: show_tenant(cluster, 7)["session_count"] == 0, 5),
                      "a session has outlasted the detach")


@known_issue("no shard copies the flow log of a retired one")
def test_whois_answers_after_the_retirement_of_both_replicas(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1, addresses_per_shard=1,
                            settings={"timeouts.port_quarantine": "4s",
                                      "timeouts.port_quarantine_same_remote": "4s"})
    public_endpoint = open_udp_flow(cluster, "vm-1-0")[1].getpeername()
    query_time = time.time()
    cluster.run("session", "delete", "--tenant=1")

    def is_attributed():
        return run_whois(cluster, public_endpoint, "--at", query_time) == ("bound", 1)

    wait_until(is_attributed, "the flow log has the session")
    for _ in range(2):
        cluster.add_shard()
    for shard in ("shard-0", "shard-1"):
        cluster.run("shard", "drain", shard, "--wait")
        cluster.run("shard", "remove", shard, "--wait")
    wait_until(is_attributed, "the removed shards answer while they run")
    for shard in ("shard-0", "shard-1"):
        cluster.stop_node(shard)
    check_promise(becomes_true(is_attributed, 3), "`whois` no longer finds the session")


@known_issue("a shard does not learn whether its neighbor has accepted its routes")
def test_cluster_is_unhealthy_while_the_neighbor_filters_its_routes(start_cluster):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1, addresses_per_shard=1)
    border = BorderRouter(cluster)
    assert border.list_next_hops()
    path = cluster.state_directory / "nodes" / BORDER / "bird.conf"
    text, count = re.subn(r"import where net ~ .*;", "import none;", path.read_text())
    assert count == 2
    path.write_text(text)
    border.run_birdc(BORDER, "configure")
    wait_until(lambda: not border.list_next_hops(), "the border router has no route to a shard")
    time.sleep(5)  # For the shards to detect it.
    check_promise(not becomes_true(lambda: cluster.get_status()["healthy"], 20),
                  "the cluster is healthy without a route")


@known_issue("admin requests use TLS only if a certificate is set")
def test_admin_token_is_encrypted_by_default(cluster):
    use_tcp_addresses(cluster, ["shard-0"])
    token = read_admin_token(cluster).encode()
    with cluster.enter_namespace("operator"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    packets = []
    with capture:
        wait_until(lambda: cluster.run_json("events", "shard-0")["events"], "shard-0 answers")
        while select.select([capture], [], [], 0)[0]:
            packets.append(capture.recv(1 << 16))
    assert token and packets
    check_promise(not any(token in packet for packet in packets), "a packet contains the token")
