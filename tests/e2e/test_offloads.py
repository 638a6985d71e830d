"""Packets whose segmentation or checksum a VM leaves to its device."""

import fcntl
import os
import select
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import SERVER_ADDRESS, run_command
from harness.raw_packets import build_ip_packet, compute_internet_checksum
from harness.taps import attach_guest, run_script
from harness.waiting import wait_until

PORT = 4789
GUEST_ADDRESS = "10.0.0.7"
UDP_SEGMENT = 103
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TAP_WITH_VIRTIO_HEADER = 0x5002
CHECKSUM_TSO_AND_UFO = 0x13
VIRTIO_NEEDS_CHECKSUM, VIRTIO_GSO_UDP = 1, 3


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


def open_tap(cluster, cleanup, namespace, name):
    with cluster.enter_namespace(namespace):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
    cleanup.callback(os.close, descriptor)
    request = struct.pack("16sH22x", name.encode(), TAP_WITH_VIRTIO_HEADER)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, CHECKSUM_TSO_AND_UFO)
    return descriptor


def attach_tap(cluster):
    cluster.run_in("host-0", "ip", "link", "set", "tap7", "up")
    attach_guest(cluster, 7)


def join_taps(cleanup, first, second):
    """Copies frames with their virtio headers, as a hypervisor does."""
    is_stopped = threading.Event()

    def copy_frames():
        while not is_stopped.is_set():
            for source in select.select([first, second], [], [], 0.1)[0]:
                os.write(first + second - source, os.read(source, 1 << 17))

    thread = threading.Thread(target=copy_frames)
    cleanup.callback(thread.join)
    cleanup.callback(is_stopped.set)
    return thread.start


@pytest.fixture(params=["tun", "veth", "virtio"])
def guest(cluster, cleanup, request):
    """The namespace of a VM with that kind of device, and its default offloads."""
    if request.param == "tun":
        return "vm-1-0"
    namespace = cluster.description["namespace_prefix"] + "guest"
    run_command("ip", "netns", "add", namespace)
    cleanup.callback(run_command, "ip", "netns", "delete", namespace)
    start_copying = None
    if request.param == "veth":
        cluster.run_in("host-0", *f"ip link add tap7 type veth peer eth0 netns {namespace}".split())
    else:
        start_copying = join_taps(cleanup, open_tap(cluster, cleanup, "host-0", "tap7"),
                                  open_tap(cluster, cleanup, "guest", "eth0"))
    attach_tap(cluster)
    run_script(cluster, "guest", f"""
        ip link set eth0 up
        ip address add {GUEST_ADDRESS}/32 dev eth0
        ip route add default via 169.254.0.1 dev eth0 onlink""")
    if start_copying:
        start_copying()
    return "guest"


def create_server(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, PORT))
    return server


def test_datagram_with_fragmentation_offload_arrives_whole(cluster, cleanup):
    tap = open_tap(cluster, cleanup, "host-0", "tap7")
    attach_tap(cluster)
    server = create_server(cluster)
    for ip_id, size in enumerate((2000, 8192, 30000), 1):
        payload = os.urandom(size)
        pseudo_header = (socket.inet_aton(GUEST_ADDRESS) + socket.inet_aton(SERVER_ADDRESS) +
                         struct.pack("!HH", socket.IPPROTO_UDP, 8 + size))
        header = struct.pack("!4H", 40000, PORT, 8 + size,
                             0xFFFF - compute_internet_checksum(pseudo_header))
        packet = build_ip_packet(GUEST_ADDRESS, SERVER_ADDRESS, header + payload, ip_id)
        os.write(tap, struct.pack("<BB4H", VIRTIO_NEEDS_CHECKSUM, VIRTIO_GSO_UDP, 42, 1480, 34, 6) +
                 bytes.fromhex("0200a9fe0001 525400000007 0800") + packet)
        assert server.recv(1 << 16) == payload


