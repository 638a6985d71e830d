"""`vm attach --tap`, with veth devices. tests/guest has a real guest."""

import functools
import time

import pytest

from harness.api import Api
from harness.churn import assert_delivery
from harness.cluster import run_command
from harness.taps import PORT, add_tap_guest, attach_guest, connect_pair, is_delivered
from harness.vms import get_vm_states, list_vms
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, tenants=1)


@pytest.fixture
def add_guest(cluster, cleanup):
    return functools.partial(add_tap_guest, cluster, cleanup)


def test_vm_reaches_neither_its_host_nor_the_underlay(cluster, add_guest):
    """The host would route the VM's packets, and its device has the gateway's MAC address."""
    guest = add_guest(7)
    cluster.run_in("host-0", "sh", "-ec", """
        sysctl net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.tap7.rp_filter=0
        sysctl net.ipv6.conf.tap7.disable_ipv6=0
        ip link set tap7 address 02:00:a9:fe:00:01 up
        ip address add 169.254.0.1/32 dev tap7
        ip route add 10.0.0.7 dev tap7
        ip address add fd00::1/64 dev tap7 nodad""")
    with cluster.enter_namespace(guest):
        run_command(*"ip address add fd00::7/64 dev eth0 nodad".split())
    cluster.run_in("etcd-0", "sysctl", "net.ipv4.conf.all.rp_filter=0",
                   "net.ipv4.conf.eth0.rp_filter=0")
    targets = [(node, cluster.describe_node(node)["address"]) for node in ("host-0", "etcd-0")]
    targets += [("host-0", "169.254.0.1"), ("host-0", "fd00::1")]

    def list_reachable_targets():
        return [(node, address) for node, address in targets
                if is_delivered(cluster, guest, node, (address, PORT))]

    wait_until(lambda: list_reachable_targets() == targets, "an unattached VM reaches all")
    attach_guest(cluster, 7)
    assert list_reachable_targets() == []
    assert not is_delivered(cluster, guest, "etcd-0", (targets[1][1], 67), source_port=68)
    cluster.run("cluster", "kill", "host-0")
    assert list_reachable_targets() == []
    assert is_delivered(cluster, guest, "host-0", ("255.255.255.255", 67), source_port=68)
    with cluster.enter_namespace(guest):
        run_command(*"ip neighbor flush dev eth0".split())
    assert_delivery(*connect_pair(cluster, guest))
    cluster.start_node("host-0")
    cluster.run("vm", "detach", 7)
    assert list_reachable_targets() == []


def test_only_listed_prefixes_go_on_to_the_hosts_switch(cluster, add_guest):
    guests = {number: add_guest(number) for number in (4, 5, 9)}
    cluster.run_in("host-0", "sh", "-ec", """
        ip link add br0 up type bridge
        for number in 4 5 9; do ip link set tap$number master br0; done""")
    for number in (4, 5):
        attach_guest(cluster, number, "--local-prefix=192.0.2.1/32", "--local-prefix=10.0.0.4/31")
    attach_guest(cluster, 9)
    client, server = connect_pair(cluster, guests[4], guests[5], "10.0.0.5")
    assert server.getpeername()[0] == "10.0.0.4"
    assert not is_delivered(cluster, guests[4], guests[9], ("10.0.0.9", PORT))
    assert not is_delivered(cluster, guests[9], guests[4], ("10.0.0.4", PORT))

    outside_client, outside_server = connect_pair(cluster, guests[4])
    attach_guest(cluster, 4)
    assert not is_delivered(cluster, guests[4], guests[5], ("10.0.0.5", PORT))
    attach_guest(cluster, 4, "--local-prefix=10.0.0.0/24")
    assert_delivery(client, server)
    assert_delivery(outside_server, outside_client)


def test_server_reaches_an_idle_vm_after_a_move_and_a_loss_of_the_hosts_tables(cluster, add_guest):
    guest = add_guest(7)
    body = {"tenant": 7, "address": "10.0.0.7", "host": "host-0", "tap": "tap7",
            "local_prefixes": ["10.0.0.0/24"]}
    assert Api(cluster).send_request("PUT", "/v1/vms/7", body)[0] == 201
    client, server = connect_pair(cluster, guest)
    cluster.run_in("host-0", "ip", "link", "set", "tap7", "down", "name", "tap8",
                   "netns", cluster.description["namespace_prefix"] + "host-1")
    cluster.run("vm", "move", 7, "--host=host-1", "--tap=tap8")
    assert_delivery(server, client)
    cluster.crash_node("host-1")
    cluster.start_node("host-1")
    wait_until(lambda: get_vm_states(cluster, 7) == {"host-1": "accepted"}, "the VM is accepted")
    time.sleep(1)
    assert_delivery(server, client)
    [vm] = [vm for vm in list_vms(cluster) if vm["id"] == 7]
    assert (vm["tap"], vm["local_prefixes"]) == ("tap8", ["10.0.0.0/24"])


def test_bad_attachment_is_refused_with_its_cause(cluster, add_guest):
    add_guest(7)
    cluster.run_in("host-0", "ip", "tuntap", "add", "tun8", "mode", "tun")
    underlay_address = cluster.describe_node("host-0")["address"]
    api = Api(cluster)
    for fields, message in [
            ({}, "exactly one of tap and device"),
            ({"tap": "tap7", "device": "tun7"}, "exactly one of tap and device"),
            ({"tap": "missing"}, "missing"),
            ({"tap": "tun8"}, "not a TAP or veth device"),
            ({"tap": "lo"}, "not a TAP or veth device"),
            ({"tap": "eth0"}, "underlay"),
            ({"tap": "tap7", "network_namespace": "/run/netns/x"}, "excludes network_namespace"),
            ({"device": "tun7", "local_prefixes": ["10.0.0.0/8"]}, "needs tap"),
            ({"tap": "tap7", "local_prefixes": "10.0.0.0/8"}, "array of strings"),
            ({"tap": "tap7", "local_prefixes": ["10.0.0.1/8"]}, "address bits"),
            ({"tap": "tap7", "local_prefixes": ["0.0.0.0/0"]}, "leaves nothing"),
            ({"tap": "tap7", "local_prefixes": ["10.0.0.0/8"] * 17}, "at most 16"),
            ({"tap": "tap7", "local_prefixes": [f"{underlay_address}/32"]}, "underlay")]:
        status, reply = api.send_request(
            "PUT", "/v1/vms/7", {"tenant": 7, "address": "10.0.0.7", "host": "host-0"} | fields)
        assert status == 400 and message in str(reply), (fields, status, reply)
    attach_guest(cluster, 7)
    result = cluster.run("vm", "attach", 8, "--tenant=8", "--address=10.0.0.8", "--host=host-0",
                         "--tap=tap7", check=False)
    assert result.returncode == 1 and "both use device tap7" in result.stderr
