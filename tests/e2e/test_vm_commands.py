"""The VM commands beside each other, and with hosts that are slow, return late or lack a device."""

import itertools
import time

import pytest

from harness.admin_proxy import delay_first_response
from harness.cluster import SERVER_ADDRESS, run_command
from harness.vms import (configure_vms, distribute_keys, get_cluster_key_path, get_vm_states,
                         list_node_names, list_vms)
from harness.waiting import wait_until
from test_vm_command_failures import fail_saves

IDENTITY = [1000, "--tenant=1", "--address=10.0.0.2"]  # Of vm-1-0, which starts on host-0.
ADMIN_TIMEOUT_S = 5


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, hosts=3)


class Guest:
    """VM 500 on host-0, in a network namespace that the test can delete."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.namespace = cluster.description["namespace_prefix"] + "guest"
        self.row = {"id": 500, "tenant": 9, "address": "10.0.0.9", "device": "eth0",
                    "network_namespace": f"/run/netns/{self.namespace}"}

    def change_namespace(self, action, check=True):
        run_command("ip", "netns", action, self.namespace, check=check)

    def attach_vm(self, vm_id=500):
        self.cluster.run("vm", "attach", vm_id, "--host=host-0", "--tenant=9", "--address=10.0.0.9",
                         "--device=eth0", "--network-namespace", self.row["network_namespace"])

    def ping_server(self):
        run_command("ip", "netns", "exec", self.namespace, "ping", "-c1", "-w5", SERVER_ADDRESS)


@pytest.fixture
def guest(cluster, cleanup):
    created = Guest(cluster)
    created.change_namespace("add")
    cleanup.callback(created.change_namespace, "delete", check=False)
    return created


def add_cluster_key(cluster):
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))


def test_agent_starts_without_the_namespace_of_a_configured_vm(cluster, traffic, guest):
    configure_vms(cluster, "host-0", [guest.row])
    traffic.open_flows(12)
    cluster.crash_node("host-0")
    guest.change_namespace("delete")
    cluster.start_node("host-0")
    traffic.audit_flows()
    assert get_vm_states(cluster, 500) == {"host-0": "no_device"}
    cluster.run("cluster", "rotate-key")
    # The systemd unit runs this before each start.
    cluster.run_in("host-0", *cluster.command, "host", "check", "--config",
                   cluster.state_directory / "nodes/host-0/config.toml")

    guest.change_namespace("add")
    cluster.run("reload", "host-0")
    guest.ping_server()


def test_detach_removes_a_vm_that_has_no_device(cluster, guest):
    guest.attach_vm()
    cluster.crash_node("host-0")
    guest.change_namespace("delete")
    cluster.start_node("host-0")
    cluster.run("vm", "detach", 500)
    guest.change_namespace("add")
    guest.attach_vm(501)
    guest.ping_server()


def test_reload_and_attach_create_the_device_in_a_recreated_namespace(cluster, guest):
    guest.attach_vm()
    for run_repair in (guest.attach_vm, lambda: cluster.run("reload", "host-0")):
        guest.change_namespace("delete")
        guest.change_namespace("add")
        run_repair()
        guest.ping_server()


@pytest.mark.parametrize("command", [["refresh"], ["move", 1000, "--host=host-1"]],
                         ids=["refresh", "move"])
def test_detach_during_another_command_is_final(cluster, command):
    add_cluster_key(cluster)
    with delay_first_response(cluster, "host-0", "/v1/underlay",
                              lambda: cluster.run("vm", "detach", 1000)):
        result = cluster.run("vm", *command, check=False)
    assert result.returncode == (0 if command == ["refresh"] else 1), result.stderr
    assert get_vm_states(cluster, 1000) == {}


def test_refresh_removes_a_vm_that_was_detached_while_its_host_was_down(cluster):
    cluster.crash_node("host-0")
    cluster.run("vm", "detach", 1000, "--force")
    cluster.start_node("host-0")
    cluster.run("vm", "refresh")
    assert get_vm_states(cluster, 1000) == {}


def test_refresh_does_not_restore_vms_that_were_detached_during_a_pause(start_cluster):
    """The host's periodic hello checks one VM a second, so it still lists these as accepted."""
    cluster = start_cluster(shards=2, hosts=1, tenants=20)
    tenants = (10, 20)
    cluster.pause_node("host-0")
    for tenant in tenants:
        cluster.run("vm", "detach", 1000 * tenant, "--force")
    cluster.resume_node("host-0")
    cluster.run("vm", "refresh")

    def reaches_server(tenant):
        return cluster.run_in(f"vm-{tenant}-0", "ping", "-c1", "-i0.2", "-w2", SERVER_ADDRESS,
                              check=False).returncode == 0

    assert [tenant for tenant in (1, *tenants) if reaches_server(tenant)] == [1]
    assert not [vm for vm in list_vms(cluster) if vm["tenant"] in tenants]


def supersede_attachment(cluster, failed_host, host):
    cluster.crash_node(failed_host)
    cluster.run("vm", "attach", *IDENTITY, "--host", host, "--device=tun7")
    cluster.start_node(failed_host)


