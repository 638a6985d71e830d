"""A detach ends a VM's sessions, and a move ends none."""

import time

from harness.waiting import wait_until

VM = "vm-1-0"


def count_sessions(cluster, vm):
    return len(cluster.run_json("session", "list", "--tenant", vm["tenant"],
                                "--vm", vm["address"])["sessions"])


def find_vm(cluster, name):
    return next(vm for vm in cluster.description["vms"] if vm["name"] == name)


def test_detach_ends_the_sessions_of_only_that_vm(cluster, traffic):
    vm = find_vm(cluster, VM)
    [device] = [row for row in cluster.run_json("vm", "list")["vms"] if row["id"] == vm["id"]]
    detached_flows = traffic.open_flows(20, vms=[VM], interval_s=0.1)
    other_flows = traffic.open_flows(20, vms=["vm-1-1", "vm-2-0"])
    cluster.run("vm", "detach", vm["id"])
    wait_until(lambda: count_sessions(cluster, vm) == 0, "the VM's sessions end", 5)
    traffic.close_flows(detached_flows)
    assert cluster.run("vm", "detach", vm["id"], check=False).returncode == 1

    cluster.run("vm", "attach", vm["id"], "--host=host-0", "--tenant", vm["tenant"],
                "--address", vm["address"], "--device", device["device"],
                "--network-namespace", device["network_namespace"])
    new_flows = traffic.open_flows(20, vms=[VM])
    cluster.run("vm", "move", vm["id"], "--host=host-1")
    time.sleep(2)
    traffic.audit_flows(other_flows + new_flows)

    cluster.crash_node("host-1")
    result = cluster.run("vm", "detach", vm["id"], check=False)
    assert result.returncode == 1 and "may still be attached to host-1" in result.stderr
    assert count_sessions(cluster, vm) >= len(new_flows)
    cluster.run("vm", "detach", vm["id"], "--force")
    wait_until(lambda: count_sessions(cluster, vm) == 0, "the VM's sessions end", 5)


def test_vm_commands_work_without_etcd_and_say_what_remains(cluster, traffic):
    detached_vm, moved_vm = find_vm(cluster, VM), find_vm(cluster, "vm-2-0")
    traffic.open_flows(10, vms=[VM])
    moved_flows = traffic.open_flows(10, vms=["vm-2-0"])
    members = [node["name"] for node in cluster.run_json("cluster", "list")["nodes"]
               if node["name"].startswith("etcd-")]
    for member in members:
        cluster.crash_node(member)
    assert "vm refresh" in cluster.run("vm", "move", moved_vm["id"], "--host=host-1").stderr
    result = cluster.run("vm", "detach", detached_vm["id"], check=False)
    assert result.returncode == 1 and "its sessions remain" in result.stderr

    for member in members:
        cluster.start_node(member)
    cluster.wait_until_healthy()
    cluster.run("vm", "detach", detached_vm["id"], "--force")
    wait_until(lambda: count_sessions(cluster, detached_vm) == 0, "the VM's sessions end", 10)
    assert cluster.run("vm", "refresh").stderr == ""
    traffic.audit_flows(moved_flows)
    cluster.crash_node("host-1")
    assert "host-1" in cluster.run("vm", "detach", moved_vm["id"], check=False).stderr


def test_failed_attach_does_not_undo_a_detach(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=2)
    vm = find_vm(cluster, VM)
    start_traffic(cluster).open_flows(10, vms=[VM])
    cluster.run("vm", "detach", vm["id"])
    result = cluster.run("vm", "attach", vm["id"], "--host=host-1", "--tenant", vm["tenant"],
                         "--address", vm["address"], "--device=eth0",
                         "--network-namespace", tmp_path / "missing", check=False)
    assert result.returncode == 1 and "missing" in result.stderr
    wait_until(lambda: count_sessions(cluster, vm) == 0, "the VM's sessions end", 10)
    assert "no reachable host has VM" in cluster.run("vm", "detach", vm["id"], check=False).stderr
