"""The documented key rotation, with nodes that reload one at a time."""

import itertools

import pytest

from harness.tokens import use_wrong_token
from harness.vms import distribute_keys, get_cluster_key_path, list_node_names


def list_nodes_without_key(cluster):
    return [node for problem in cluster.get_status()["problems"]
            if problem["kind"] == "key_missing" for node in problem["nodes"]]


@pytest.mark.parametrize("order", [1, -1], ids=["shards_first", "hosts_first"])
def test_every_mixture_of_nodes_carries_all_traffic(cluster, traffic, order):
    nodes = list_node_names(cluster)[::order]
    # After the drain, only the first packet of a flow on shard-0 needs a lookup.
    idle_flow_groups = [traffic.open_flows(24) for _ in range(2 * len(nodes))]
    busy_flows = traffic.open_flows(16, interval_s=0.05)
    cluster.run("tenant", "set", 1, "--session-cap=1000")
    cluster.run("shard", "drain", "shard-0")

    for command in ("add", "prune"):
        cluster.run("key", command, get_cluster_key_path(cluster))
        for node in nodes:
            distribute_keys(cluster, [node])
            flows = idle_flow_groups.pop() + traffic.open_flows(8) + busy_flows
            traffic.audit_flows(flows, allow_loss=False)
        cluster.run("vm", "refresh")
    traffic.audit_flows(allow_loss=False)


def test_shard_crashes_while_only_some_have_removed_the_old_key(cluster, traffic):
    traffic.open_flows(60)
    cluster.run("tenant", "set", 1, "--session-cap=140")
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    cluster.run("vm", "refresh")
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, ["shard-0", "shard-1", "router-0", "host-0"])
    cluster.crash_node("shard-2")
    cluster.wait_until_healthy(without=["shard-2"])
    cluster.run("shard", "drain", "shard-0")
    traffic.open_flows(60)
    traffic.audit_flows()


def test_vm_moves_at_every_step_of_the_rotation(cluster, traffic):
    nodes = list_node_names(cluster)[::-1]
    traffic.open_flows(40, protocols=["tcp"], vms=["vm-1-0"])
    hosts = itertools.cycle(["host-1", "host-0"])

    def move_vm():
        cluster.run("vm", "move", 1000, "--host", next(hosts))
        traffic.audit_flows()

    for command in ("add", "prune"):
        cluster.run("key", command, get_cluster_key_path(cluster))
        for node in nodes:
            move_vm()
            distribute_keys(cluster, [node])
        cluster.run("vm", "refresh")
        move_vm()


def test_move_uses_no_key_that_a_silent_shard_may_lack(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings={"failover.hold_down": "1s"})
    traffic = start_traffic(cluster)
    traffic.open_flows(40, protocols=["tcp"], vms=["vm-1-0"])
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-2"])
    cluster.pause_node("shard-2")
    cluster.run("vm", "move", 1000, "--host", "host-1")
    cluster.resume_node("shard-2")
    cluster.wait_for_failback("shard-2")
    traffic.audit_flows()


def test_refresh_is_refused_while_a_shard_lacks_the_new_key(cluster, traffic):
    traffic.open_flows(40)
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-3"])
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "missing on shard-3" in result.stderr
    traffic.audit_flows()


def test_refresh_is_refused_while_a_shard_is_down_unless_it_is_retired(cluster):
    cluster.run("shard", "drain", "shard-3", "--wait")
    cluster.crash_node("shard-3")
    cluster.run("vm", "refresh")
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-3"])
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "shard-3 does not answer" in result.stderr
    cluster.run("shard", "remove", "shard-3")
    cluster.run("vm", "refresh")


def test_move_uses_the_new_key_although_a_retired_shard_is_silent(cluster, traffic):
    """Otherwise a move beside `vm refresh` would keep the key that the next step removes."""
    cluster.run("shard", "drain", "shard-3", "--wait")
    cluster.run("shard", "remove", "shard-3")
    cluster.crash_node("shard-3")
    nodes = [node for node in list_node_names(cluster) if node != "shard-3"]
    traffic.open_flows(20, protocols=["tcp"], vms=["vm-1-0"])
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, nodes)
    cluster.run("vm", "move", 1000, "--host", "host-1")
    cluster.run("key", "prune", get_cluster_key_path(cluster))
    distribute_keys(cluster, nodes)
    traffic.audit_flows()


def test_refresh_is_refused_if_no_shard_is_known(cluster):
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-3"])
    path = cluster.state_directory / "operator.toml"
    header, *tables = path.read_text().split("[[nodes]]")
    tables = [table for table in tables if "shard-" not in table]
    path.write_text("[[nodes]]".join([header, *tables]))
    cluster.crash_node("etcd-0")
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "cannot check the shards' keys" in result.stderr


def test_shard_that_was_retired_during_a_rotation_is_not_added_with_the_old_key(start_cluster):
    cluster = start_cluster(settings={"timeouts.port_quarantine": "12s",
                                      "timeouts.port_quarantine_same_remote": "12s"})
    cluster.run("shard", "drain", "shard-3", "--wait")
    cluster.run("shard", "remove", "shard-3")
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-3"])
    assert "missing on shard-3" in cluster.run("vm", "refresh", check=False).stderr
    cluster.pause_node("shard-3")
    cluster.run("vm", "refresh")
    cluster.resume_node("shard-3")
    result = cluster.run("shard", "add", "shard-3", "--wait", "--timeout=3s", check=False)
    assert result.returncode == 1 and "shard-3 lacks a cluster key" in result.stderr
    distribute_keys(cluster, ["shard-3"])
    cluster.run("shard", "add", "shard-3", "--wait")


def test_status_names_the_nodes_that_lack_the_key_of_an_attachment(cluster):
    cluster.run("key", "add", get_cluster_key_path(cluster))
    for node in list_node_names(cluster):
        distribute_keys(cluster, [node])
        assert not list_nodes_without_key(cluster)
    both_keys = get_cluster_key_path(cluster).read_text()
    cluster.run("key", "prune", get_cluster_key_path(cluster))  # Without `vm refresh`.
    distribute_keys(cluster, ["shard-1", "router-0"])
    assert list_nodes_without_key(cluster) == ["router-0", "shard-1"]
    assert cluster.run("status", "--check", check=False).returncode != 0
    get_cluster_key_path(cluster).write_text(both_keys)
    distribute_keys(cluster, ["shard-1", "router-0"])
    assert not list_nodes_without_key(cluster)


def test_refresh_is_refused_while_a_shard_rejects_the_token(cluster):
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-3"])
    use_wrong_token(cluster, ["shard-3"])
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "shard-3 does not answer" in result.stderr
