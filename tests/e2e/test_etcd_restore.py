"""Operators' commands, hosts and ports after etcd has returned empty or from a backup."""

import re
import shutil
import signal
import time

import pytest

from harness import upgrade
from harness.admin import read_admin_token, send_admin_request
from harness.known_issues import check_promise, known_issue
from harness.tenants import show_tenant
from harness.vms import distribute_keys, get_cluster_key_path, get_vm_states, list_node_names
from harness.waiting import wait_until

QUARANTINE_S = 4
SETTINGS = {"failover.lease": "2s", "timeouts.port_quarantine": f"{QUARANTINE_S}s",
            "timeouts.port_quarantine_same_remote": f"{QUARANTINE_S}s"}
SHARDS = ("shard-0", "shard-1", "shard-2")


def save_backup(cluster, backup):
    cluster.stop_node("etcd-0")
    shutil.copytree(cluster.state_directory / "nodes/etcd-0/data", backup)
    cluster.start_node("etcd-0")
    cluster.wait_until_healthy()


def replace_etcd(cluster, stopped_shards=(), backup=None):
    """Routers and hosts keep running."""
    cluster.crash_node("etcd-0")
    upgrade.stop_nodes_together(cluster, stopped_shards, signal.SIGKILL)
    data_directory = cluster.state_directory / "nodes/etcd-0/data"
    shutil.rmtree(data_directory)
    if backup:
        shutil.copytree(backup, data_directory)
    cluster.start_node("etcd-0")


def wait_for_repair(cluster):
    wait_until(lambda: all(row["prefix"] for row in cluster.wait_until_healthy()["shards"]),
               "the shards have repaired etcd")


def delete_flow_logs(cluster, shards):
    for shard in shards:
        shutil.rmtree(cluster.state_directory / "nodes" / shard / "flow-log")


def reopen_slices(cluster):
    cluster.run("slice", "reopen", "--all", "--lost-flows-ended")
    wait_until(lambda: not any(row["ports"]["quarantined"] or row["closed_seconds"]
                               for row in cluster.wait_until_healthy()["slices"]),
               "every slice is open and out of quarantine")


def omit_from_operator_config(cluster, shards):
    path = cluster.state_directory / "operator.toml"
    head, *tables = path.read_text().split("[[nodes]]")
    kept_tables = [table for table in tables if not any(shard in table for shard in shards)]
    assert len(kept_tables) == len(tables) - len(shards)
    path.write_text("[[nodes]]".join([head, *kept_tables]))


