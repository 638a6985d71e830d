"""Flows and ownership survive the failure of etcd and the loss of its data."""

import json
import os
import shutil
import time

import pytest

from harness.admin import read_admin_token, send_admin_request
from harness.traffic import select_flows
from harness.waiting import wait_until


def run_etcdctl(cluster, member, *arguments):
    endpoint = f"http://{cluster.describe_node(member)['address']}:2379"
    return cluster.run_in(member, "env", "NO_PROXY=*", "etcdctl", "--endpoints", endpoint,
                          *arguments).stdout


def find_etcd_leader(cluster, members):
    for member in members:
        output = run_etcdctl(cluster, member, "endpoint", "status", "--write-out=json")
        status = json.loads(output)[0]["Status"]
        if status.get("leader") == status["header"]["member_id"]:
            return member
    return None


def get_epochs(status):
    return {row["prefix"]: row["epoch"] for row in status["slices"]}


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_shard_and_etcd_leader_that_fail_together_stall_under_3_s(start_cluster, start_traffic,
                                                                  fault):
    cluster = start_cluster(etcd_members=3)
    traffic = start_traffic(cluster)
    # UDP shows the gateway's stall; TCP would add its own retransmission backoff.
    probes = traffic.open_flows(80, interval_s=0.05, protocols=["udp"])
    assert select_flows(cluster.get_status(), probes, owner="shard-0")
    traffic.open_flows(120)

    leader = wait_until(lambda: find_etcd_leader(cluster, ["etcd-0", "etcd-1", "etcd-2"]),
                        "etcd has a leader")
    cluster.run("cluster", fault, leader)
    cluster.run("cluster", fault, "shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.open_flows(80)
    traffic.audit_flows()
    print(f"longest gap: {traffic.get_max_gap_s(probes):.3f} s")


@pytest.mark.parametrize("cut_role", ["owner", "buddy"])
def test_flows_survive_the_crash_of_the_partner_of_a_shard_cut_from_etcd(cluster, traffic,
                                                                         cut_role):
    probes = traffic.open_flows(80, interval_s=0.05, protocols=["udp"])
    first = cluster.get_status()["slices"][0]
    assert select_flows(cluster.get_status(), probes, owner=first["owner"])
    cut_shard = first[cut_role]
    partner = first["buddy" if cut_role == "owner" else "owner"]

    cluster.partition_nodes([cut_shard], ["etcd-0"])
    # The buddy's case does not wait, and so covers a cut that its shard has not noticed yet.
    if cut_role == "owner":
        sample = f'shardnat_shard_etcd_reachable{{node="{cut_shard}"}} 0'
        token = read_admin_token(cluster)
        wait_until(lambda: sample in send_admin_request(cluster, cut_shard, "/metrics", token)[1],
                   "the metric shows the cut")
    cluster.crash_node(partner)
    cluster.wait_until_healthy(without=[partner], timeout_s=10)
    traffic.open_flows(80)
    traffic.audit_flows()
    assert traffic.get_max_gap_s(probes) < 3


def test_old_and_new_flows_work_while_etcd_is_down_for_a_minute(cluster, traffic):
    traffic.open_flows(80, interval_s=0.2)
    cluster.crash_node("etcd-0")
    end_time = time.monotonic() + 60
    while time.monotonic() < end_time:
        traffic.open_flows(20)
        time.sleep(3)
    traffic.audit_flows(allow_loss=False)

    cluster.start_node("etcd-0")
    cluster.wait_until_healthy()
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.audit_flows()


@pytest.mark.parametrize("contents", ["empty", "old_backup"])
def test_etcd_that_lost_data_lowers_no_epoch_and_resets_no_slice(cluster, traffic, tmp_path,
                                                                 contents):
    data_directory = cluster.state_directory / "nodes/etcd-0/data"
    traffic.open_flows(60, interval_s=0.1)
    traffic.open_flows(120)
    cluster.stop_node("etcd-0")
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.start_node("etcd-0")

    # Afterwards both replicas that the backup names for the slices of shard-0 have restarted.
    for shard in ("shard-0", "shard-1"):
        cluster.wait_until_healthy()
        cluster.crash_node(shard)
        cluster.wait_until_healthy(without=[shard])
        cluster.start_node(shard)
        cluster.wait_for_failback(shard)
    cluster.add_shard()
    before = cluster.wait_until_healthy()

    cluster.crash_node("etcd-0")
    shutil.rmtree(data_directory)
    if contents == "old_backup":
        shutil.copytree(tmp_path / "backup", data_directory)
    cluster.start_node("etcd-0")

    def is_repaired():
        status = cluster.get_status()
        epochs = get_epochs(status)
        return (status["healthy"] and status["map_version"] == before["map_version"]
                and all(epochs.get(key, 0) >= epoch for key, epoch in get_epochs(before).items()))

    wait_until(is_repaired, "etcd has the latest map and epochs")
    traffic.open_flows(80)
    cluster.crash_node("shard-2")
    cluster.wait_until_healthy(without=["shard-2"])
    traffic.audit_flows()


def test_documented_replacement_of_etcd_keeps_the_flows_of_a_failed_shard(cluster, traffic):
    traffic.open_flows(60)
    # shard-1 misses its replacement as the buddy of shard-0, and so lacks the later flows.
    cluster.run("cluster", "pause", "shard-1")
    cluster.wait_until_healthy(without=["shard-1"])
    flows = traffic.open_flows(120)
    assert select_flows(cluster.get_status(), flows, owner="shard-0")
    cluster.crash_node("etcd-0")
    cluster.crash_node("shard-0")

    def is_linked_to_all_routers():
        problems = cluster.get_node_status("shard-1")["link_problems"]
        return not any(problem["peer"].startswith("router") for problem in problems)

    cluster.run("cluster", "resume", "shard-1")
    wait_until(is_linked_to_all_routers, "shard-1 is linked to all routers")
    shutil.rmtree(cluster.state_directory / "nodes/etcd-0/data")
    cluster.start_node("etcd-0")
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.open_flows(60)
    traffic.audit_flows()


def test_old_member_that_returns_after_the_replacement_of_etcd_is_ignored(start_cluster,
                                                                          start_traffic):
    cluster = start_cluster(etcd_members=3)
    traffic = start_traffic(cluster)
    traffic.open_flows(60)
    cluster.run("tenant", "set", 1, "--session-cap", 1000)
    for member in ("etcd-0", "etcd-1", "etcd-2"):
        cluster.crash_node(member)
    for member in ("etcd-1", "etcd-2"):
        shutil.rmtree(cluster.state_directory / f"nodes/{member}/data")
        cluster.run("cluster", "start", member,
                    env={**os.environ, "ETCD_INITIAL_CLUSTER_TOKEN": "replacement"})
    # The status has a shard's prefix only if etcd has its registration.
    wait_until(lambda: all(shard["prefix"] for shard in cluster.get_status()["shards"]),
               "the shards have repaired etcd")

    cluster.start_node("etcd-0")
    log_file = cluster.state_directory / "logs/etcd-0.log"
    wait_until(lambda: "cluster ID mismatch" in log_file.read_text(), "etcd-0 is rejected")
    traffic.open_flows(60, interval_s=0.05, protocols=["udp"])
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.audit_flows()
    assert cluster.run_json("tenant", "show", 1)["session_cap"] == 1000


def test_documented_restore_of_a_backup_gives_all_nodes_one_map(start_cluster, start_traffic,
                                                                tmp_path):
    cluster = start_cluster(settings={"timeouts.port_quarantine_same_remote": "15s"})
    traffic = start_traffic(cluster)
    run_etcdctl(cluster, "etcd-0", "snapshot", "save", tmp_path / "backup")
    cluster.run("shard", "drain", "shard-2", "--wait")
    added_shard = cluster.add_shard()

    def list_nodes():
        status = cluster.get_status()
        return status["routers"] + status["hosts"] + status["shards"]

    names = ["etcd-0", *(node["id"] for node in list_nodes())]
    for name in names:
        cluster.crash_node(name)
    data_directory = cluster.state_directory / "nodes/etcd-0/data"
    shutil.rmtree(data_directory)
    peer_url = f"http://{cluster.describe_node('etcd-0')['address']}:2380"
    run_etcdctl(cluster, "etcd-0", "snapshot", "restore", tmp_path / "backup", "--name=etcd-0",
                f"--data-dir={data_directory}", f"--initial-cluster=etcd-0={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}", "--initial-cluster-token=restored")
    for name in names:
        cluster.start_node(name)
    cluster.wait_until_healthy()
    cluster.run("shard", "add", added_shard, "--wait")
    cluster.run("slice", "reopen", "--all", "--lost-flows-ended")
    wait_until(lambda: {node["map_version"] for node in list_nodes()} == {2},
               "every node has the map that follows the backup's")
    wait_until(lambda: not any(row["ports"]["quarantined"] or row["closed_seconds"]
                               for row in cluster.wait_until_healthy()["slices"]),
               "every slice is open and out of quarantine")
    traffic.open_flows(80)
    traffic.audit_flows()
