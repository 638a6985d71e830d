"""Failback, evacuation, removal and reset, on real processes with kernel TCP and UDP flows."""

import time

import pytest

from harness.cluster import ONE_BUDDY_SETTINGS
from harness.traffic import select_flows
from harness.tokens import use_wrong_token
from harness.waiting import wait_until

SHORT_HOLD_DOWN = {"failover.hold_down": "1s"}
SHORT_QUARANTINE = {"failover.lease": "2s", "timeouts.port_quarantine": "4s",
                    "timeouts.port_quarantine_same_remote": "4s"}


def get_replicas(status):
    return {row["prefix"]: (row["owner"], row["buddy"]) for row in status["slices"]}


def open_busy_and_idle_flows(cluster, traffic):
    """Returns the status, in which shard-0 owns flows of both kinds."""
    status = cluster.get_status()
    for flows in (traffic.open_flows(80, interval_s=0.02), traffic.open_flows(120)):
        assert select_flows(status, flows, owner="shard-0")
    return status


@pytest.mark.parametrize("shard_count", [2, 4])
def test_restarted_shard_gets_its_roles_back_without_loss(start_cluster, start_traffic,
                                                          shard_count):
    cluster = start_cluster(shards=shard_count)
    traffic = start_traffic(cluster)
    replicas = get_replicas(open_busy_and_idle_flows(cluster, traffic))

    cluster.crash_node("shard-0")
    wait_until(lambda: all(row["owner"] != "shard-0" for row in cluster.get_status()["slices"]),
               "shard-0 owns no slice")
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    traffic.open_flows(80)
    traffic.audit_flows()

    traffic.reset_statistics()
    wait_until(lambda: get_replicas(cluster.wait_until_healthy()) == replicas,
               "every slice has its first owner and buddy")
    traffic.audit_flows(allow_loss=False)

    cluster.crash_node("shard-1")
    wait_until(lambda: all(row["owner"] != "shard-1" for row in cluster.get_status()["slices"]),
               "shard-1 owns no slice")
    traffic.audit_flows()


def test_rolling_evacuation_and_restart_loses_no_packet(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings=SHORT_HOLD_DOWN)
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(cluster, traffic)
    for shard in ("shard-0", "shard-1", "shard-2"):
        cluster.run("shard", "evacuate", shard, "--wait", "--timeout=30s")
        assert all(shard not in pair for pair in get_replicas(cluster.get_status()).values())
        cluster.crash_node(shard)
        traffic.open_flows(40)
        cluster.start_node(shard)
        cluster.wait_for_failback(shard)
        traffic.audit_flows(allow_loss=False)


@pytest.mark.parametrize("direction", ["to_routers", "from_routers"])
def test_owner_cut_from_the_routers_is_replaced_until_the_cut_heals(start_cluster, start_traffic,
                                                                    direction):
    cluster = start_cluster(settings=SHORT_HOLD_DOWN)
    traffic = start_traffic(cluster)
    open_busy_and_idle_flows(cluster, traffic)
    sides = [["shard-0"], ["router-0", "router-1"]]
    cluster.partition_nodes(*(sides if direction == "to_routers" else sides[::-1]), one_way=True)
    cluster.wait_until_healthy(without=["shard-0"])
    traffic.open_flows(80)
    traffic.audit_flows()

    traffic.reset_statistics()
    time.sleep(3)  # A failback to the shard while it is cut off would lose packets.
    cluster.heal_partitions()
    cluster.wait_for_failback("shard-0")
    traffic.audit_flows(allow_loss=False)


def test_shard_is_removed_only_once_it_is_drained(start_cluster, start_traffic):
    cluster = start_cluster(map_delay="10s", settings={"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    flows = traffic.open_flows(120, interval_s=0.1, protocols=["tcp"])
    flows_of_shard = select_flows(cluster.get_status(), flows, native_shard="shard-0")
    assert flows_of_shard

    cluster.run("shard", "drain", "shard-0")
    assert cluster.run("shard", "remove", "shard-0", check=False).returncode == 1
    traffic.audit_flows()

    traffic.close_flows(flows_of_shard)
    cluster.run("shard", "drain", "shard-0", "--wait", "--timeout=30s")
    cluster.run("shard", "remove", "shard-0", "--wait", "--timeout=30s")
    cluster.crash_node("shard-0")
    traffic.open_flows(120)
    traffic.audit_flows(allow_loss=False)
    status = cluster.wait_until_healthy(without=["shard-0"])
    assert all(row["native_shard"] != "shard-0" for row in status["slices"])


@pytest.mark.parametrize("trigger", ["restart", "operator"])
def test_loss_of_both_replicas_resets_only_their_slices(start_cluster, start_traffic, trigger):
    cluster = start_cluster(settings=SHORT_QUARANTINE | ONE_BUDDY_SETTINGS)
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    lost_shards = ("shard-0", "shard-1")
    lost_prefixes = [prefix for prefix, pair in get_replicas(status).items() if pair == lost_shards]
    flows = traffic.open_flows(160, protocols=["udp"])
    traffic.close_flows(select_flows(status, flows, owner="shard-0"))

    # Without etcd, the second shard cannot save the slices in the time between the two crashes.
    cluster.partition_nodes(lost_shards, ["etcd-0", "shard-2", "shard-3"])
    for shard in lost_shards:
        cluster.crash_node(shard)
    time.sleep(4)
    rows = [row for row in cluster.get_status()["slices"] if row["prefix"] in lost_prefixes]
    assert rows and all(row["owner"] == "shard-0" and not row["protected"] for row in rows)

    if trigger == "restart":
        cluster.heal_partitions()
        for shard in lost_shards:
            cluster.start_node(shard)
    else:
        for prefix in lost_prefixes:
            assert cluster.run("slice", "reset", prefix, check=False).returncode == 1
            cluster.run("slice", "reset", prefix, "--both-replicas-lost")
    cluster.wait_until_healthy()
    assert not select_flows(status, traffic.open_flows(120), native_shard="shard-0")
    closed_prefixes = [row["prefix"] for row in cluster.get_status()["slices"]
                       if row["closed_seconds"]]
    assert closed_prefixes == lost_prefixes
    traffic.audit_flows()


def test_slice_is_not_reset_while_its_replicas_reject_the_token(start_cluster):
    cluster = start_cluster(shards=3, hosts=1)
    row = cluster.get_status()["slices"][0]
    use_wrong_token(cluster, [row["owner"], row["buddy"]])
    result = cluster.run("slice", "reset", row["prefix"], "--both-replicas-lost", check=False)
    assert result.returncode == 1 and "is running" in result.stderr
