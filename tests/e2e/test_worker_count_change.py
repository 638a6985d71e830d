"""A shard that restarts with fewer workers leaves no link problem behind."""

from harness.waiting import wait_until


def test_status_omits_the_links_to_removed_workers(start_cluster):
    cluster = start_cluster(shards=3, shard_workers=2, settings={"failover.hold_down": "1s"})
    cluster.run("cluster", "stop", "shard-1")
    cluster.run("cluster", "start", "shard-1", "--set", "workers=1")
    cluster.wait_for_failback("shard-1")
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "status --check passes", 30)