def test_superseded_attachments_block_no_command(cluster):
    for failed_host, host in (("host-0", "host-1"), ("host-1", "host-2")):
        supersede_attachment(cluster, failed_host, host)
    cluster.run("cluster", "rotate-key")
    assert get_vm_states(cluster, 1000) == {"host-2": "accepted"}


def test_superseded_attachment_neither_fails_the_check_nor_survives_a_detach(cluster):
    def wait_for_passing_check():
        wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                   "`status --check` passes")

    supersede_attachment(cluster, "host-0", "host-1")
    cluster.run("cluster", "rotate-key")
    cluster.stop_node("host-0")
    cluster.run("cluster", "start", "host-0", check=False)  # The check covers its readiness.
    wait_for_passing_check()
    cluster.run("vm", "refresh")
    assert get_vm_states(cluster, 1000) == {"host-1": "accepted"}

    supersede_attachment(cluster, "host-1", "host-2")
    assert set(get_vm_states(cluster, 1000)) == {"host-1", "host-2"}
    cluster.run("vm", "detach", 1000)
    assert get_vm_states(cluster, 1000) == {}
    wait_for_passing_check()


def test_refresh_continues_after_a_host_without_state_directory(cluster, traffic):
    configure_vms(cluster, "host-0", [vm for vm in list_vms(cluster) if vm["host"] == "host-0"])
    cluster.stop_node("host-0")
    path = cluster.state_directory / "nodes/host-0/config.toml"
    path.write_text(path.read_text().replace('state_directory = "."\n', ""))
    cluster.start_node("host-0")
    cluster.run("vm", "refresh")

    traffic.open_flows(12, vms=["vm-1-1", "vm-2-2"])
    add_cluster_key(cluster)
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "host-0 needs state_directory" in result.stderr
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    traffic.audit_flows()


def test_move_succeeds_although_the_source_answers_late(cluster, traffic):
    traffic.open_flows(12, vms=["vm-1-0"])
    with delay_first_response(cluster, "host-0", "/v1/vms/detach",
                              lambda: time.sleep(ADMIN_TIMEOUT_S + 1)):
        cluster.run("vm", "move", 1000, "--host=host-1")
    assert get_vm_states(cluster, 1000) == {"host-1": "accepted"}
    traffic.audit_flows()


def test_refused_move_does_not_depend_on_the_source(cluster, traffic):
    traffic.open_flows(12, vms=["vm-1-0"])
    state_path = cluster.state_directory / "nodes/host-0/host-0-vms.toml"
    state = state_path.read_text()
    result = cluster.run("vm", "move", 1000, "--host=host-1", "--device=eth0",
                         "--network-namespace", cluster.state_directory / "missing", check=False)
    assert result.returncode == 1 and "stays on host-0" in result.stderr
    assert state_path.read_text() == state
    traffic.audit_flows()


def test_vms_leave_a_host_that_cannot_save_its_state(cluster):
    state_path = cluster.state_directory / "nodes/host-0/host-0-vms.toml"
    state_path.unlink()
    state_path.mkdir()  # No file can replace it.
    cluster.run("vm", "move", 1000, "--host=host-1")
    cluster.run("vm", "detach", 2000)
    assert "host-0" not in {vm["host"] for vm in list_vms(cluster)}
    state_path.rmdir()
    wait_until(state_path.exists, "the agent has saved its state")
    assert "attachment" not in state_path.read_text()


def get_record_page(vm_id):
    """The stored format's GetVmPageId()."""
    for shift in (32, 29):
        vm_id = (vm_id ^ vm_id >> shift) * 0x9e3779b97f4a7c15 % 2**64
    return (vm_id >> 32) % 16384


def check_host_is_rejected_after_later_detaches(cluster):
    vm_ids = (vm_id for vm_id in itertools.count(10_000)
              if get_record_page(vm_id) == get_record_page(1000))
    for vm_id in itertools.islice(vm_ids, 17):
        cluster.run("vm", "attach", vm_id, "--tenant=9", "--address=10.0.0.9", "--host=host-1",
                    "--device=tun7")
        cluster.run("vm", "detach", vm_id)
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 1000).get("host-0", "pending") != "pending",
               "a shard has answered host-0")
    assert get_vm_states(cluster, 1000) == {"host-0": "rejected"}


@pytest.mark.parametrize("is_forced", [True, False], ids=["forced", "on_a_second_host"])
def test_detach_outlasts_later_detaches_on_its_page(cluster, is_forced):
    cluster.crash_node("host-0")
    if is_forced:
        cluster.run("vm", "detach", 1000, "--force")
    else:
        cluster.run("vm", "attach", 1000, "--tenant=1", "--address=10.0.0.2", "--host=host-1",
                    "--device=tun7")
        cluster.run("vm", "detach", 1000)
    check_host_is_rejected_after_later_detaches(cluster)


@pytest.mark.parametrize("is_moved", [False, True], ids=["detached", "moved_and_detached"])
def test_removal_that_the_host_cannot_save_outlasts_later_detaches(cluster, is_moved):
    with fail_saves(cluster, "host-0"):
        if is_moved:
            cluster.run("vm", "move", 1000, "--host=host-1")
        cluster.run("vm", "detach", 1000)
        cluster.stop_node("host-0")
    check_host_is_rejected_after_later_detaches(cluster)
