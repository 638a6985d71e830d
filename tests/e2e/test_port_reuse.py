"""No restart, drain or removal shortens a closure or a port quarantine."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import upgrade
from harness.cluster import SERVER_ADDRESS
from harness.traffic import find_slice, select_flows
from harness.waiting import wait_until

QUARANTINE_S = 4
SAME_REMOTE_QUARANTINE_S = 12
REOPEN_COMMAND = "slice reopen --all --lost-flows-ended"
SHARDS = ("shard-0", "shard-1", "shard-2")


def get_settings(same_remote_quarantine_s):
    return {"failover.lease": "2s", "timeouts.port_quarantine": f"{QUARANTINE_S}s",
            "timeouts.port_quarantine_same_remote": f"{same_remote_quarantine_s}s"}


def restart_shards_together(cluster):
    # Without etcd no shard can replace another in between.
    cluster.pause_node("etcd-0")
    upgrade.stop_nodes_together(cluster, SHARDS, signal.SIGKILL)
    cluster.resume_node("etcd-0")
    for shard in SHARDS:
        cluster.start_node(shard)
    return cluster.wait_until_healthy()


def open_and_close_flows(traffic, flow_count, **options):
    """Returns the flows that were admitted. `options` go to Traffic.open_flows()."""
    flows = traffic.open_flows(flow_count, protocols=["tcp"], wait=False, **options)
    wait_until(lambda: all(flow.is_established() or flow.error for flow in flows),
               "each flow is established or refused")
    traffic.close_flows(flows)
    return [flow for flow in flows if flow.is_established()]


def count_admitted_flows(traffic, flow_count):
    return len(open_and_close_flows(traffic, flow_count))


@pytest.mark.parametrize("shard_count", [3, 4], ids=["all_restarted", "others_drained"])
def test_closure_of_every_active_slice_lasts_until_the_operator_ends_it(start_cluster,
                                                                        start_traffic, shard_count):
    cluster = start_cluster(shards=shard_count, hosts=1, addresses_per_shard=1,
                            settings=get_settings(QUARANTINE_S))
    traffic = start_traffic(cluster)
    traffic.open_flows(30, protocols=["udp"])
    ring = [(f"shard-{index}", f"shard-{(index + 1) % shard_count}")
            for index in range(shard_count)]
    wait_until(lambda: [(row["owner"], row["buddy"])
                        for row in cluster.get_status()["slices"]] == ring,
               "every slice has its preferred replicas")
    for row in restart_shards_together(cluster)["slices"]:
        if row["reset_count"] == 0:
            cluster.run("shard", "drain", row["native_shard"])
    time.sleep(QUARANTINE_S + 1)

    assert count_admitted_flows(traffic, 30) == 0
    problem, = (row for row in cluster.get_status()["problems"] if row["kind"] == "slice_closed")
    assert problem["severity"] == "critical"
    assert f"`shardnat {REOPEN_COMMAND}`" in problem["message"]

    assert cluster.run("slice", "reopen", "--all", check=False).returncode == 1
    for selection in ([], ["--all", "198.18.0.0/32"]):
        result = cluster.run("slice", "reopen", *selection, "--lost-flows-ended", check=False)
        assert result.returncode == 2
    cluster.run(*REOPEN_COMMAND.split())
    wait_until(lambda: count_admitted_flows(traffic, 30) == 30, "all new flows are admitted")


def test_status_is_unhealthy_while_every_slice_is_closed_or_in_quarantine(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, addresses_per_shard=1)
    statuses = {"slice_closed": restart_shards_together(cluster)}
    cluster.run(*REOPEN_COMMAND.split())
    wait_until(lambda: not any(row["closed_seconds"]
                               for row in cluster.wait_until_healthy()["slices"]),
               "every slice is open")
    statuses["ports_exhausted"] = cluster.wait_until_healthy()
    for kind, status in statuses.items():
        assert [row["kind"] for row in status["problems"]
                if row["severity"] == "critical"] == [kind]
        assert not status["healthy"]


def test_prefix_that_is_added_again_gets_no_flow_during_the_same_remote_quarantine(start_cluster,
                                                                                   start_traffic):
    cluster = start_cluster(shards=3, hosts=1, settings=get_settings(SAME_REMOTE_QUARANTINE_S)
                            | {"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    assert select_flows(status, traffic.open_flows(80, protocols=["tcp"]), native_shard="shard-0")
    close_time = time.monotonic()
    traffic.close_flows(traffic.flows)
    for action in ("drain", "remove", "add"):
        cluster.run("shard", action, "shard-0", "--wait")
    assert time.monotonic() - close_time > SAME_REMOTE_QUARANTINE_S
    assert select_flows(status, traffic.open_flows(80), native_shard="shard-0")


def test_prefix_that_is_added_again_reuses_no_port_early_towards_the_same_server(start_cluster,
                                                                                 start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, addresses_per_shard=1,
                            settings=get_settings(SAME_REMOTE_QUARANTINE_S)
                            | {"timeouts.tcp_closed": "1s", "ports.last": 1151})
    traffic = start_traffic(cluster)
    old_flows = traffic.open_flows(40, protocols=["tcp"], server_address=SERVER_ADDRESS)
    status = cluster.get_status()
    shard = find_slice(status, old_flows[0])["native_shard"]
    old_endpoints = {flow.public_endpoint
                     for flow in select_flows(status, old_flows, native_shard=shard)}
    close_time = time.monotonic()
    traffic.close_flows(old_flows)
    for action in ("drain", "remove"):
        cluster.run("shard", action, shard, "--wait")

    def list_reuse_times():
        flows = open_and_close_flows(traffic, 8, server_address=SERVER_ADDRESS)
        return [flow.start_time + flow.connect_time_s for flow in flows
                if flow.public_endpoint in old_endpoints]

    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.run, "shard", "add", shard, "--wait")
        reuse_times = wait_until(list_reuse_times, "a new flow has an old public endpoint",
                                 interval_s=0.25)
        assert min(reuse_times) - close_time > SAME_REMOTE_QUARANTINE_S
        addition.result()


def test_reopened_slices_admit_no_flow_during_the_same_remote_quarantine(start_cluster,
                                                                         start_traffic):
    cluster = start_cluster(shards=3, hosts=1, addresses_per_shard=1,
                            settings=get_settings(SAME_REMOTE_QUARANTINE_S))
    traffic = start_traffic(cluster)
    loss_time = time.monotonic()
    for row in restart_shards_together(cluster)["slices"]:
        cluster.run("slice", "reopen", row["prefix"], "--lost-flows-ended")
    wait_until(lambda: count_admitted_flows(traffic, 4), "a flow is admitted", interval_s=0.5)
    assert time.monotonic() - loss_time > SAME_REMOTE_QUARANTINE_S
