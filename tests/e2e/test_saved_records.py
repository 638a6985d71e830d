"""Shards restart with their pinned tables while etcd is replaced or restored."""

import shutil
import signal
import subprocess

import pytest

from harness import upgrade
from harness.api import Api
from harness.tenants import show_tenant
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1", "shard-2")
DEDICATED_ADDRESS = "198.18.128.0"
SHORT_QUARANTINE = {"timeouts.port_quarantine": "4s", "timeouts.port_quarantine_same_remote": "4s"}


def get_data_directory(cluster):
    return cluster.state_directory / "nodes/etcd-0/data"


def save_backup(cluster, backup):
    cluster.pause_node("etcd-0")
    shutil.copytree(get_data_directory(cluster), backup)
    cluster.resume_node("etcd-0")


def stop_shards_and_restore(cluster, shards, backup, rebooted_shards=()):
    """Leaves etcd running and `shards` stopped."""
    cluster.crash_node("etcd-0")
    upgrade.stop_nodes_together(cluster, shards, signal.SIGKILL, keeps_tables=True)
    for shard in rebooted_shards:
        shutil.rmtree(upgrade.get_table_directory(cluster, shard))
    shutil.rmtree(get_data_directory(cluster))
    if backup:
        shutil.copytree(backup, get_data_directory(cluster))
    cluster.start_node("etcd-0")


def list_rules(cluster):
    return {(rule["action"], rule["port"]) for rule in cluster.run_json("policy", "list")["rules"]}


def wait_for_repair(cluster):
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "the shards have repaired etcd", 30)
    return cluster.wait_until_healthy()


def test_shards_that_restarted_without_etcd_write_every_record_back(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1)
    api = Api(cluster)
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port", 25)
    cluster.run("address", "add", f"{DEDICATED_ADDRESS}/30", "--dedicated", "--wait")
    cluster.run("address", "allocate", "--tenant", 2, "--address", DEDICATED_ADDRESS, "--wait")
    cluster.run("tenant", "set", 1, "--session-cap", 2000)
    traffic = start_traffic(cluster)
    traffic.open_flows(40)
    cluster.stop_node("api-0")
    cluster.crash_node("etcd-0")
    shutil.rmtree(get_data_directory(cluster))
    for shard in SHARDS:
        cluster.run("cluster", "kill", shard)
        cluster.start_node(shard)
    process_ids = [cluster.describe_node(shard)["pid"] for shard in SHARDS]
    cluster.start_node("etcd-0")
    cluster.start_node("api-0")

    wait_for_repair(cluster)
    assert [cluster.describe_node(shard)["pid"] for shard in SHARDS] == process_ids
    assert list_rules(cluster) == {("deny", 25)}
    assert show_tenant(cluster)["session_cap"] == 2000
    wait_until(lambda: api.send_request("GET", "/v1/vms/1000")[0] == 200, "the API has its token")
    flows = traffic.open_flows(10, vms=["vm-2-0"])
    assert {flow.public_endpoint[0] for flow in flows} == {DEDICATED_ADDRESS}
    traffic.audit_flows()


def test_stopped_shards_complete_a_backup_but_keep_later_changes(start_cluster, start_traffic,
                                                                 tmp_path):
    cluster = start_cluster(shards=3, hosts=1)
    api = Api(cluster)
    token = api.create_token("reader", "--scope", "tenants:read")
    save_backup(cluster, tmp_path / "backup")
    cluster.run("api", "token", "revoke", "reader")
    shards = [*SHARDS, cluster.add_shard()]
    cluster.wait_until_healthy()
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port", 25)
    for session_cap in (1000, 2000, 3000):
        cluster.run("tenant", "set", 1, "--session-cap", session_cap)
    traffic = start_traffic(cluster)
    traffic.open_flows(40)
    cluster.stop_node("api-0")
    routers_and_hosts = ["router-0", "router-1", "host-0"]
    upgrade.stop_nodes_together(cluster, routers_and_hosts, signal.SIGKILL)
    stop_shards_and_restore(cluster, shards, tmp_path / "backup")
    cluster.run("tenant", "set", 1, "--session-cap", 500, check=False)  # No shard can confirm it.
    for node in [*routers_and_hosts, *shards, "api-0"]:
        cluster.start_node(node)

    status = wait_for_repair(cluster)
    assert [row["state"] for row in status["shards"]] == ["active"] * 4
    assert list_rules(cluster) == {("deny", 25)}
    assert show_tenant(cluster)["session_cap"] == 500
    wait_until(lambda: api.send_request("GET", "/v1/tenants/1")[0] == 200, "the API is ready")
    assert api.send_request("GET", "/v1/tenants/1", token=token)[0] == 401
    traffic.open_flows(60)
    traffic.audit_flows()