def test_removed_shard_that_only_etcd_lists_can_be_added_again(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    omit_from_operator_config(cluster, SHARDS)
    for action in ("drain", "remove", "add"):
        cluster.run("shard", action, "shard-2", "--wait")
    assert cluster.get_node_status("shard-2")["state"] == "active"


@pytest.mark.parametrize("omitted_shards", [(), SHARDS], ids=["listed", "only_in_etcd"])
def test_shard_is_not_added_before_the_others_have_repaired_etcd(start_cluster, start_traffic,
                                                                 omitted_shards):
    cluster = start_cluster(shards=4, hosts=1, settings={
        "timeouts.port_quarantine_same_remote": "15s"})
    for action in ("drain", "remove"):
        cluster.run("shard", action, "shard-3", "--wait")
    cluster.stop_node("shard-3")
    if omitted_shards:
        omit_from_operator_config(cluster, omitted_shards)
    traffic = start_traffic(cluster)
    traffic.open_flows(60)
    # Without a link to the others, shard-3 relays none of their writes.
    cluster.partition_nodes(SHARDS, ["etcd-0", "shard-3"])
    replace_etcd(cluster)
    cluster.start_node("shard-3")

    result = cluster.run("shard", "add", "shard-3", check=False)
    assert result.returncode == 1 and "etcd has lost data" in result.stderr
    cluster.heal_partitions()
    wait_for_repair(cluster)
    traffic.open_flows(60)
    traffic.audit_flows()


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_queries_give_no_wrong_answer_before_etcd_is_repaired(start_cluster, start_traffic, fabric):
    cluster = start_cluster(shards=3, hosts=1, fabric=fabric)
    cluster.run("tenant", "set", 1, "--session-cap", 100)
    start_traffic(cluster).open_flows(4)
    public_endpoint = cluster.run_json("session", "list")["sessions"][0]["public"]
    omit_from_operator_config(cluster, SHARDS)
    cluster.partition_nodes(SHARDS, ["etcd-0"])
    replace_etcd(cluster)

    answer = cluster.run_json("session", "whois", public_endpoint, check=False)
    assert answer["result"] == "unknown"
    for command in ("session list", "tenant list", "tenant show 1", "api token list"):
        result = cluster.run(*command.split(), check=False)
        assert result.returncode == 1 and "etcd has lost data" in result.stderr, command


def test_reload_and_refresh_fail_if_only_a_silent_etcd_lists_a_shard(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, [node for node in list_node_names(cluster) if node != "shard-2"])
    omit_from_operator_config(cluster, ["shard-2"])
    cluster.crash_node("etcd-0")
    for command in ("reload", "vm refresh"):
        result = cluster.run(*command.split(), check=False)
        assert result.returncode == 1 and "nor etcd lists shard-2" in result.stderr, command


def test_change_that_succeeds_before_etcd_is_repaired_is_kept(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    for session_cap in (100, 200):
        cluster.run("tenant", "set", 1, "--session-cap", session_cap)
    cluster.crash_node("host-0")
    cluster.partition_nodes(SHARDS, ["etcd-0"])
    replace_etcd(cluster)

    cluster.run("vm", "detach", 1000, "--force")
    for command in ("tenant set 1 --session-cap 300", "slice reopen --all --lost-flows-ended"):
        result = cluster.run(*command.split(), check=False)
        assert result.returncode == 1 and "etcd has lost data" in result.stderr, command
    cluster.heal_partitions()
    cluster.start_node("host-0")
    wait_for_repair(cluster)
    assert show_tenant(cluster)["session_cap"] == 200
    cluster.run("vm", "refresh")
    assert get_vm_states(cluster, 1000) == {}


def test_refresh_before_etcd_is_repaired_keeps_a_forced_detach(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    cluster.crash_node("host-0")
    cluster.run("vm", "detach", 1000, "--force")
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 1000) == {"host-0": "rejected"},
               "the shards have the detach")
    cluster.crash_node("host-0")
    listen = f"{cluster.describe_node('host-0')['address']}:7600"
    cluster.run("cluster", "start", "host-0", f"--set=listen={listen}")
    cluster.partition_nodes(SHARDS, ["etcd-0"])
    replace_etcd(cluster)

    result = cluster.run("vm", "refresh", check=False)
    vms = cluster.run_json("vm", "list", check=False)["vms"]  # It fails until etcd is repaired.
    assert vms and not any(vm["id"] == 1000 and vm["state"] == "accepted" for vm in vms)
    assert result.returncode == 1 and "etcd has lost data" in result.stderr
    cluster.heal_partitions()
    wait_until(lambda: cluster.run("vm", "refresh", check=False).returncode == 0,
               "the shards have repaired etcd")
    assert get_vm_states(cluster, 1000) == {}


def test_running_hosts_adopt_the_map_of_a_restored_backup(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    save_backup(cluster, tmp_path / "backup")
    added_shard = cluster.add_shard()
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] == 2, "host-0 has map 2")
    replace_etcd(cluster, [*SHARDS, added_shard], tmp_path / "backup")
    for shard in SHARDS:
        cluster.start_node(shard)
    cluster.wait_until_healthy()
    reopen_slices(cluster)
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] == 1, "host-0 has map 1")
    start_traffic(cluster).open_flows(80)


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_running_hosts_adopt_a_new_map_with_the_version_of_the_lost_one(
        start_cluster, start_traffic, fabric):
    cluster = start_cluster(shards=4, hosts=1, fabric=fabric, settings=SETTINGS)
    replace_etcd(cluster, [*SHARDS, "shard-3"])
    for shard in SHARDS:
        cluster.start_node(shard)
    time.sleep(5)  # Exceeds a host's hello interval and rollback delay.
    cluster.run("shard", "add", *SHARDS)
    cluster.wait_until_healthy()
    reopen_slices(cluster)
    traffic = start_traffic(cluster)

    def count_newly_cached_flows():
        previous_count = cluster.get_node_status("host-0")["cached_flow_count"]
        traffic.open_flows(40)
        return cluster.get_node_status("host-0")["cached_flow_count"] - previous_count

    # A host caches each flow that was relayed, as 15 of 16 are under the lost map.
    wait_until(lambda: count_newly_cached_flows() < 10, "host-0 uses the new map", 5, interval_s=1)