@pytest.mark.parametrize("tunnel_mtu", [1300, 1450], ids=["whole", "fragmented"])
def test_tcp_works_inside_a_vms_own_tunnel(cluster, guest, tunnel_mtu):
    options = f"type vxlan id 5 dstport {PORT} nolearning"
    # Replies must return to the tunnel's port, and `srcport` cannot name a single one.
    for namespace, hook, field in ((guest, "prerouting", "dport"), ("internet", "output", "sport")):
        run_script(cluster, namespace, f"""nft '
            add table tunnel
            add chain tunnel ports {{ type filter hook {hook} priority raw; }}
            add rule tunnel ports udp {field} set {PORT}'""")
    with create_server(cluster) as server:
        run_script(cluster, guest, f"""
            ip link add overlay {options} remote {SERVER_ADDRESS}
            ip link set overlay mtu {tunnel_mtu} up
            ip address add 192.168.0.1/24 dev overlay""")
        cluster.create_socket(guest, socket.SOCK_DGRAM).sendto(b"x", ("192.168.0.2", 9))
        address, port = server.recvfrom(1 << 16)[1]
        run_script(cluster, guest, "ip neighbor flush dev overlay")
    run_script(cluster, "internet", f"""
        ip link add overlay {options} local {SERVER_ADDRESS}
        bridge fdb add 00:00:00:00:00:00 dev overlay dst {address} port {port}
        ip address add 192.168.0.2/24 dev overlay
        ethtool -K overlay tx off
        ip link set overlay mtu {tunnel_mtu} up""")
    listener = cluster.create_socket("internet")
    listener.bind(("192.168.0.2", 80))
    listener.listen()
    client = cluster.create_socket(guest)
    client.connect(listener.getsockname())
    data = os.urandom(1_000_000)
    with listener.accept()[0] as connection, ThreadPoolExecutor() as executor:
        connection.settimeout(10)
        executor.submit(client.sendall, data)
        assert connection.makefile("rb").read(len(data)) == data


def send_segmented_datagrams(client):
    payloads = [os.urandom(1000) for _ in range(20)]
    client.sendmsg(payloads, [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", 1000))])
    return payloads


def connect_udp_client(cluster, namespace, server):
    client = cluster.create_socket(namespace, socket.SOCK_DGRAM)
    client.connect(server.getsockname())
    client.send(b"x")
    server.sendto(*server.recvfrom(1))
    assert client.recv(1) == b"x"
    return client


def test_segmented_datagrams_need_no_agent(cluster, guest):
    server = create_server(cluster)
    client = connect_udp_client(cluster, guest, server)
    cluster.run("cluster", "kill", "host-0")
    payloads = send_segmented_datagrams(client)
    assert sorted(server.recv(1 << 16) for _ in payloads) == sorted(payloads)


@pytest.mark.parametrize("damage", ["ip link delete nattx0", "ip link set natrx0 down",
                                    "tc qdisc delete dev natrx0 clsact", "ethtool -K nattx0 tx on"])
def test_agent_repairs_its_offload_device(cluster, damage):
    server = create_server(cluster)
    client = connect_udp_client(cluster, "vm-1-0", server)
    run_script(cluster, "host-0", damage)

    def is_delivered():
        send_segmented_datagrams(client)
        return select.select([server], [], [], 0.2)[0]

    wait_until(is_delivered, "segmented datagrams arrive")
    assert len(server.recv(1 << 16)) == 1000


def test_drops_in_the_offload_device_are_counted(cluster):
    """A small MTU takes the place of a full backlog, whose size is a machine-wide setting."""
    client = connect_udp_client(cluster, "vm-1-0", create_server(cluster))
    run_script(cluster, "host-0", "ip link set natrx0 mtu 500")
    payloads = send_segmented_datagrams(client)
    wait_until(lambda: cluster.get_node_status("host-0")["drops"].get("device_queue_full", 0) >=
               len(payloads), "the drops are counted", 10)
