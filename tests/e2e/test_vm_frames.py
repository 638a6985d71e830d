"""ARP, RARP, DHCP and the agent's own packets on the device of a VM with `--tap`."""

import functools
import socket
import struct
import time

import pytest

from harness.churn import assert_delivery
from harness.cluster import SERVER_ADDRESS
from harness.taps import (add_tap_guest, attach_guest, connect_pair, is_delivered,
                          run_script, wait_for_egress)
from harness.vms import get_vm_states
from harness.waiting import wait_until

IP_MTU_DISCOVER = 10
IP_PMTUDISC_PROBE = 3
ARP_TYPE = 0x0806
RARP_TYPE = 0x8035
OTHER_MAC = bytes.fromhex("525400000107")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


@pytest.fixture
def add_guest(cluster, cleanup):
    return functools.partial(add_tap_guest, cluster, cleanup)


def open_packet_socket(cluster, guest):
    with cluster.enter_namespace(guest):
        packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        packet_socket.bind(("eth0", ARP_TYPE))
    packet_socket.settimeout(10)
    return packet_socket


def build_request(frame_type, operation, mac_address, target_address):
    """A broadcast whose sender has no IP address."""
    return b"\xff" * 6 + mac_address + struct.pack(
        "!HHHBBH6s4x6x4s", frame_type, 1, 0x0800, 6, 4, operation, mac_address,
        socket.inet_aton(target_address))


def silence_guest(cluster, guest, arp_ignore):
    """Any frame of its own would show its MAC address."""
    run_script(cluster, guest, f"""
        sysctl net.ipv4.conf.eth0.arp_ignore={arp_ignore} net.ipv6.conf.eth0.disable_ipv6=1
        ip neighbor replace 169.254.0.1 lladdr 02:00:a9:fe:00:01 dev eth0""")


def announce_other_mac_address(cluster, guest):
    with open_packet_socket(cluster, guest) as packet_socket:
        packet_socket.send(build_request(RARP_TYPE, 3, OTHER_MAC, "0.0.0.0"))


def forget_mac_address(cluster):
    """Moves the VM to another device and back. It keeps its flows."""
    run_script(cluster, "host-0", "ip link add spare type veth peer name spare-peer")
    for device in ("spare", "tap7"):
        cluster.run("vm", "attach", 7, "--tenant=7", "--address=10.0.0.7", "--host=host-0",
                    f"--tap={device}")


