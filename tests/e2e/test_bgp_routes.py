"""The BGP fabric while routes are missing, late or stale."""

import os
import re
import select
import signal
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import ONE_BUDDY_SETTINGS, SERVER_ADDRESS
from harness.known_issues import check_promise, known_issue
from harness.traffic import find_slice, select_flows
from harness.waiting import wait_until


def run_birdc(cluster, shard, command):
    cluster.run_in(shard, "birdc", "-s", "bird.ctl", command,
                   cwd=cluster.state_directory / "nodes" / shard)


def withhold_announcements(cluster, shard):
    """Keeps the BGP session up, because a shard without one gets no slice."""
    path = cluster.state_directory / "nodes" / shard / "bird.conf"
    text, count = re.subn(r"bgp_med = krt_metric; accept;", "reject;", path.read_text())
    assert count == 1
    path.write_text(text)
    run_birdc(cluster, shard, "configure")


def list_bgp_route_words(cluster):
    return cluster.run_in("border-0", "ip", "route", "show", "proto", "bird").stdout.split()


def list_replicas(cluster, native_shard):
    return {row[role] for row in cluster.get_status()["slices"] for role in ("owner", "buddy")
            if row["native_shard"] == native_shard}


def test_former_replicas_keep_their_routes_until_the_new_ones_have_propagated(start_cluster,
                                                                              start_traffic):
    cluster = start_cluster(fabric="bgp", hosts=1, addresses_per_shard=1,
                            settings={"failover.hold_down": "1s"})
    returning_shards, other_shards = {"shard-0", "shard-1"}, {"shard-2", "shard-3"}
    # `cluster up` would wait for this long.
    for shard in sorted(other_shards):
        cluster.stop_node(shard)
        path = Path(cluster.describe_node(shard)["config_file"])
        path.write_text(re.sub(r"(?m)^(.*)tunnel_prefix =", r'\1route_propagation = "60s"\n\g<0>',
                               path.read_text()))
        cluster.start_node(shard)
        # `healthy` would also wait for this long.
        wait_until(lambda: all(
            row["routed"] and row["protected"] and row["owner"] == row["native_shard"]
            for row in cluster.get_status()["slices"]), f"{shard} owns its native slices", 60)
    traffic = start_traffic(cluster)
    flows = select_flows(cluster.get_status(), traffic.open_flows(80, protocols=["udp"]),
                         native_shard="shard-0")
    for shard in returning_shards:
        cluster.run("shard", "evacuate", shard, "--wait")
    for shard in returning_shards:
        withhold_announcements(cluster, shard)
        cluster.run("shard", "undrain", shard)
    wait_until(lambda: list_replicas(cluster, "shard-0") == returning_shards,
               "the slice of shard-0 has its preferred replicas")
    time.sleep(0.5)  # For a withdrawal to reach the fabric.
    traffic.audit_flows(flows, allow_loss=False)


def test_terminated_shard_serves_until_its_withdrawal_has_propagated(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, addresses_per_shard=1,
                            settings={"shard:bgp.route_propagation": "8s"})
    traffic = start_traffic(cluster)
    status, node = cluster.get_status(), cluster.describe_node("shard-0")
    flows = select_flows(status, traffic.open_flows(40, protocols=["udp"]), owner="shard-0")
    # Stands for a fabric that has not received the withdrawal yet.
    cluster.run_in("border-0", "ip", "route", "add", find_slice(status, flows[0])["prefix"],
                   "via", node["address"])
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: node["address"] not in
               cluster.run_in("border-0", "ip", "route", "show", "proto", "bird").stdout.split(),
               "shard-0 has withdrawn its routes")
    time.sleep(0.5)  # For an exit to detach the XDP program.
    traffic.audit_flows(allow_loss=False)
    wait_until(lambda: cluster.describe_node("shard-0")["state"] != "running", "shard-0 has exited")


def test_shards_whose_shutdown_times_out_keep_their_routes(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=3, hosts=1, addresses_per_shard=1,
                            settings={"shard:process.shutdown_timeout": "2s"})
    traffic = start_traffic(cluster)
    traffic.open_flows(30, protocols=["udp"])
    time.sleep(2)  # For the XDP programs to get the host's next hop.
    traffic.audit_flows()
    cluster.crash_node("etcd-0")
    shards = [cluster.describe_node(f"shard-{index}") for index in range(3)]
    for shard in shards:
        os.kill(shard["pid"], signal.SIGTERM)
    for shard in shards:
        wait_until(lambda: cluster.describe_node(shard["name"])["state"] != "running",
                   f"{shard['name']} has exited")
    time.sleep(1)  # For a withdrawal to reach the fabric.
    traffic.audit_flows()


