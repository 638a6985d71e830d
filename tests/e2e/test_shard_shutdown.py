"""SIGTERM in a cluster with few shards, and a shard that another process replaces."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import BINARY
from harness.waiting import wait_until


def test_sigterm_of_both_active_shards_leaves_the_sessions_on_a_draining_one(start_cluster,
                                                                             start_traffic):
    cluster = start_cluster(shards=3)
    traffic = start_traffic(cluster)
    traffic.open_flows(120)
    cluster.run("shard", "drain", "shard-2")
    wait_until(lambda: all(row["buddy"] != "shard-2" for row in cluster.get_status()["slices"]),
               "shard-2 is the buddy of no slice")
    cluster.wait_until_healthy()
    stopped_shards = ["shard-0", "shard-1"]

    with ThreadPoolExecutor() as executor:
        list(executor.map(cluster.stop_node, stopped_shards))

    assert {row["owner"] for row in cluster.get_status()["slices"]} == {"shard-2"}
    for shard in stopped_shards:
        cluster.start_node(shard)
    assert not any(row["reset_count"] for row in cluster.wait_until_healthy()["slices"])
    traffic.audit_flows()


def test_simultaneous_restart_of_the_only_two_shards_loses_no_session(start_cluster, start_traffic):
    cluster = start_cluster(shards=2)
    traffic = start_traffic(cluster)
    traffic.open_flows(100)

    def restart_shard(shard):
        cluster.stop_node(shard)
        cluster.start_node(shard)

    with ThreadPoolExecutor() as executor:
        list(executor.map(restart_shard, ["shard-0", "shard-1"]))

    assert not any(row["reset_count"] for row in cluster.wait_until_healthy()["slices"])
    traffic.audit_flows()


def test_replaced_process_exits_when_it_resumes(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=3)
    traffic = start_traffic(cluster)
    traffic.open_flows(60)
    node = cluster.describe_node("shard-0")
    cluster.pause_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    settings = {"listen": f"{node['address']}:7600", "admin.listen": f"{node['address']}:7599",
                "admin.socket": tmp_path / "admin.sock", "flow_log.directory": tmp_path / "flows",
                "fast_path.session_capacity": 65536}
    cluster.spawn_in("shard-0", BINARY, "shard", "run", "--config", node["config_file"],
                     *(f"--set={key}={value}" for key, value in settings.items()),
                     start_new_session=True,
                     stderr=subprocess.DEVNULL)

    def has_failed_back():  # The status cannot be healthy: it queries the old admin socket.
        slices = cluster.get_status()["slices"]
        return {row["owner"] for row in slices if row["native_shard"] == "shard-0"} == {"shard-0"}

    wait_until(has_failed_back, "the replacement owns its native slices", 30)

    cluster.resume_node("shard-0")

    wait_until(lambda: cluster.describe_node("shard-0")["state"] != "running",
               "the replaced process has exited")
    log = Path(node["log_file"]).read_text()
    assert "process_replaced" in log and "the shutdown is complete" in log
    wait_until(has_failed_back, "the replacement owns its native slices", 30)
    traffic.open_flows(60)
    traffic.audit_flows()


def test_peers_follow_a_shard_that_restarts_with_another_listen_port(cluster):
    address = cluster.describe_node("shard-0")["address"]
    cluster.stop_node("shard-0")
    cluster.run("cluster", "start", "shard-0", "--set", f"listen={address}:7600")
    cluster.wait_for_failback("shard-0")
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "the status has no warning", 20)
