"""A second fault during the snapshot to a partial buddy."""

import time

import pytest

from harness.partial_buddy import LargeSlice, limit_control_rate, remove_control_limit

SESSION_COUNT = 55_000
# The snapshot's window fills the link's queue, behind which the heartbeats wait.
SETTINGS = {"fast_path.session_capacity": 262_144, "failover.shard_heartbeat_interval": "100ms",
            "failover.admit_during_snapshot": "true"}


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_paused_owner_of_a_partial_buddy_translates_old_and_new_flows(start_cluster, start_traffic,
                                                                      fabric):
    cluster = start_cluster(settings=SETTINGS, fabric=fabric)
    traffic = start_traffic(cluster)
    large_slice = LargeSlice(cluster, traffic, SESSION_COUNT)
    status = large_slice.get_status()
    failed_shard, owner = status["buddy"], status["owner"]
    limit_control_rate(cluster, owner, "1500kbit")
    cluster.crash_node(failed_shard)
    large_slice.wait_for_partial_buddy(failed_shard)
    large_slice.open_flows(8)

    cluster.pause_node(owner)
    time.sleep(2)  # The routes have changed by then.
    traffic.audit_flows()
    cluster.resume_node(owner)
    remove_control_limit(cluster, owner)
    cluster.wait_until_healthy(without=[failed_shard])
    traffic.audit_flows()