def test_forced_removal_of_a_retired_shard_that_a_backup_names_unblocks_new_flows(
        start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=4, hosts=1, settings=SETTINGS)
    save_backup(cluster, tmp_path / "backup")
    replace_etcd(cluster, [*SHARDS, "shard-3"], tmp_path / "backup")
    for shard in SHARDS:
        cluster.start_node(shard)
    cluster.run("shard", "remove", "shard-3", "--force")
    cluster.wait_until_healthy()
    reopen_slices(cluster)
    start_traffic(cluster).open_flows(80)


def test_reset_of_slices_whose_replicas_were_both_retired_unblocks_new_flows(
        start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=4, hosts=1, settings=SETTINGS)
    cluster.run("shard", "evacuate", "shard-0", "--wait")
    save_backup(cluster, tmp_path / "backup")
    slices = cluster.get_status()["slices"]
    retired_shards = {slices[0]["owner"], slices[0]["buddy"]}
    replace_etcd(cluster, [*SHARDS, "shard-3"], tmp_path / "backup")
    for shard in {*SHARDS, "shard-3"} - retired_shards:
        cluster.start_node(shard)
    cluster.run("shard", "undrain", "shard-0")
    for shard in retired_shards:
        cluster.run("shard", "remove", shard, "--force")
    for row in slices:
        if {row["owner"], row["buddy"]} == retired_shards - {row["native_shard"]}:
            cluster.run("slice", "reset", row["prefix"], "--both-replicas-lost")
    cluster.wait_until_healthy()
    reopen_slices(cluster)
    start_traffic(cluster).open_flows(40)


@pytest.mark.parametrize("contents", ["empty", "old_backup"])
def test_prefix_whose_slices_etcd_has_lost_is_added_closed(start_cluster, start_traffic, tmp_path,
                                                           contents):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    save_backup(cluster, tmp_path / "backup")
    shards = [*SHARDS, cluster.add_shard()]
    traffic = start_traffic(cluster)
    traffic.close_flows(traffic.open_flows(60, protocols=["udp"]))
    replace_etcd(cluster, shards, tmp_path / "backup" if contents == "old_backup" else None)
    for shard in shards:
        cluster.start_node(shard)
    cluster.run("shard", "add", *shards)
    assert all(row["closed_seconds"] > 7000 for row in cluster.wait_until_healthy()["slices"])
    _, metrics = send_admin_request(cluster, "shard-0", "/metrics", read_admin_token(cluster))
    assert re.search(r"^shardnat_slice_closed_seconds\{.*\} [1-9]", metrics, re.MULTILINE)
    reopen_slices(cluster)
    traffic.open_flows(80)


@pytest.mark.parametrize("evidence", ["one_disk", "host"])
def test_lost_prefix_is_added_closed_without_its_disk(start_cluster, evidence):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    replace_etcd(cluster, SHARDS)
    delete_flow_logs(cluster, SHARDS if evidence == "host" else SHARDS[1:])
    if evidence == "one_disk":
        omit_from_operator_config(cluster, ["host-0"])
    for shard in SHARDS:
        cluster.start_node(shard)
    cluster.run("shard", "add", *SHARDS[:2])
    time.sleep(5)  # The host replaces its map by one without the last shard's prefix.
    cluster.run("shard", "add", SHARDS[2])
    assert all(row["closed_seconds"] > 7000 for row in cluster.wait_until_healthy()["slices"])


