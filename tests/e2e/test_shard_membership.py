"""A shard whose addition was interrupted, and one that was never added."""

from harness.waiting import wait_until


def start_spare_shard(cluster):
    return cluster.run("cluster", "add-shard", "--spare").stdout.strip()


def list_problem_kinds(cluster):
    return [problem["kind"] for problem in cluster.get_status()["problems"]]


def test_status_reports_an_interrupted_addition_until_it_is_repeated(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings={
        "failover.lease": "2s", "timeouts.port_quarantine": "4s",
        "timeouts.port_quarantine_same_remote": "12s"})
    shard = cluster.add_shard()
    for action in ("drain", "remove"):
        cluster.run("shard", action, shard, "--wait")
    # The command waits for the quarantine of the prefix between its two transactions.
    command = cluster.spawn_in("operator", *cluster.command, "shard", "add", shard)
    wait_until(lambda: any(row["native_shard"] == shard for row in cluster.get_status()["slices"]),
               "the shard has slices")
    command.kill()
    command.wait()

    cluster.wait_until_healthy()
    assert "add_incomplete" in list_problem_kinds(cluster)
    cluster.run("shard", "add", shard, "--wait")
    assert "add_incomplete" not in list_problem_kinds(cluster)


def test_removed_spare_shard_is_no_longer_called_and_can_be_added(start_cluster):
    cluster = start_cluster(shards=2, hosts=1)
    shard = start_spare_shard(cluster)
    wait_until(lambda: cluster.run("shard", "remove", shard, check=False).returncode == 0,
               "the shard has registered and is removed")
    cluster.stop_node(shard)
    cluster.run("reload")
    cluster.start_node(shard)
    cluster.run("shard", "add", shard, "--wait")
