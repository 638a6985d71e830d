"""A shard fails while `address add` gives it a group."""

import subprocess

import pytest

from harness.api import Api
from harness.waiting import wait_until

PREFIX = "198.18.128.0/28"
SHORT_QUARANTINE = {"timeouts.port_quarantine": "4s", "timeouts.port_quarantine_same_remote": "4s"}


def list_groups(cluster):
    return [row for row in cluster.get_status()["slices"] if row["kind"] == "dedicated"]


def assert_all_groups_admit_flows(cluster, traffic):
    groups = list_groups(cluster)
    assert groups and not any(row["closed_seconds"] for row in groups)
    for row in groups:
        address = row["prefix"].split("/")[0]
        cluster.run("address", "allocate", "--tenant", 1, "--address", address, "--wait")
        flows = traffic.open_flows(2, vms=["vm-1-0"])
        assert {flow.public_endpoint[0] for flow in flows} == {address}
        cluster.run("address", "release", address)


def test_addition_avoids_a_shard_that_is_cut_from_etcd(start_cluster, start_traffic):
    cluster = start_cluster(shards=4, hosts=1)
    cluster.partition_nodes(["shard-1"], ["etcd-0"])
    cluster.run("address", "add", PREFIX, "--dedicated", timeout_s=30)
    assert "shard-1" not in {row["owner"] for row in list_groups(cluster)}
    cluster.run("session", "list")
    cluster.heal_partitions()
    assert_all_groups_admit_flows(cluster, start_traffic(cluster))


@pytest.mark.parametrize("has_restarted", [False, True], ids=["down", "restarted"])
def test_interrupted_addition_blocks_nothing_and_can_be_repeated(start_cluster, start_traffic,
                                                                 has_restarted):
    # A group that its restarted owner has reset still waits for the quarantine.
    cluster = start_cluster(shards=4, hosts=1, settings=SHORT_QUARANTINE if has_restarted else {})
    api = Api(cluster)
    cluster.partition_nodes(["shard-1"], ["shard-0", "shard-2", "shard-3"])  # It finds no buddy.
    with subprocess.Popen([*cluster.command, "address", "add", PREFIX, "--dedicated"]) as addition:
        try:
            wait_until(lambda: list_groups(cluster), "the groups exist")
        finally:
            addition.kill()
    cluster.crash_node("shard-1")
    cluster.heal_partitions()
    if has_restarted:
        cluster.start_node("shard-1")
        wait_until(lambda: all(row["protected"] for row in list_groups(cluster)),
                   "shard-1 has reset its group")
    problems = cluster.wait_until_healthy()["problems"]
    assert "address_add_incomplete" in {problem["kind"] for problem in problems}
    cluster.run("session", "list")
    for method, path in (("GET", "/v1/sessions"), ("DELETE", "/v1/sessions?tenant=1"),
                         ("GET", "/v1/usage")):
        assert api.send_request(method, path)[0] == 200

    cluster.run("address", "add", PREFIX, "--dedicated", timeout_s=30)
    assert_all_groups_admit_flows(cluster, start_traffic(cluster))
