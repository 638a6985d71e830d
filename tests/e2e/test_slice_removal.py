"""Packets for the slices of a removed shard, and the later use of its prefix."""

import sys
from pathlib import Path

from harness.traffic import select_flows
from harness.waiting import wait_until

SHORT_QUARANTINE = {"failover.lease": "2s", "timeouts.port_quarantine": "4s",
                    "timeouts.port_quarantine_same_remote": "4s"}
UNSOLICITED_SENDER = """
import ipaddress, socket, sys, time
sender = socket.socket(type=socket.SOCK_DGRAM)
while True:
    for prefix in sys.argv[1:]:
        sender.sendto(b"unsolicited", (str(ipaddress.ip_network(prefix)[0]), 5000))
    time.sleep(0.05)
"""


def remove_shard(cluster, shard):
    cluster.run("shard", "drain", shard, "--wait")
    cluster.run("shard", "remove", shard)


def test_hosts_with_a_stale_map_lose_no_packet_after_a_removal(start_cluster, start_traffic):
    # The former replicas remain for bgp.route_propagation.
    cluster = start_cluster(fabric="bgp", shards=3, map_delay="24h",
                            settings={"shard:bgp.route_propagation": "3s"})
    traffic = start_traffic(cluster)
    remove_shard(cluster, "shard-1")
    traffic.open_flows(80, protocols=["udp"])
    traffic.audit_flows(allow_loss=False)


def test_shard_that_has_not_seen_a_removal_redirects_its_packets(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=5, map_delay="24h")
    traffic = start_traffic(cluster)
    cluster.run("shard", "drain", "shard-2", "--wait")
    cluster.partition_nodes(["shard-0"], ["etcd-0"])  # It announces the whole tunnel prefix.
    cluster.run("shard", "remove", "shard-2")
    traffic.open_flows(120, protocols=["udp"])
    traffic.audit_flows(allow_loss=False)


def test_host_forgets_the_flows_of_a_removed_slice(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=3, hosts=1, settings={"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)

    def get_cached_flow_count():
        return cluster.get_node_status("host-0")["cached_flow_count"]

    traffic.open_flows(80, interval_s=0.1, protocols=["tcp"])
    cluster.run("shard", "drain", "shard-1")
    wait_until(get_cached_flow_count, "the host has been redirected to shard-1")
    traffic.close_flows(traffic.flows)
    remove_shard(cluster, "shard-1")
    map_version = cluster.get_status()["map_version"]
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] == map_version,
               "the host has the map without shard-1")
    assert get_cached_flow_count() == 0


def test_replies_reach_a_prefix_that_is_added_again_under_traffic(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=3, hosts=1,
                            settings=SHORT_QUARANTINE | {"shard:bgp.route_propagation": "3s"})
    traffic = start_traffic(cluster)
    status = cluster.get_status()
    prefixes = [row["prefix"] for row in status["slices"] if row["native_shard"] == "shard-1"]
    cluster.spawn_in("internet", sys.executable, "-c", UNSOLICITED_SENDER, *prefixes)
    remove_shard(cluster, "shard-1")
    cluster.run("shard", "add", "shard-1", "--wait")
    assert select_flows(status, traffic.open_flows(80, protocols=["tcp"]), native_shard="shard-1")
    traffic.audit_flows()

    cluster.crash_node("shard-1")  # Its buddy has had replicas of the removed slices.
    cluster.wait_until_healthy(without=["shard-1"])
    traffic.audit_flows()


def test_routes_of_a_dead_shard_lose_to_the_next_user_of_its_prefix(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=4, hosts=1, settings=SHORT_QUARANTINE)
    traffic = start_traffic(cluster)
    dead_prefix, old_prefix = (cluster.get_node_status(shard)["prefix"]
                               for shard in ("shard-2", "shard-3"))
    # Each handoff raises the generation of the slices' records, and with it their routes' rank.
    cluster.run("shard", "evacuate", "shard-2", "--wait")
    cluster.run("shard", "undrain", "shard-2", "--wait")
    remove_shard(cluster, "shard-3")
    cluster.run("cluster", "kill", "shard-2")  # Its BIRD keeps running.
    cluster.wait_until_healthy(without=["shard-2"])
    cluster.run("shard", "remove", "shard-2", "--force")

    cluster.stop_node("shard-3")
    config_path = Path(cluster.describe_node("shard-3")["config_file"])
    config_path.write_text(config_path.read_text().replace(old_prefix, dead_prefix))
    cluster.start_node("shard-3")
    cluster.run("shard", "add", "shard-3", "--wait")
    status = cluster.get_status()
    for row in status["slices"]:
        cluster.run("slice", "reopen", row["prefix"], "--lost-flows-ended")
    wait_until(lambda: not any(row["closed_seconds"] for row in cluster.get_status()["slices"]),
               "every slice is open")
    assert select_flows(status, traffic.open_flows(80, protocols=["tcp"]), native_shard="shard-3")
    traffic.audit_flows()
