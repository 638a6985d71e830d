"""Current, outdated and rebooted shards start in an unfavorable order after a restore of etcd."""

import shutil
import signal
import time

from harness import upgrade
from harness.api import Api
from harness.traffic import find_slice
from harness.waiting import wait_until
from test_etcd_faults import run_etcdctl
from test_saved_records import get_data_directory, list_rules, save_backup, stop_shards_and_restore

SHARDS = tuple(f"shard-{index}" for index in range(5))


def get_replicas(row):
    return {row["owner"], row["buddy"]}


def wait_until_replaced(cluster, shard):
    wait_until(lambda: all(row["protected"] and shard not in get_replicas(row)
                           for row in cluster.get_status()["slices"]), f"{shard} is replaced", 30)


def start_nodes(cluster, names):
    for name in names:
        cluster.start_node(name)


def wait_until_protected(cluster):
    wait_until(lambda: all(row["protected"] for row in cluster.get_status()["slices"]),
               "every slice has two replicas", 30)


def test_outdated_and_rebooted_shards_wait_for_the_current_ones(start_cluster, start_traffic,
                                                                tmp_path):
    cluster = start_cluster(shards=5, hosts=1)
    run_etcdctl(cluster, "etcd-0", "snapshot", "save", tmp_path / "backup")
    cluster.run("cluster", "kill", "shard-4")
    wait_until_replaced(cluster, "shard-4")
    traffic = start_traffic(cluster)
    traffic.open_flows(100)
    cluster.stop_node("api-0")
    cluster.crash_node("etcd-0")
    upgrade.stop_nodes_together(cluster, SHARDS[:4], signal.SIGKILL, keeps_tables=True)
    shutil.rmtree(upgrade.get_table_directory(cluster, "shard-0"))
    shutil.rmtree(get_data_directory(cluster))
    peer_url = f"http://{cluster.describe_node('etcd-0')['address']}:2380"
    run_etcdctl(cluster, "etcd-0", "snapshot", "restore", tmp_path / "backup", "--name=etcd-0",
                f"--data-dir={get_data_directory(cluster)}", f"--initial-cluster=etcd-0={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}", "--initial-cluster-token=restored")
    cluster.start_node("etcd-0")

    start_nodes(cluster, ["shard-0", "shard-4"])
    time.sleep(2)  # A takeover needs about 0.3 s.
    start_nodes(cluster, SHARDS[1:4])
    wait_until_protected(cluster)
    traffic.audit_flows()


def test_superseded_slice_costs_no_other_table(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=5, hosts=1)
    save_backup(cluster, tmp_path / "backup")
    cluster.run("cluster", "kill", "shard-4")
    wait_until_replaced(cluster, "shard-4")
    status = cluster.get_status()
    superseded = next(row for row in status["slices"]
                      if row["native_shard"] == "shard-4" and "shard-0" not in get_replicas(row))
    traffic = start_traffic(cluster)
    flows = [flow for flow in traffic.open_flows(100) if find_slice(status, flow) != superseded]
    cluster.stop_node("api-0")
    stop_shards_and_restore(cluster, SHARDS[:4], tmp_path / "backup", rebooted_shards=["shard-0"])

    cluster.start_node("shard-0")
    cluster.run("slice", "reset", superseded["prefix"], "--both-replicas-lost")
    cluster.run("slice", "reopen", superseded["prefix"], "--lost-flows-ended")
    owner = superseded["owner"]
    start_nodes(cluster, [owner, *(shard for shard in SHARDS[1:] if shard != owner)])
    wait_until_protected(cluster)
    traffic.audit_flows(flows)
    log = (cluster.state_directory / f"logs/{owner}.log").read_text()
    assert f"without the previous process's table of slice {superseded['prefix']}" in log


