"""After a successful `vm refresh`, no attachment needs the old key."""

import pytest

from harness.admin_proxy import delay_first_response
from harness.vms import (distribute_keys, get_cluster_key_path, get_vm_states, list_node_names,
                         list_vms)
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2)


def assert_old_key_is_unused(cluster, vm_id):
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    assert "key_missing" not in [problem["kind"] for problem in cluster.get_status()["problems"]]
    assert list(get_vm_states(cluster, vm_id).values()) == ["accepted"]


def test_repeated_attach_does_not_undo_a_refresh(cluster):
    [vm] = [row for row in list_vms(cluster) if row["id"] == 1000]
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    with delay_first_response(cluster, "host-0", "/v1/attachments",
                              lambda: cluster.run("vm", "refresh")):
        cluster.run("vm", "attach", 1000, "--host=host-0", "--tenant", vm["tenant"], "--address",
                    vm["address"], "--device", vm["device"], "--network-namespace",
                    vm["network_namespace"])
    assert_old_key_is_unused(cluster, 1000)


@pytest.mark.parametrize("command", [
    ["attach", 500, "--tenant=9", "--address=10.0.0.9"], ["move", 1000]], ids=["attach", "move"])
def test_command_that_selected_the_old_key_ends_after_the_refresh(cluster, command):
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "router-0"])

    def finish_step_3():
        distribute_keys(cluster, ["router-0"])
        cluster.run("vm", "refresh")

    with delay_first_response(cluster, "router-0", "/v1/keys", finish_step_3):
        cluster.run("vm", *command, "--host=host-1", "--device=tun7")
    assert_old_key_is_unused(cluster, command[1])


@pytest.mark.parametrize("command", ["vm refresh", "reload", "vm list"])
def test_command_for_all_hosts_fails_while_etcd_cannot_name_the_registered_ones(cluster, command):
    cluster.crash_node("etcd-0")
    result = cluster.run(*command.split(), check=False)
    assert result.returncode == 1 and "may have been omitted" in result.stderr
    assert command == "vm refresh" or "host-0" in result.stdout
    cluster.start_node("etcd-0")
    wait_until(lambda: cluster.run(*command.split(), check=False).returncode == 0, "etcd is back")
