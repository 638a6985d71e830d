"""Expected failures for known issues of hosts and moves that README.md lists."""

import select
import socket
import struct
from pathlib import Path

from harness.churn import assert_delivery
from harness.cluster import SERVER_ADDRESS
from harness.known_issues import check_promise, known_issue
from harness.taps import add_tap_guest, attach_guest, connect_pair, run_script, wait_for_egress
from harness.vms import get_vm_states
from harness.waiting import wait_until
from test_interrupted_moves import MOVE, interrupt_move
from test_offloads import UDP_SEGMENT
from test_open_issues import becomes_true
from test_vm_command_failures import reset_connection_unnoticed
from test_vm_frames import forget_mac_address, silence_guest

SO_SNDBUFFORCE = 32


@known_issue("only the former host's tables have the MAC address of a guest that ignores ARP")
def test_server_reaches_a_quiet_moved_vm_whose_former_host_has_lost_its_tables(start_cluster,
                                                                               cleanup):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1)
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    silence_guest(cluster, guest, arp_ignore=2)
    cluster.crash_node("host-0")
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 7) == {"host-0": "accepted"}, "the VM is accepted")
    forget_mac_address(cluster)
    server.sendall(b"x")
    is_delivered = bool(select.select([client], [], [], 5)[0])
    assert_delivery(client, server)
    client.settimeout(20)
    assert client.recv(1) == b"x"
    check_promise(is_delivered, "the VM got no reply until it sent")


@known_issue("the destination keeps its import open for only 30 s")
def test_late_repetition_of_an_interrupted_move_copies_the_flow_entries(start_cluster):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "5s"})
    reset_connection_unnoticed(cluster)
    interrupt_move(cluster)
    cluster.crash_node("host-1")  # Ends its import, as the timeout does.
    cluster.start_node("host-1")
    wait_until(lambda: get_vm_states(cluster, 1000).get("host-1") == "accepted",
               "the move takes effect")
    result = cluster.run(*MOVE, check=False)
    check_promise("flow entries" not in result.stderr, result.stderr)
    assert result.returncode == 0
    assert becomes_true(lambda: not cluster.run_json("session", "list")["sessions"], 20)


@known_issue("the segments of a batch of packets wait in one CPU's backlog together")
def test_burst_of_segmented_udp_beyond_the_backlog_loses_nothing(start_cluster, cleanup):
    segment_count = 60
    backlog_size = int(Path("/proc/sys/net/core/netdev_max_backlog").read_text())
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1)
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    wait_for_egress(cluster, guest)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket(guest, socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 256 << 20)
    client.connect(server.getsockname())
    client.send(b"x")
    server.recv(1)
    client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, struct.pack("i", 100))

    def count_drops():
        return cluster.get_node_status("host-0")["drops"]["device_queue_full"]

    client.send(bytes(100 * segment_count))
    assert all(server.recv(100) for _ in range(segment_count)) and count_drops() == 0
    run_script(cluster, guest, "tc qdisc add dev eth0 root tbf rate 8bit burst 16k limit 1g")
    for _ in range(4 * backlog_size // segment_count):
        client.send(bytes(100 * segment_count))
    run_script(cluster, guest, "tc qdisc change dev eth0 root tbf rate 100gbit burst 1g limit 1g")
    client.send(b"x")  # The qdisc releases all packets at once.
    wait_until(lambda: " 0p" in run_script(cluster, guest, "tc -s qdisc show dev eth0"),
               "the qdisc is empty")
    check_promise(not becomes_true(count_drops, 3), "the host has dropped segments")