def test_evacuated_shard_revives_no_removed_rule_after_a_reset(start_cluster, tmp_path):
    cluster = start_cluster(shards=4, hosts=1)
    save_backup(cluster, tmp_path / "backup")
    cluster.run("policy", "add", "--tenant", 1, "allow", "tcp", "--port", 25)
    cluster.stop_node("shard-3")
    cluster.run("policy", "remove", 1, check=False)  # shard-3 cannot confirm it.
    assert list_rules(cluster) == set()
    cluster.stop_node("api-0")
    stop_shards_and_restore(cluster, SHARDS, tmp_path / "backup", rebooted_shards=SHARDS)
    for shard in SHARDS:
        cluster.start_node(shard)
    wait_until(lambda: "slice_closed" in {row["kind"] for row in cluster.get_status()["problems"]},
               "a slice is reset")

    cluster.start_node("shard-3")
    wait_until(lambda: all(row["protected"] for row in cluster.get_status()["slices"]),
               "every slice has two replicas", 30)
    assert list_rules(cluster) == set()


def test_status_reports_slices_that_lack_their_map(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, settings=SHORT_QUARANTINE)
    stop_shards_and_restore(cluster, SHARDS, backup=None, rebooted_shards=SHARDS)
    for shard in SHARDS:
        cluster.start_node(shard)
    with subprocess.Popen([*cluster.command, "shard", "add", *SHARDS]) as addition:
        try:  # It waits for the quarantine before it writes the map.
            wait_until(lambda: len(cluster.get_status()["slices"]) == 12, "the slices exist")
        finally:
            addition.kill()
    wait_until(lambda: "map_missing" in {row["kind"] for row in cluster.get_status()["problems"]},
               "status reports the missing map")
    assert cluster.run("status", "--check", check=False).returncode == 1


@pytest.mark.parametrize("reaches_etcd", [True, False], ids=["with_etcd", "without_etcd"])
def test_old_tables_do_not_replace_the_map_of_a_new_cluster(start_cluster, reaches_etcd):
    cluster = start_cluster(shards=3, hosts=1, settings=SHORT_QUARANTINE)
    cluster.run("address", "add", "198.18.128.0/28", "--shared", "--wait")
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port", 25)
    upgrade.stop_nodes_together(cluster, ["router-0", "router-1"], signal.SIGKILL)
    stop_shards_and_restore(cluster, SHARDS, backup=None, rebooted_shards=SHARDS[:2])
    for node in ["router-0", "router-1", *SHARDS[:2]]:
        cluster.start_node(node)
    cluster.run("shard", "add", *SHARDS[:2])

    if not reaches_etcd:
        cluster.partition_nodes(["shard-2"], ["etcd-0", "router-0", "router-1", *SHARDS[:2]])
        cluster.start_node("shard-2")
        cluster.heal_partitions()
        wait_until(lambda: cluster.describe_node("shard-2")["state"] != "running", "shard-2 exits")
    cluster.start_node("shard-2")
    cluster.run("shard", "add", "shard-2")
    status = cluster.wait_until_healthy()
    assert [row["native_shard"] for row in status["slices"]] == sorted(SHARDS * 4)
    assert status["map_version"] == 2 and list_rules(cluster) == set()
