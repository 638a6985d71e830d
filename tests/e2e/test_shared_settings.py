"""Nodes that differ in a cluster-wide setting."""

import json
import time

import pytest

from harness.admin import read_admin_token, send_admin_request
from harness.waiting import wait_until

SHARD = "shard-0"
SHORT_QUARANTINE_S = 3
SHORT_TIMERS = {"failover.lease": "1500ms", "timeouts.port_quarantine": f"{SHORT_QUARANTINE_S}s",
                "failover.hold_down": "500ms"}


def restart_shard(cluster, settings):
    cluster.stop_node(SHARD)
    cluster.run("cluster", "start", SHARD,
                *(f"--set={key}={value}" for key, value in settings.items()))


def list_warnings(cluster):
    return {row["kind"]: row["message"] for row in cluster.get_status()["problems"]
            if row["severity"] != "info"}


def passes_check(cluster):
    return cluster.run("status", "--check", check=False).returncode == 0


def test_check_fails_on_another_port_range(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    restart_shard(cluster, {"ports.first": 2048})
    # Any restart fails the check briefly, so one failure proves nothing.
    with pytest.raises(TimeoutError):
        wait_until(lambda: passes_check(cluster), "the check passes", 5)
    message = wait_until(lambda: list_warnings(cluster).get("settings_conflict"),
                         "status lists the conflict", 5)
    assert message.startswith(f"{SHARD}: ports.first is 2048, but 1024")
    assert cluster.run("status", "--check", check=False).returncode == 1

    restart_shard(cluster, {"failover.max_hold_down": "30s"})
    wait_until(lambda: passes_check(cluster), "a harmless difference passes the check")


def test_shard_check_refuses_a_packet_age_that_exceeds_the_quarantine_of_others(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, settings=SHORT_TIMERS)
    result = cluster.run(
        "cluster", "exec", SHARD, "--", *cluster.command, "shard", "check",
        "--config", cluster.state_directory / "nodes" / SHARD / "config.toml",
        "--set=timeouts.port_quarantine=15s", "--set=failover.max_packet_age=2s", check=False)
    assert result.returncode == 1 and "with a longer quarantine" in result.stderr


def test_shard_lengthens_a_quarantine_that_the_packets_of_others_outlast(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1,
                            settings={"failover.max_packet_age": "2s"})
    restart_shard(cluster, {"failover.max_packet_age": "900ms", "timeouts.port_quarantine": "3s"})
    wait_until(lambda: SHARD in list_warnings(cluster).get("timing_adapted", ""),
               "status lists the adapted quarantine")


def test_shards_with_a_short_lease_wait_for_a_deposed_shards_long_one(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, settings=SHORT_TIMERS)
    restart_shard(cluster, {"failover.lease": "60s"})
    cluster.wait_for_failback(SHARD)
    time.sleep(1)  # The owner records its lease.

    cluster.partition_nodes([SHARD], ["shard-1", "shard-2", "etcd-0"])
    wait_until(lambda: all(row["owner"] != SHARD for row in cluster.get_status()["slices"]),
               f"{SHARD} is deposed")
    time.sleep(SHORT_QUARANTINE_S)  # The new owner could now bind a freed port again.
    _, report = send_admin_request(cluster, SHARD, "/v1/status", read_admin_token(cluster))
    leased_slices = {row["id"] for row in json.loads(report)["slices"] if row["has_lease"]}
    assert leased_slices
    for row in cluster.get_status()["slices"]:
        if row["id"] in leased_slices:
            assert [holder["shard"] for holder in row["lease_holders"]] == [SHARD]
