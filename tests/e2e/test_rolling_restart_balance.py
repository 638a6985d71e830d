"""The distribution of slices during a rolling restart that waits only for `status --check`."""

import collections

from harness.waiting import wait_until


def test_rolling_restart_gives_no_shard_most_slices(start_cluster):
    # With the default heartbeats, any stall of 60 ms on the test machine restarts the hold-down.
    cluster = start_cluster(settings={"failover.hold_down": "60s",
                                      "failover.shard_heartbeat_interval": "125ms",
                                      "failover.shard_heartbeat_misses": 7})
    for shard in ("shard-0", "shard-1", "shard-2"):
        cluster.stop_node(shard)
        cluster.start_node(shard)
        wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                   "the status has no warning", 90)

    slices = cluster.get_status()["slices"]
    owned_counts = collections.Counter(row["owner"] for row in slices)
    assert 2 * max(owned_counts.values()) <= len(slices), owned_counts
