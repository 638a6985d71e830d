"""A lease that outlasts the port quarantine."""

from harness.long_outage import SETTINGS, check_long_outage


def test_flows_outlive_etcd_and_a_shard_whose_reboot_returns_its_lease(start_cluster,
                                                                       start_traffic):
    cluster = start_cluster(shards=3, settings=SETTINGS)
    check_long_outage(cluster, start_traffic(cluster), duration_s=14)