def test_server_reaches_a_moved_vm_that_ignores_the_gateways_arp_requests(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    silence_guest(cluster, guest, arp_ignore=2)
    forget_mac_address(cluster)
    assert_delivery(server, client)


def test_moved_vm_gets_no_probe_that_would_conflict_with_its_own(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    connect_pair(cluster, guest)
    silence_guest(cluster, guest, arp_ignore=8)
    with open_packet_socket(cluster, guest) as packet_socket:
        forget_mac_address(cluster)
        senders = {socket.inet_ntoa(packet_socket.recv(100)[28:32]) for _ in range(8)}
    assert senders == {"169.254.0.1"}


def test_guests_other_device_does_not_take_its_replies(cluster, add_guest):
    guest = add_guest(7)
    run_script(cluster, guest, """
        sysctl net.ipv4.conf.all.rp_filter=2
        ip link add second link eth0 type macvlan mode bridge
        ip address add 10.0.0.200/32 dev second
        ip link set second up""")
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    with open_packet_socket(cluster, guest) as packet_socket:
        for _ in range(4):
            packet_socket.recv(100)
    time.sleep(0.05)  # The guest answers a broadcast on that device from a work queue.
    assert_delivery(server, client)


def test_bridge_learns_the_port_of_a_silent_vm_that_returns(cluster, add_guest):
    guest = add_guest(7)
    run_script(cluster, guest, "sysctl net.ipv6.conf.eth0.disable_ipv6=1")
    run_script(cluster, "host-0", "ip link add br0 up type bridge; ip link set tap7 master br0")
    with open_packet_socket(cluster, guest) as packet_socket:
        mac_address = packet_socket.getsockname()[4].hex(":")
    for _ in range(2):
        attach_guest(cluster, 7, "--local-prefix=10.0.0.0/24")
        wait_until(lambda: mac_address in run_script(cluster, "host-0", "bridge fdb show dev tap7"),
                   "the bridge knows the VM's port", 10)
        cluster.run("vm", "detach", 7)
        run_script(cluster, "host-0", f"bridge fdb delete {mac_address} dev tap7 master")


def test_errors_for_a_shaped_vm_do_not_stop_those_for_another(cluster, add_guest):
    def open_sender(guest):
        sender = cluster.create_socket(guest, socket.SOCK_DGRAM)
        sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
        return sender

    guests = {number: add_guest(number) for number in (7, 8)}
    for number, guest in guests.items():
        attach_guest(cluster, number)
        wait_for_egress(cluster, guest)
    run_script(cluster, "host-0", "tc qdisc add dev tap7 root tbf rate 8bit burst 2k limit 1m")
    destination = (SERVER_ADDRESS, 7000)
    with open_sender(guests[7]) as flood, open_sender(guests[8]) as sender:
        for _ in range(600):
            flood.sendto(bytes(1472), destination)
        wait_until(lambda: cluster.get_node_status("host-0")["drops"]["packet_too_big"] >= 600,
                   "the agent has answered")
        sender.connect(destination)
        sender.send(bytes(1472))
        with pytest.raises(OSError, match="Message too long"):
            sender.recv(1)


def test_server_reaches_an_idle_vm_that_has_changed_its_mac_address(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    run_script(cluster, guest, f"ip link set eth0 address {OTHER_MAC.hex(':')}")
    client.settimeout(20)
    assert_delivery(server, client)


def test_hypervisors_announcement_does_not_replace_the_vms_mac_address(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    silence_guest(cluster, guest, arp_ignore=8)
    forget_mac_address(cluster)
    announce_other_mac_address(cluster, guest)
    assert_delivery(server, client)


def test_arp_corrects_a_mac_address_that_was_learned_from_an_announcement(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    silence_guest(cluster, guest, arp_ignore=8)
    cluster.crash_node("host-0")  # It loses its tables, which have the address.
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 7) == {"host-0": "accepted"}, "the VM is accepted")
    with open_packet_socket(cluster, guest) as packet_socket:
        announce_other_mac_address(cluster, guest)
        wait_until(lambda: packet_socket.recv(100)[:6] == OTHER_MAC, "the agent has learned it", 10)
    run_script(cluster, guest, "sysctl net.ipv4.conf.eth0.arp_ignore=0")
    assert_delivery(server, client)


def test_neighbor_answers_an_address_probe(cluster, add_guest):
    guest = add_guest(7)
    add_guest(8)
    run_script(cluster, "host-0", """
        ip link add br0 up type bridge
        for number in 7 8; do ip link set tap$number master br0; done""")
    for number in (7, 8):
        attach_guest(cluster, number, "--local-prefix=10.0.0.0/24")
    wait_until(lambda: is_delivered(cluster, guest, "guest-8", ("10.0.0.8", 7000)),
               "the bridge forwards")
    with open_packet_socket(cluster, guest) as packet_socket:
        packet_socket.send(build_request(ARP_TYPE, 1, packet_socket.getsockname()[4], "10.0.0.8"))
        expected = (2, socket.inet_aton("10.0.0.8"), bytes(4))
        wait_until(lambda: struct.unpack_from("!H6x4s6x4s", packet_socket.recv(99), 20) == expected,
                   "the reply arrives", 10)


def test_dhcp_server_outside_the_local_prefixes_reaches_its_client(cluster, add_guest):
    guest = add_guest(7)
    run_script(cluster, "host-0", """
        ip link add br0 up type bridge
        ip link set tap7 master br0
        ip address add 10.0.0.1/24 dev br0""")
    attach_guest(cluster, 7)
    with cluster.create_socket("host-0", socket.SOCK_DGRAM) as server, \
            cluster.create_socket(guest, socket.SOCK_DGRAM) as client:
        client.bind(("", 68))
        server.bind(("", 67))
        server.sendto(b"ack", ("10.0.0.7", 68))
        assert client.recv(3) == b"ack"


def test_host_does_not_route_a_dhcp_renewal(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    destination = ("169.254.0.1", 67)
    run_script(cluster, "etcd-0", """
        sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth0.rp_filter=0
        ip address add 169.254.0.1/32 dev lo""")
    run_script(cluster, "host-0", f"""
        sysctl net.ipv4.ip_forward=1
        ip route add 10.0.0.7 dev tap7
        ip route add 169.254.0.1 via {cluster.describe_node("etcd-0")["address"]}""")
    assert not is_delivered(cluster, guest, "etcd-0", destination, source_port=68)
    run_script(cluster, "host-0", "ip address add 169.254.0.1/32 dev tap7")
    assert is_delivered(cluster, guest, "host-0", destination, source_port=68)
