"""A rolling upgrade from the previous release, and its rollback, keep every flow.

SHARDNAT_PREVIOUS_BINARY must name the `shardnat` binary of that release.
"""

import os
import time
from pathlib import Path

import pytest

from harness.cluster import BINARY, Cluster
from harness.tenants import TENANT_1_VMS, TENANT_2_VMS, open_admitted_flows, show_tenant
from harness.traffic import select_flows
from harness.waiting import wait_until

PREVIOUS_BINARY = Path(os.environ.get("SHARDNAT_PREVIOUS_BINARY", ""))

pytestmark = pytest.mark.skipif("SHARDNAT_PREVIOUS_BINARY" not in os.environ,
                                reason="SHARDNAT_PREVIOUS_BINARY is not set")


def create_clients(cluster):
    """Returns the cluster as seen through the command lines of the previous and this version."""
    return [Cluster(cluster.state_directory, binary) for binary in (PREVIOUS_BINARY, BINARY)]


def restart_node(client, name):
    """The node then runs the binary of `client`."""
    client.stop_node(name)
    client.start_node(name)
    assert Path(f"/proc/{client.describe_node(name)['pid']}/exe").samefile(client.command[0])
    wait_until(lambda: client.get_node_status(name).get("ready"), f"{name} is ready")
    client.wait_until_healthy()


def assert_no_message_was_invalid(cluster):
    for shard in cluster.get_status()["shards"]:
        assert shard["counters"]["invalid_replication_message"] == 0


@pytest.mark.parametrize("kinds", ["shards,routers,hosts", "routers,hosts,shards",
                                   "hosts,shards,routers"])
def test_upgrade_and_rollback_keep_flows_and_stored_data(start_cluster, start_traffic, kinds):
    cluster = start_cluster(binary=PREVIOUS_BINARY, settings={"timeouts.tcp_closed": "1s"})
    previous, current = create_clients(cluster)
    traffic = start_traffic(cluster)
    cluster.run("tenant", "set", 1, "--session-cap", 5000)
    traffic.open_flows(60, interval_s=0.05)
    idle_flows = traffic.open_flows(100)
    names = [node["id"] for kind in kinds.split(",") for node in cluster.get_status()[kind]]

    for client in (current, previous):
        [closed_flow] = traffic.open_flows(1, protocols=["tcp"])
        bound_time = time.time()
        traffic.close_flows([closed_flow])
        for name in names:
            restart_node(client, name)
            traffic.open_flows(16)
            # Only a shard's restart is promised to lose no packet.
            traffic.audit_flows([flow for flow in traffic.flows if flow not in idle_flows],
                                allow_loss=not name.startswith("shard"))
            traffic.reset_statistics()
            assert_no_message_was_invalid(cluster)
        endpoint = "{}:{}".format(*closed_flow.public_endpoint)
        assert not client.run_json("session", "list", "--public", endpoint)["sessions"]
        answer = client.run_json("session", "whois", endpoint, "--at", bound_time)
        assert answer["inside_port"] == closed_flow.inside_port
        assert show_tenant(client)["session_cap"] == 5000
    traffic.audit_flows()


@pytest.fixture(params=[("shard-0", "shard-2"), ("shard-1", "shard-3")], ids="+".join)
def mixed_cluster(request, start_cluster):
    """Half of the nodes are upgraded, so each slice has one replica of each version."""
    cluster = start_cluster(binary=PREVIOUS_BINARY, map_delay="3s")
    _, current = create_clients(cluster)
    for name in (*request.param, "router-0", "host-1"):
        restart_node(current, name)
    for shard in request.param:
        cluster.wait_for_failback(shard)
    wait_until(lambda: all((row["owner"] in request.param) != (row["buddy"] in request.param)
                           for row in cluster.wait_until_healthy()["slices"]),
               "the replicas of each slice have different versions")
    return cluster


@pytest.mark.parametrize("fault,recovery,duration_s",
                         [("crash", "start", 1), ("pause", "resume", 1), ("pause", "resume", 0.05)])
def test_takeover_between_versions_loses_no_packet(mixed_cluster, start_traffic, fault, recovery,
                                                   duration_s):
    traffic = start_traffic(mixed_cluster)
    flows = traffic.open_flows(60, interval_s=0.05) + traffic.open_flows(100)
    assert select_flows(mixed_cluster.get_status(), flows, owner="shard-0")
    mixed_cluster.run("cluster", fault, "shard-0")
    traffic.open_flows(40, wait=False)
    time.sleep(duration_s)
    # A crashed shard restarts with the previous version.
    mixed_cluster.run("cluster", recovery, "shard-0")
    mixed_cluster.wait_for_failback("shard-0")
    traffic.audit_flows(allow_loss=False)
    assert_no_message_was_invalid(mixed_cluster)


def test_cap_is_exact_through_placement_changes_by_both_versions(mixed_cluster, start_traffic):
    traffic = start_traffic(mixed_cluster)
    traffic.open_flows(60, interval_s=0.05, vms=TENANT_2_VMS)
    for index, client in enumerate(create_clients(mixed_cluster)):
        session_cap = 100 * (index + 1)
        client.run("tenant", "set", 1, "--session-cap", session_cap)
        assert len(open_admitted_flows(traffic, 40)) == 40
        client.add_shard()
        assert len(open_admitted_flows(traffic, 40)) == 40
        client.run("shard", "drain", f"shard-{index}")
        assert len(open_admitted_flows(traffic, 60)) == 20
        traffic.open_flows(40, vms=TENANT_2_VMS)
        tenant = show_tenant(client)
        assert tenant["session_count"] == session_cap
        sessions = client.run_json("session", "list", "--tenant", 1)["sessions"]
        assert len(sessions) == sum(flow.vm in TENANT_1_VMS for flow in traffic.flows)
        trace = client.run_json("trace", "--tenant", 1, "icmp", sessions[0]["inside"],
                                sessions[0]["remote"])
        assert trace["reason"] == "session_cap"
        for command in (["status"], ["events"], ["reload"], ["vm", "list"], ["tenant", "list"]):
            assert client.run(*command).stderr == ""

    mixed_cluster.wait_until_healthy()
    mixed_cluster.crash_node("shard-0")
    mixed_cluster.wait_until_healthy(without=["shard-0"])
    assert not open_admitted_flows(traffic, 20)
    traffic.audit_flows(allow_loss=False)
