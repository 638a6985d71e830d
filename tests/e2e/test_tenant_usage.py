"""The counts of `tenant show` while two shards report one slice."""

from harness.tenants import show_tenant


def test_sessions_of_a_deposed_owner_are_counted_once(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=4, tenants=1)
    start_traffic(cluster).open_flows(60, protocols=["udp"])
    shards = cluster.get_status()["shards"]
    owner = max(shards, key=lambda row: row["session_count"])["id"]
    peers = [row["id"] for row in shards if row["id"] != owner]
    cluster.partition_nodes([owner], [*peers, "etcd-0", "router-0", "router-1"])
    cluster.wait_until_healthy(without=[owner])

    usage = show_tenant(cluster)
    assert usage["session_count"] == 60
    assert sum(row["session_count"] for row in usage["top_vms"]) == 60