@known_issue("the route watchdog does not learn that its slices have been removed")
def test_forced_removal_ends_the_routes_of_a_dead_process(start_cluster):
    cluster = start_cluster(fabric="bgp", shards=3, hosts=1, addresses_per_shard=1)
    prefix, = (row["prefix"] for row in cluster.get_status()["slices"]
               if row["native_shard"] == "shard-0")
    route = prefix.removesuffix("/32")
    assert route in list_bgp_route_words(cluster)
    cluster.run("cluster", "kill", "shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    cluster.run("shard", "remove", "shard-0", "--force")
    time.sleep(5)
    check_promise(route not in list_bgp_route_words(cluster), f"{prefix} is still routed")


@pytest.mark.parametrize("fault", ["crash", "kill"])
def test_host_starts_while_the_first_slice_has_no_replica(start_cluster, start_traffic, fault):
    cluster = start_cluster(fabric="bgp", hosts=1, settings=ONE_BUDDY_SETTINGS)
    traffic = start_traffic(cluster)
    wait_until(lambda: [list_replicas(cluster, f"shard-{index}") for index in (0, 2)] ==
               [{"shard-0", "shard-1"}, {"shard-2", "shard-3"}],
               "the buddies are the preferred ones")
    flows = select_flows(cluster.get_status(), traffic.open_flows(80, protocols=["udp"]),
                         owner="shard-2", buddy="shard-3")
    # Neither can replace the other in between.
    cluster.partition_nodes(["shard-0", "shard-1"], ["etcd-0", "shard-2", "shard-3"])
    for shard in ("shard-0", "shard-1"):
        cluster.run("cluster", fault, shard)
    cluster.stop_node("host-0")
    cluster.start_node("host-0")
    wait_until(lambda: cluster.get_node_status("host-0")["ready"], "host-0 is ready", 15)
    traffic.audit_flows(flows)


@pytest.mark.parametrize(("draining_shard", "lost_shards"),
                         [("shard-0", ["shard-2", "shard-3"]), ("shard-2", ["shard-0", "shard-1"])])
def test_draining_shard_serves_flows_whose_new_home_has_no_replica(start_cluster, start_traffic,
                                                                   draining_shard, lost_shards):
    cluster = start_cluster(fabric="bgp", hosts=1, settings=ONE_BUDDY_SETTINGS)
    traffic = start_traffic(cluster)
    flows = select_flows(cluster.get_status(), traffic.open_flows(80, protocols=["udp"]),
                         owner=draining_shard)
    cluster.run("shard", "drain", draining_shard)
    map_version = cluster.get_status()["map_version"]
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] >= map_version,
               "host-0 has the new map")
    other_shards = {f"shard-{index}" for index in range(4)} - set(lost_shards)
    # Neither can replace the other in between.
    cluster.partition_nodes(lost_shards, ["etcd-0", *other_shards])
    for shard in lost_shards:
        cluster.run("cluster", "crash", shard)
    lost_addresses = {cluster.describe_node(shard)["address"] for shard in lost_shards}
    wait_until(lambda: lost_addresses.isdisjoint(list_bgp_route_words(cluster)),
               "the fabric has withdrawn the routes of the lost shards")
    traffic.audit_flows(flows)


@known_issue("until a takeover, a paused process's XDP program queues large replies for its worker")
def test_paused_process_loses_no_reply_above_the_tunnel_mtu(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=3, hosts=1)
    marker, = start_traffic(cluster).open_flows(1, vms=["vm-1-0"], server_address=SERVER_ADDRESS)
    owner = find_slice(cluster.get_status(), marker)["owner"]
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.sendto(b"request", server.getsockname())
    _, public_endpoint = server.recvfrom(100)
    reply = bytes(1500 - 28)
    server.sendto(reply, public_endpoint)
    assert client.recv(len(reply)) == reply

    cluster.pause_node("etcd-0")  # Delays the takeover until the reply has been sent.
    cluster.pause_node(owner)  # After a kill, the withdrawal of its routes would race the reply.
    server.sendto(reply, public_endpoint)
    cluster.resume_node("etcd-0")
    check_promise(select.select([client], [], [], 3)[0], "the reply was lost")
