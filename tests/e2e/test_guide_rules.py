"""The routes and firewall rules of deploy/examples, on the nodes of a local cluster."""

import socket
import struct

import pytest

from harness.cluster import REPOSITORY, SERVER_ADDRESS, run_command
from harness.raw_packets import build_udp_fragments, compute_internet_checksum

EXAMPLES = REPOSITORY / "deploy/examples"
SERVER = (SERVER_ADDRESS, 9000)
VM_ADDRESS = "10.0.0.2"


def run_script(cluster, node, script):
    cluster.run_in(node, "bash", "-euo", "pipefail", "-c", script)


def prepare_host(cluster, host):
    cluster.run_in(host, "nft", "--file", EXAMPLES / "host.nft")
    cluster.run_in(host, "ip", "route", "add", "default", "via",
                   cluster.describe_node("border-0")["address"])


def join_devices(cluster, host, number, address=VM_ADDRESS):
    cluster.run_in(host, "bash", EXAMPLES / "route-vm-to-tun.sh", number, address)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=2, tenants=1)
    prepare_host(cluster, "host-0")
    return cluster


@pytest.fixture
def start_vm(cluster, cleanup):
    """A function that attaches a VM of its own tenant to host-0, and returns the VM's namespace."""
    def start(number, address=VM_ADDRESS, mtu=1400):
        name = f"guest-{number}"
        namespace = cluster.description["namespace_prefix"] + name
        cluster.run("vm", "attach", number, "--tenant", number, "--address", address,
                    "--host", "host-0", "--device", f"nat-vm{number}")
        run_command("ip", "netns", "add", namespace)
        cleanup.callback(run_command, "ip", "netns", "delete", namespace)
        run_script(cluster, "host-0", f"""
            ip link add tap-vm{number} type veth peer name eth0 netns {namespace}
            ip -n {namespace} link set eth0 mtu {mtu} up
            ip -n {namespace} address add {address}/32 dev eth0
            ip -n {namespace} route add default via 169.254.0.1 dev eth0 onlink""")
        for _ in range(2):  # The script is repeated whenever the VM starts.
            join_devices(cluster, "host-0", number, address)
        return name

    return start


@pytest.fixture
def server(cluster):
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    return server


def exchange_datagram(client, server):
    client.sendto(b"request", SERVER)
    data, peer = server.recvfrom(9000)
    server.sendto(data, peer)
    assert client.recv(9000) == b"request"


def test_host_with_conntrack_keeps_fragments_of_two_tenants_apart(cluster, start_vm, server):
    cluster.run_in("host-0", "nft", """add table inet filter
        add chain inet filter input { type filter hook input priority 0; }
        add rule inet filter input ct state established accept""")
    senders = [cluster.create_socket(start_vm(number), socket.SOCK_RAW, socket.IPPROTO_RAW)
               for number in (101, 102)]
    payloads = [b"A" * 2000, b"B" * 2000]
    fragments = [build_udp_fragments((VM_ADDRESS, 5000), SERVER, payload, 77, has_checksum=False)
                 for payload in payloads]
    for sender_index, fragment_index in ((0, 0), (1, 1), (1, 0), (0, 1)):
        senders[sender_index].sendto(fragments[sender_index][fragment_index], SERVER)
    assert sorted(server.recv(9000) for _ in payloads) == payloads


def test_host_sends_no_icmp_error_into_the_underlay(cluster, start_vm, server):
    observer = cluster.create_socket("etcd-0", socket.SOCK_RAW, socket.IPPROTO_ICMP)
    vm = start_vm(101, address=cluster.describe_node("etcd-0")["address"])
    client = cluster.create_socket(vm, socket.SOCK_DGRAM)
    exchange_datagram(client, server)
    client.setsockopt(socket.SOL_IP, socket.IP_TTL, 1)
    client.sendto(b"payload of a tenant", SERVER)
    observer.settimeout(1)
    with pytest.raises(TimeoutError):
        observer.recv(2000)


def test_guest_with_a_large_mtu_learns_the_path_mtu(cluster, start_vm, server):
    client = cluster.create_socket(start_vm(101, mtu=1500), socket.SOCK_DGRAM)
    client.connect(SERVER)
    client.send(bytes(1472))
    with pytest.raises(OSError, match="Message too long"):
        client.recv(9000)
    client.send(bytes(1472))
    assert server.recv(9000) == bytes(1472)


def test_vms_whose_numbers_differ_by_1000_have_their_own_tables(cluster, start_vm, server):
    clients = [cluster.create_socket(start_vm(number), socket.SOCK_DGRAM)
               for number in (101, 1101)]
    for client in clients:
        exchange_datagram(client, server)


def test_vm_sends_at_once_after_a_migration(cluster, start_vm, server):
    vm = start_vm(101)
    client = cluster.create_socket(vm, socket.SOCK_DGRAM)
    exchange_datagram(client, server)
    prepare_host(cluster, "host-1")
    cluster.run("vm", "move", 101, "--host", "host-1")
    # The guest keeps its device and its ARP entry, and the new TAP device has a random address.
    with cluster.enter_namespace(vm):
        entry = run_command("ip", "neighbor", "show", "169.254.0.1").stdout.split()
    cluster.run_in("host-0", "ip", "link", "set", "tap-vm101", "address", "02:12:34:56:78:9a",
                   "netns", cluster.description["namespace_prefix"] + "host-1")
    join_devices(cluster, "host-1", 101)
    with cluster.enter_namespace(vm):
        run_command("ip", "neighbor", "replace", *entry[:5], "nud", "permanent")
    exchange_datagram(client, server)


def test_uplink_rules_pass_icmp_errors_of_vms_but_not_of_the_shard(cluster, server):
    rules = (EXAMPLES / "uplink.nft").read_text().replace('oifname "eth1"', 'oifname "eth0"')
    for shard in ("shard-0", "shard-1"):
        cluster.run_in(shard, "nft", "--file", "-", input=rules)

    def send_host_unreachable(sender, quote):
        body = bytes(4) + quote
        checksum = compute_internet_checksum(b"\x03\x01" + body)
        sender.sendto(struct.pack("!BBH", 3, 1, checksum) + body, SERVER)

    vm = cluster.get_vm_names()[0]
    capture = cluster.create_socket(vm, socket.SOCK_RAW, socket.IPPROTO_UDP)
    observer = cluster.create_socket("internet", socket.SOCK_RAW, socket.IPPROTO_ICMP)
    exchange_datagram(cluster.create_socket(vm, socket.SOCK_DGRAM), server)
    quote = capture.recv(100)
    send_host_unreachable(cluster.create_socket(vm, socket.SOCK_RAW, socket.IPPROTO_ICMP), quote)
    assert observer.recv(200)[20:22] == b"\x03\x01"
    with pytest.raises(PermissionError):
        send_host_unreachable(
            cluster.create_socket("shard-0", socket.SOCK_RAW, socket.IPPROTO_ICMP), quote)
