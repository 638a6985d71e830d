"""Other tools change the devices and filters of attached VMs."""

import functools
import json
import select
import socket

import pytest

from harness.api import Api
from harness.churn import assert_delivery
from harness.cluster import BINARY, SERVER_ADDRESS, run_command
from harness.known_issues import check_promise, known_issue
from harness.taps import (PORT, add_tap_guest, attach_guest, connect_pair, create_tap_device,
                          get_problems, is_delivered, run_script, wait_for_egress)
from harness.vms import get_vm_states
from harness.waiting import wait_until

ACCEPT_ALL = "protocol all u32 match u32 0 0 flowid :1"
TUN_VM = "vm-1-0"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


@pytest.fixture
def add_guest(cluster, cleanup):
    return functools.partial(add_tap_guest, cluster, cleanup)


def reaches_host(cluster, guest, host="host-0"):
    """Its device has the gateway's MAC address, so that an unconfined guest does."""
    run_script(cluster, host, """
        sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.tap7.rp_filter=0
        ip link set tap7 address 02:00:a9:fe:00:01""")
    run_script(cluster, guest, "ip neighbor replace 169.254.0.1 lladdr 02:00:a9:fe:00:01 dev eth0")
    address = cluster.describe_node(host)["address"]
    return is_delivered(cluster, guest, host, (address, PORT))


def list_program_ids(cluster, device):
    text = run_script(cluster, "host-0", f"tc -json filter show dev {device} ingress")
    return [row["options"]["prog"]["id"] for row in json.loads(text) if "options" in row]


def restart_agent(cluster):
    cluster.stop_node("host-0")
    cluster.start_node("host-0")


@pytest.mark.parametrize("script", [
    "tc qdisc del dev tap7 clsact",
    "tc filter del dev tap7 ingress",
    f"""tc qdisc del dev tap7 clsact
        tc qdisc add dev tap7 ingress
        tc filter add dev tap7 parent ffff: priority 1 {ACCEPT_ALL}""",
    "tc filter add dev tap7 ingress priority 1 protocol all bpf bytecode '1,6 0 0 1,' flowid :1",
], ids=["deleted-qdisc", "deleted-filter", "earlier-filter", "same-priority"])
def test_agent_confines_a_vm_again(cluster, add_guest, script):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    assert not reaches_host(cluster, guest)
    cluster.pause_node("host-0")
    run_script(cluster, "host-0", script)
    assert reaches_host(cluster, guest)
    cluster.resume_node("host-0")
    wait_until(lambda: "tap7 of VM 7" in get_problems(cluster).get("host_device_repaired", ""),
               "status names the repair")
    assert not reaches_host(cluster, guest)
    assert_delivery(client, server)


