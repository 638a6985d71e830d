"""Kernel TCP and UDP flows survive a shard's crash, pause, addition, drain and isolation."""

import os
import signal
import time
from pathlib import Path

from harness.cluster import ISOLATED_OWNER_SETTINGS
from harness.traffic import select_flows
from harness.waiting import wait_until

MAP_DELAY_S = 10


def count_handoffs(shard):
    """Returns how many slices were handed to `shard`, a result of describe_node()."""
    return Path(shard["log_file"]).read_text().count(" handoff: ")


def test_flows_survive_crash_pause_add_and_drain_with_stale_maps(start_cluster, start_traffic):
    cluster = start_cluster(map_delay=f"{MAP_DELAY_S}s")
    traffic = start_traffic(cluster)
    busy_flows = traffic.open_flows(120, interval_s=0.1)
    idle_flows = traffic.open_flows(280)
    for shard in ("shard-0", "shard-1", "shard-2"):
        assert select_flows(cluster.get_status(), busy_flows, owner=shard)
        assert select_flows(cluster.get_status(), idle_flows, owner=shard)

    def open_and_audit_flows():
        flows = traffic.open_flows(80)
        traffic.audit_flows(flows + busy_flows)
        return flows

    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    open_and_audit_flows()

    cluster.pause_node("shard-1")
    cluster.wait_until_healthy(without=["shard-0", "shard-1"])
    open_and_audit_flows()
    cluster.resume_node("shard-1")
    open_and_audit_flows()

    added_shard = cluster.add_shard()
    assert select_flows(cluster.get_status(), open_and_audit_flows(), native_shard=added_shard)

    cluster.run("shard", "drain", "shard-2")
    assert not select_flows(cluster.get_status(), open_and_audit_flows(), native_shard="shard-2")

    version = cluster.get_status()["map_version"]
    wait_until(lambda: all(row["map_version"] == version for row in cluster.get_status()["hosts"]),
               "every host has the latest map", 3 * MAP_DELAY_S)
    traffic.audit_flows()
    status = cluster.wait_until_healthy(without=["shard-0"])
    assert [shard["state"] for shard in status["shards"]] == [
        "down", "active", "draining", "active", "active"]


def test_repeated_brief_pauses_lose_nothing_and_cause_no_flapping(cluster, traffic):
    flows = traffic.open_flows(80, interval_s=0.05)
    assert select_flows(cluster.get_status(), flows, owner="shard-0")
    shard = cluster.describe_node("shard-0")
    handoff_count = count_handoffs(shard)
    # Lengths on both sides of the timeouts, for longer than the hold-down.
    for length_ms in 2 * [10, 25, 30, 35, 40, 45, 50, 60, 70, 100, 200, 300]:
        os.kill(shard["pid"], signal.SIGSTOP)
        time.sleep(length_ms / 1000)
        os.kill(shard["pid"], signal.SIGCONT)
        time.sleep(0.3)
    assert count_handoffs(shard) == handoff_count
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.audit_flows(allow_loss=False)


def test_draining_shard_keeps_old_flows_and_is_drained_after_the_last(start_cluster, start_traffic):
    cluster = start_cluster(map_delay=f"{MAP_DELAY_S}s",
                            settings={"timeouts.udp": "4s", "timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    old_flows = select_flows(status, traffic.open_flows(160, interval_s=0.2), owner="shard-0")
    assert {flow.protocol for flow in old_flows} == {"tcp", "udp"}

    cluster.run("shard", "drain", "shard-0")
    assert not select_flows(status, traffic.open_flows(80, interval_s=0.2), owner="shard-0")
    traffic.audit_flows(allow_loss=False)
    progress = cluster.run("shard", "drain", "shard-0", "--wait", "--timeout=2s", check=False)
    assert progress.returncode == 1
    assert f"({len(old_flows)} on shard-0) remain" in progress.stderr

    traffic.close_flows(old_flows[1:])
    wait_until(lambda: cluster.get_node_status("shard-0")["session_count"] == 1,
               "shard-0 has one session left")
    time.sleep(2)
    assert cluster.get_node_status("shard-0")["state"] == "draining"
    traffic.audit_flows(old_flows[:1], allow_loss=False)

    traffic.close_flows(old_flows[:1])
    cluster.run("shard", "drain", "shard-0", "--wait", "--timeout=30s")
    assert cluster.get_node_status("shard-0")["state"] == "drained"

    cluster.run("shard", "undrain", "shard-0", "--wait", "--timeout=30s")
    assert select_flows(status, traffic.open_flows(80, interval_s=0.2), owner="shard-0")
    traffic.audit_flows(allow_loss=False)


def test_shard_cut_from_all_others_refuses_new_flows_and_serves_old_ones(start_cluster,
                                                                         start_traffic):
    cluster = start_cluster(settings=ISOLATED_OWNER_SETTINGS)
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    old_flows = traffic.open_flows(80, interval_s=0.1) + traffic.open_flows(80)
    session_count = len(select_flows(status, old_flows, owner="shard-0"))
    assert session_count > 0

    cluster.partition_nodes(["shard-0"], ["shard-1", "shard-2", "shard-3"])
    wait_until(lambda: all(row["protected"] == (row["native_shard"] != "shard-0")
                           and row["buddy"] != "shard-0" for row in cluster.get_status()["slices"]),
               "only the slices of shard-0 are unprotected")
    new_flows = traffic.open_flows(120, wait=False)
    time.sleep(3)
    admitted = [flow for flow in new_flows if flow.is_established()]
    refused_count = len(new_flows) - len(admitted)
    assert admitted and refused_count > 0
    assert not select_flows(status, admitted, owner="shard-0")
    shard = cluster.get_node_status("shard-0")
    assert shard["refused"]["buddy_unreachable"] >= refused_count
    assert shard["session_count"] == session_count
    traffic.audit_flows(old_flows, allow_loss=False)

    cluster.heal_partitions()
    cluster.wait_until_healthy()
    traffic.audit_flows()
