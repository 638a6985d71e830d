"""The relay of a host's packets by shards whose registrations have changed."""

import time


def test_shard_cut_from_etcd_relays_through_peers_with_another_worker_count(start_cluster,
                                                                            start_traffic):
    cluster = start_cluster(shards=3, shard_workers=2, hosts=3,
                            settings={"failover.hold_down": "1s"})
    cluster.partition_nodes(["shard-0"], ["etcd-0"])
    for shard in ("shard-1", "shard-2"):
        cluster.crash_node(shard)
        cluster.wait_until_healthy(without=[shard])
        cluster.run("cluster", "start", shard, "--set", "workers=1")
        cluster.wait_until_healthy()
        time.sleep(2)
    traffic = start_traffic(cluster)
    traffic.open_flows(120)

    cluster.partition_nodes(["shard-0"], ["host-0"])
    time.sleep(3)

    traffic.audit_flows()