@pytest.mark.parametrize("has_backup", [False, True])
def test_closure_outlasts_a_tenant_timeout_that_etcd_has_lost(start_cluster, tmp_path, has_backup):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    save_backup(cluster, tmp_path / "backup")
    path, = cluster.state_directory.glob("nodes/shard-0/**/used-prefix")
    cluster.run("tenant", "set", 1, "--udp-timeout=10h")
    wait_until(lambda: "longest_timeout_ns 36000000000000" in path.read_text(),
               "shard-0 has recorded the timeout")
    replace_etcd(cluster, SHARDS, tmp_path / "backup" if has_backup else None)
    for shard in SHARDS:
        cluster.start_node(shard)
    cluster.run("shard", "add", *SHARDS)
    assert all(row["closed_seconds"] > 35_000 for row in cluster.wait_until_healthy()["slices"])


def set_tenant_timeout(cluster, path):
    cluster.run("tenant", "set", 1, "--udp-timeout=10h")
    wait_until(lambda: "longest_timeout_ns 36000000000000" in path.read_text(),
               "shard-0 has recorded the timeout")


def test_closure_outlasts_a_lost_timeout_of_a_tenant_that_was_changed_since(start_cluster,
                                                                            tmp_path):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    save_backup(cluster, tmp_path / "backup")
    path, = cluster.state_directory.glob("nodes/shard-0/**/used-prefix")
    set_tenant_timeout(cluster, path)
    replace_etcd(cluster, SHARDS, tmp_path / "backup")
    for timeout in ("1h", "2h"):  # The tenant's generation then exceeds the lost one.
        cluster.run("tenant", "set", 1, f"--tcp-established-timeout={timeout}", check=False)
    assert "2h" in cluster.run("tenant", "show", 1, check=False).stdout
    for shard in SHARDS:
        cluster.start_node(shard)
    assert all(row["closed_seconds"] > 35_000 for row in cluster.wait_until_healthy()["slices"])


@pytest.mark.parametrize("deletes_recorded_timeout", [
    pytest.param(True, id="workaround"),
    pytest.param(False, id="plain", marks=known_issue("it equals a timeout that etcd has lost"))])
def test_timeout_that_was_lowered_while_a_shard_was_stopped_lengthens_no_closure(
        start_cluster, deletes_recorded_timeout):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    path, = cluster.state_directory.glob("nodes/shard-0/**/used-prefix")
    set_tenant_timeout(cluster, path)
    cluster.stop_node("shard-0")
    cluster.run("tenant", "set", 1, "--udp-timeout=default")
    other_paths = set(cluster.state_directory.glob("nodes/*/**/used-prefix")) - {path}
    wait_until(lambda: all("longest_timeout_ns 0" in other.read_text() for other in other_paths),
               "the running shards have recorded the change")
    if deletes_recorded_timeout:
        path.write_text(re.sub(r"longest_timeout_ns \d+\n", "", path.read_text()))
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    upgrade.stop_nodes_together(cluster, SHARDS, signal.SIGKILL)
    for shard in SHARDS:
        cluster.start_node(shard)
    closed_seconds = [row["closed_seconds"] for row in cluster.wait_until_healthy()["slices"]]
    assert min(closed_seconds) > 7000
    check_promise(max(closed_seconds) < 9000, closed_seconds)


def test_slice_that_had_no_buddy_in_the_backup_is_reset_closed(start_cluster, tmp_path):
    cluster = start_cluster(shards=3, hosts=1, settings=SETTINGS)
    replace_etcd(cluster, SHARDS)
    delete_flow_logs(cluster, SHARDS)
    omit_from_operator_config(cluster, ["host-0"])  # The start then equals a first installation.
    for shard in SHARDS:
        cluster.start_node(shard)
    cluster.run("shard", "add", SHARDS[0])
    cluster.stop_node("etcd-0")
    shutil.copytree(cluster.state_directory / "nodes/etcd-0/data", tmp_path / "backup")
    cluster.start_node("etcd-0")
    cluster.run("shard", "add", *SHARDS)
    assert not any(row["closed_seconds"] for row in cluster.wait_until_healthy()["slices"])

    nodes = [*SHARDS, "router-0", "router-1"]
    replace_etcd(cluster, nodes, tmp_path / "backup")
    for node in nodes:
        cluster.start_node(node)
    cluster.run("shard", "add", *SHARDS)
    assert all(row["closed_seconds"] > 7000 for row in cluster.wait_until_healthy()["slices"])
