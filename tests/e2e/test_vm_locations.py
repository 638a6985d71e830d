"""Replies reach a VM that sends nothing, whatever a shard has of the VM's record in etcd.

A host's periodic hello tells one shard of one VM each second, so each host has many VMs.
"""

import time

import pytest

from harness.traffic import PROMISED_MAX_GAP_S
from harness.vms import (configure_vms, distribute_keys, get_cluster_key_path, list_node_names,
                         list_vms)

VM_COUNT = 20


def replace_with_configured_vms(cluster):
    vms = list_vms(cluster)
    for vm in vms:
        cluster.run("vm", "detach", vm["id"])
    configure_vms(cluster, "host-0", vms)
    time.sleep(PROMISED_MAX_GAP_S)  # A detach ends the sessions that exist up to this much later.


@pytest.mark.parametrize("command", ["crash", "stop"])
def test_configured_vms_get_replies_from_each_new_owner(start_cluster, start_traffic, command):
    cluster = start_cluster(hosts=1, tenants=VM_COUNT)
    replace_with_configured_vms(cluster)
    traffic = start_traffic(cluster)
    # Each audit makes its VMs send, so the second one needs other VMs.
    names = cluster.get_vm_names()
    flows, other_flows = (traffic.open_flows(VM_COUNT, vms=names[start::2]) for start in (0, 1))
    cluster.run("cluster", command, "shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.audit_flows(flows)

    cluster.start_node("shard-0")
    cluster.wait_for_failback("shard-0")
    traffic.audit_flows(other_flows)


def test_configured_vms_get_replies_after_an_evacuation(start_cluster, start_traffic):
    cluster = start_cluster(hosts=1, tenants=VM_COUNT)
    replace_with_configured_vms(cluster)
    traffic = start_traffic(cluster)
    traffic.open_flows(2 * VM_COUNT)
    cluster.run("shard", "evacuate", "shard-0", "--wait")
    traffic.audit_flows()


def test_key_rotation_with_vm_sign_keeps_replies(start_cluster, start_traffic):
    cluster = start_cluster(hosts=1, tenants=VM_COUNT)
    config_path = cluster.state_directory / "nodes/host-0/config.toml"
    config_without_vms = config_path.read_text()
    replace_with_configured_vms(cluster)
    traffic = start_traffic(cluster)
    traffic.open_flows(2 * VM_COUNT)
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    config_path.write_text(config_without_vms)
    configure_vms(cluster, "host-0", list_vms(cluster))
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    traffic.audit_flows()


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_move_reaches_a_shard_that_is_cut_from_etcd(start_cluster, start_traffic, fabric):
    cluster = start_cluster(tenants=VM_COUNT // 2, fabric=fabric)
    traffic = start_traffic(cluster)
    traffic.open_flows(90, protocols=["udp"], vms=["vm-1-0", "vm-2-0", "vm-3-0"])
    cluster.partition_nodes(["shard-1"], ["etcd-0"])
    for vm_id in (1000, 2000, 3000):
        cluster.run("vm", "move", vm_id, "--host=host-1")
    time.sleep(PROMISED_MAX_GAP_S)
    traffic.audit_flows()


def test_key_rotation_without_etcd_keeps_replies(start_cluster, start_traffic):
    cluster = start_cluster(hosts=1, tenants=VM_COUNT)
    traffic = start_traffic(cluster)
    traffic.open_flows(2 * VM_COUNT)
    nodes = list_node_names(cluster)
    cluster.crash_node("etcd-0")
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, nodes)
    # The cluster has no registered host, but the command cannot know that.
    refresh = cluster.run("vm", "refresh", check=False)
    assert refresh.returncode == 1 and "may have been omitted" in refresh.stderr
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, nodes)
    cluster.start_node("etcd-0")
    cluster.wait_until_healthy()
    traffic.audit_flows()