def test_late_map_resets_no_flow_of_an_outdated_shard(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=5, hosts=1)
    # The backup has etcd's cluster id and the last revision that shard-4 has seen, which therefore
    # cannot detect the restore.
    prefixes = {row["prefix"] for row in cluster.get_status()["slices"]
                if row["buddy"] == "shard-4"}
    cluster.pause_node("etcd-0")
    cluster.run("cluster", "kill", "shard-4")
    shutil.copytree(get_data_directory(cluster), tmp_path / "backup")
    cluster.resume_node("etcd-0")
    wait_until_replaced(cluster, "shard-4")
    cluster.run("address", "add", "198.18.128.0/26", "--shared", "--wait")
    wait_until(lambda: len(run_etcdctl(cluster, "etcd-0", "get", "/shardnat/releases/", "--prefix",
                                       "--keys-only").split()) == 20,
               "the slices have released their former buckets", 30)
    map_version = cluster.get_status()["map_version"]
    other_nodes = ["router-0", "router-1", "host-0"]
    upgrade.stop_nodes_together(cluster, other_nodes, signal.SIGKILL)
    cluster.stop_node("api-0")
    stop_shards_and_restore(cluster, SHARDS[:4], tmp_path / "backup", rebooted_shards=["shard-0"])
    start_nodes(cluster, [*other_nodes, "shard-0", "shard-4"])
    wait_until(lambda: all(row["protected"] for row in cluster.get_status()["slices"]
                           if row["prefix"] in prefixes), "shard-4 has taken the slices over", 30)
    traffic = start_traffic(cluster)
    traffic.open_flows(200, protocols=["tcp"], wait=False)

    def list_admitted_flows():
        return [flow for flow in traffic.flows
                if flow.is_established() and any(map(flow.is_in_prefix, prefixes))]

    wait_until(lambda: len(list_admitted_flows()) >= 15, "shard-4 has admitted flows", 30)
    flows = list_admitted_flows()

    start_nodes(cluster, SHARDS[1:4])
    wait_until_protected(cluster)
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] == map_version,
               "the host has the lost map")
    traffic.audit_flows(flows)


def test_early_reopening_costs_no_table_and_no_record(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=4, hosts=1)
    rebooted_shards = SHARDS[:2]
    statuses = [cluster.get_status()]
    save_backup(cluster, tmp_path / "backup")
    cluster.run("address", "add", "198.18.128.0/28", "--shared", "--wait")
    cluster.run("policy", "add", "--tenant", 1, "allow", "tcp", "--port", 25)
    traffic = start_traffic(cluster)
    traffic.open_flows(100)
    statuses.append(cluster.wait_until_healthy())
    lost_prefixes = {row["prefix"] for status in statuses for row in status["slices"]
                     if get_replicas(row) == set(rebooted_shards)}
    cluster.stop_node("api-0")
    stop_shards_and_restore(cluster, SHARDS[:4], tmp_path / "backup", rebooted_shards)

    start_nodes(cluster, rebooted_shards)
    wait_until(lambda: any(row["closed_seconds"] for row in cluster.get_status()["slices"]),
               "a slice is reset", 30)
    cluster.run("slice", "reopen", "--all", "--lost-flows-ended")
    start_nodes(cluster, SHARDS[2:4])
    wait_until(lambda: cluster.get_status()["map_version"] == statuses[1]["map_version"],
               "etcd has the lost map")
    wait_until_protected(cluster)
    traffic.audit_flows([flow for flow in traffic.flows
                         if find_slice(statuses[1], flow)["prefix"] not in lost_prefixes])
    assert list_rules(cluster) == {("allow", 25)}


def test_crashed_shard_that_starts_first_revives_no_grant(start_cluster, tmp_path):
    cluster = start_cluster(shards=4, hosts=1)
    save_backup(cluster, tmp_path / "backup")
    api = Api(cluster)
    token = api.create_token("reader", "--scope", "tenants:read")
    cluster.run("policy", "add", "--tenant", 1, "allow", "tcp", "--port", 25)
    cluster.run("policy", "add", "--default", "deny", "tcp", "--port", 25)
    cluster.run("cluster", "kill", "shard-3")
    cluster.run("api", "token", "revoke", "reader")
    cluster.run("policy", "remove", 1, check=False)  # shard-3 cannot confirm it.
    assert list_rules(cluster) == {("deny", 25)}
    cluster.stop_node("api-0")
    stop_shards_and_restore(cluster, SHARDS[:3], tmp_path / "backup", rebooted_shards=SHARDS[:3])

    start_nodes(cluster, ["shard-3", *SHARDS[:3], "api-0"])
    wait_until_protected(cluster)
    assert list_rules(cluster) == {("deny", 25)}
    wait_until(lambda: api.send_request("GET", "/v1/tenants/1")[0] == 200, "the API is ready")
    assert api.send_request("GET", "/v1/tenants/1", token=token)[0] == 401
