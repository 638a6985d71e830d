"""The documented key rotation, with nodes that reload one at a time."""

import pytest

from harness.vms import distribute_keys, get_cluster_key_path, list_node_names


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
