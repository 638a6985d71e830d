"""The loss of both replicas' machines, with the default lease, quarantine and buddies."""

from harness.long_outage import find_lease_problem
from harness.traffic import find_slice
from harness.waiting import wait_until

LOST_SHARDS = ("shard-0", "shard-1")
DEFAULT_CLOSURE_S = 8465


def test_loss_of_two_machines_resets_only_the_slices_that_they_shared(cluster, traffic):
    flows = traffic.open_flows(320)
    status = cluster.wait_until_healthy()
    lost_prefixes = {row["prefix"] for row in status["slices"]
                     if {row["owner"], row["buddy"]} == set(LOST_SHARDS)}
    lost_flows = [flow for flow in flows if find_slice(status, flow)["prefix"] in lost_prefixes]
    other_flows = [flow for flow in flows if flow not in lost_flows]
    lost_connections = [flow for flow in lost_flows if flow.protocol == "tcp"]
    assert lost_connections
    for shard in LOST_SHARDS:
        assert any(find_slice(status, flow)["owner"] == shard for flow in other_flows)

    # Without etcd, the second shard cannot save the slices in the time between the two crashes.
    cluster.partition_nodes(LOST_SHARDS, ["etcd-0"])
    cluster.partition_nodes(LOST_SHARDS, ["shard-2", "shard-3"])
    for shard in LOST_SHARDS:
        cluster.crash_node(shard)
    wait_until(lambda: lost_prefixes == {
        row["prefix"] for row in cluster.get_status()["slices"]
        if not row["protected"] or {row["owner"], row["buddy"]} & set(LOST_SHARDS)
    }, "every other slice has two running replicas")
    traffic.audit_flows(other_flows)

    cluster.heal_partitions()
    for shard in LOST_SHARDS:
        cluster.start_node(shard)
    cluster.wait_until_healthy()
    wait_until(lambda: not find_lease_problem(cluster), "the leases are returned")
    rows = cluster.get_status()["slices"]
    assert {row["prefix"] for row in rows if row["reset_count"]} == lost_prefixes
    for row in rows:
        if row["prefix"] in lost_prefixes:
            assert DEFAULT_CLOSURE_S - 60 < row["closed_seconds"] <= DEFAULT_CLOSURE_S
        else:
            assert not row["closed_seconds"]

    new_flows = traffic.open_flows(160)
    assert not lost_prefixes & {find_slice(status, flow)["prefix"] for flow in new_flows}
    traffic.audit_flows(other_flows + new_flows)
    for flow in lost_connections:
        flow.vm_socket.send(b"x")
    wait_until(lambda: all(flow.error for flow in lost_connections), "each lost connection fails")
    assert all("reset" in flow.error for flow in lost_connections), lost_connections