def test_filter_that_is_added_without_an_agent_gets_no_frame_first(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    cluster.stop_node("host-0")
    for priority in (1, 2):
        command = f"tc filter add dev tap7 ingress priority {priority} {ACCEPT_ALL}"
        cluster.run_in("host-0", *command.split(), check=False)
    assert not reaches_host(cluster, guest)
    wait_for_egress(cluster, guest)


def test_start_reports_an_earlier_filter(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    cluster.stop_node("host-0")
    run_script(cluster, "host-0", f"""
        tc filter delete dev tap7 ingress
        tc filter add dev tap7 ingress priority 1 {ACCEPT_ALL}""")
    cluster.start_node("host-0")
    wait_until(lambda: "host_device_repaired" in get_problems(cluster), "the repair is reported")
    assert not reaches_host(cluster, guest)


def test_route_to_a_router_through_a_vms_device_leaves_it_confined(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    route = f"{cluster.describe_node('router-0')['address']} dev tap7"
    run_script(cluster, "host-0", f"ip route add {route}")
    cluster.run("reload", "host-0")
    run_script(cluster, "host-0", f"ip route delete {route}")
    cluster.run("reload", "host-0")
    wait_for_egress(cluster, guest)
    assert not reaches_host(cluster, guest)
    assert "host_device_repaired" not in get_problems(cluster)


def test_attach_that_cannot_be_confined_is_refused(cluster, add_guest):
    guest = add_guest(7)
    for script, cause in [
            ("tc qdisc add dev tap7 ingress", "has an ingress qdisc"),
            (f"""tc qdisc del dev tap7 ingress
                 tc qdisc add dev tap7 clsact
                 tc filter add dev tap7 ingress priority 1 {ACCEPT_ALL}""", "u32 filter")]:
        run_script(cluster, "host-0", script)
        result = attach_guest(cluster, 7, check=False)
        assert result.returncode == 1 and cause in result.stderr
        assert get_vm_states(cluster, 7) == {}
    run_script(cluster, "host-0", f"""
        tc filter del dev tap7 ingress
        tc filter add dev tap7 ingress priority 2 {ACCEPT_ALL}""")
    attach_guest(cluster, 7)
    assert not reaches_host(cluster, guest)
    wait_for_egress(cluster, guest)


def test_device_has_one_vm_under_any_name(cluster, add_guest):
    guest = add_guest(7)
    add_guest(8)
    attach_guest(cluster, 7)
    client, server = connect_pair(cluster, guest)
    run_script(cluster, "host-0", """
        ip link set tap7 down name port7
        ip link set port7 up
        ip link property add dev port7 altname tap9""")
    attach_guest(cluster, 8)
    assert_delivery(client, server)
    restart_agent(cluster)
    assert_delivery(client, server)
    result = attach_guest(cluster, 9, check=False)
    assert result.returncode == 1 and "VM 7 and VM 9 both use device" in result.stderr
    assert_delivery(server, client)


def test_deleted_device_fails_the_check_until_it_is_recreated(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    index = json.loads(run_script(cluster, "host-0", "ip -json link show tap7"))[0]["ifindex"]
    run_script(cluster, "host-0", f"""
        ip link delete tap7
        ip link add other index {index} type veth peer name other-peer""")
    wait_until(lambda: get_vm_states(cluster, 7) == {"host-0": "no_device"}, "the VM has no device")
    assert cluster.run("status", "--check", check=False).returncode == 1
    assert list_program_ids(cluster, "other") == []
    create_tap_device(cluster, 7)
    wait_for_egress(cluster, guest)
    assert not reaches_host(cluster, guest)
    assert "vm_no_device" not in get_problems(cluster)


def test_restart_leaves_a_disabled_device_down_and_no_old_program(cluster, add_guest):
    for number in (7, 8):
        add_guest(number)
        attach_guest(cluster, number)
    cluster.run("vm", "detach", 8)
    run_script(cluster, "host-0", "ip link set tap7 down")
    restart_agent(cluster)
    assert run_script(cluster, "host-0", "ip link show tap7 up") == ""
    [program_id] = list_program_ids(cluster, "tap7")
    assert list_program_ids(cluster, "tap8") == [program_id]


def test_agent_restores_the_path_of_a_tun_device(cluster):
    bridge = "$(ip -brief link | grep -o '^nat_[0-9a-f]*')"
    for namespace, script in [("host-0", f"ip link delete {bridge}"),
                              ("host-0", f"tc qdisc del dev {bridge} clsact"),
                              (TUN_VM, f"ip link set {bridge} down"),
                              (TUN_VM, "tc qdisc del dev eth0 clsact")]:
        run_script(cluster, namespace, script)
        wait_for_egress(cluster, TUN_VM)
    run_script(cluster, TUN_VM, "ip link delete eth0")
    wait_until(lambda: "vm_no_device" in get_problems(cluster), "status lists the VM")
    cluster.run("reload", "host-0")
    wait_for_egress(cluster, TUN_VM)


def test_unload_gives_a_tun_device_back(cluster):
    cluster.stop_node("host-0")
    cluster.run_in("host-0", BINARY, "host", "unload", "--config",
                   cluster.state_directory / "nodes/host-0/config.toml")
    assert run_script(cluster, TUN_VM, "tc filter show dev eth0 egress") == ""
    for namespace in ("host-0", TUN_VM):
        assert "nat_" not in run_script(cluster, namespace, "ip link")
    cluster.start_node("host-0")
    wait_for_egress(cluster, TUN_VM)


def test_returned_host_does_not_report_a_vm_that_runs_elsewhere(start_cluster, cleanup):
    cluster = start_cluster(shards=2, routers=1, hosts=2, tenants=1)
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    cluster.crash_node("host-0")
    with cluster.enter_namespace(guest):
        run_command("ip", "link", "delete", "eth0")
    create_tap_device(cluster, 7, "host-1")
    body = {"tenant": 7, "address": "10.0.0.7", "host": "host-1", "tap": "tap7"}
    assert Api(cluster).send_request("PUT", "/v1/vms/7", body)[0] < 300
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 7) == {"host-0": "rejected", "host-1": "accepted"},
               "the shards reject the former attachment")
    assert "vm_no_device" not in get_problems(cluster)
    wait_for_egress(cluster, guest)


@known_issue("nothing confines a device from the deletion of its filter until the agent's repair")
def test_vm_stays_confined_without_its_qdisc_and_its_agent(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    cluster.stop_node("host-0")
    assert not reaches_host(cluster, guest)
    run_script(cluster, "host-0", "tc qdisc del dev tap7 clsact")
    check_promise(not reaches_host(cluster, guest), "the VM reaches its host")


@known_issue("libvirt's outbound limit needs an ingress qdisc, and the gateway a clsact qdisc")
def test_libvirt_can_limit_an_attached_vm(cluster, add_guest):
    guest = add_guest(7)
    attach_guest(cluster, 7)
    cluster.run_in("host-0", *"tc qdisc del dev tap7 ingress".split(), check=False)
    result = cluster.run_in("host-0", *"tc qdisc add dev tap7 ingress".split(), check=False)
    check_promise(result.returncode == 0, result.stderr)
    assert not reaches_host(cluster, guest)


@known_issue("no command confines the device on the next host before `vm move`")
def test_migrated_vm_is_confined_before_its_move(start_cluster, cleanup):
    cluster = start_cluster(shards=2, routers=1, hosts=2, tenants=1)
    guest = add_tap_guest(cluster, cleanup, 7)
    attach_guest(cluster, 7)
    assert not reaches_host(cluster, guest)
    run_script(cluster, "host-0", "ip link delete tap7")
    create_tap_device(cluster, 7, "host-1")
    run_script(cluster, "host-1", "ip link set tap7 up")
    check_promise(not reaches_host(cluster, guest, "host-1"), "the VM reaches its next host")


@known_issue("replies are fragmented for the tunnel's MTU, and not for the device's")
def test_reply_above_the_mtu_of_a_veth_device_arrives(cluster, add_guest):
    guest = add_guest(7)
    run_script(cluster, "host-0", "ip link set tap7 mtu 1280")
    run_script(cluster, guest, "ip link set eth0 mtu 1280")
    attach_guest(cluster, 7)
    with cluster.create_socket("internet", socket.SOCK_DGRAM) as server, \
            cluster.create_socket(guest, socket.SOCK_DGRAM) as client:
        server.bind((SERVER_ADDRESS, PORT))
        client.sendto(b"x", (SERVER_ADDRESS, PORT))
        endpoint = server.recvfrom(1)[1]
        server.sendto(bytes(1200), endpoint)
        assert len(client.recv(4000)) == 1200
        server.sendto(bytes(4000), endpoint)  # Its fragments do not have DF.
        check_promise(select.select([client], [], [], 2)[0], "the reply is lost")
        assert len(client.recv(4000)) == 4000
