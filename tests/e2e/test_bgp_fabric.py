"""Shards announce their slices through BIRD, and no router runs."""

import ipaddress
import socket
import time

from harness.cluster import REPOSITORY, SERVER_ADDRESS
from harness.downloads import compute_checksum, get_curl_command, serve_random_file
from harness.traffic import find_slice, select_flows
from harness.waiting import wait_until


def route_to_buddy(cluster, public_address):
    buddy, = (row["buddy"] for row in cluster.get_status()["slices"]
              if ipaddress.ip_address(public_address) in ipaddress.ip_network(row["prefix"]))
    cluster.run_in("border-0", "ip", "route", "add", public_address,
                   "via", cluster.describe_node(buddy)["address"])


def apply_example_configuration(cluster, shard):
    config = (REPOSITORY / "deploy/examples/bird-shard.conf").read_text()
    for example_address, node in (("10.1.0.20", shard), ("10.1.0.1", "border-0")):
        assert example_address in config  # The underlay of the example shard.toml.
        config = config.replace(example_address, cluster.describe_node(node)["address"])
    directory = cluster.state_directory / "nodes" / shard
    (directory / "bird.conf").write_text(config.replace("log syslog", "log stderr"))
    birdc = ("birdc", "-s", "bird.ctl")
    cluster.run_in(shard, *birdc, "configure", cwd=directory)
    wait_until(lambda: "Established" in cluster.run_in(shard, *birdc, "show protocols fabric",
                                                       cwd=directory).stdout,
               "the example's session is established")


def wait_for_failover(cluster, failed_shards):
    """On a busy machine the routes can take longer than bgp.route_propagation."""
    cluster.wait_until_healthy(without=failed_shards)
    addresses = {cluster.describe_node(shard)["address"] for shard in failed_shards}
    wait_until(lambda: addresses.isdisjoint(
        cluster.run_in("border-0", "ip", "route", "show", "proto", "bird").stdout.split()),
        f"no route leads to {failed_shards}")


def test_download_and_flows_survive_a_crash_a_pause_and_a_drain(start_cluster, start_traffic,
                                                                tmp_path):
    cluster = start_cluster(fabric="bgp", shard_workers=2)
    assert cluster.get_status()["routers"] == []
    traffic = start_traffic(cluster)
    # It shares the download's slice.
    marker = traffic.open_flows(1, vms=["vm-1-0"], server_address=SERVER_ADDRESS)[0]
    first_replicas = find_slice(cluster.get_status(), marker)
    owner, buddy = first_replicas["owner"], first_replicas["buddy"]
    apply_example_configuration(cluster, buddy)
    traffic.open_flows(80, interval_s=0.05)
    traffic.open_flows(80)
    url = serve_random_file(cluster, tmp_path / "original", 16 << 20)
    output_path = tmp_path / "download"
    download = cluster.spawn_in("vm-1-0", *get_curl_command(url, output_path), "--limit-rate", "2M")
    wait_until(output_path.exists, "the download has started")

    cluster.crash_node(owner)
    wait_for_failover(cluster, [owner])
    traffic.open_flows(40)
    cluster.pause_node(buddy)
    wait_for_failover(cluster, [owner, buddy])
    traffic.open_flows(40)
    cluster.resume_node(buddy)
    cluster.run("shard", "drain", owner)
    assert not select_flows(cluster.get_status(), traffic.open_flows(40), native_shard=owner)

    assert download.wait(60) == 0
    assert compute_checksum(output_path) == compute_checksum(tmp_path / "original")
    traffic.audit_flows()


def test_planned_changes_and_a_killed_process_lose_no_packet(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", map_delay="1h")
    traffic = start_traffic(cluster)
    # The hosts keep sending to the addresses of the removed slices.
    cluster.run("shard", "drain", "shard-3", "--wait")
    cluster.run("shard", "remove", "shard-3", "--wait")
    time.sleep(1)  # Their replicas are destroyed.
    traffic.open_flows(80, interval_s=0.02)

    added_shard = cluster.add_shard()
    assert select_flows(cluster.get_status(), traffic.open_flows(80), native_shard=added_shard)
    cluster.run("shard", "evacuate", "shard-0", "--wait")
    cluster.run("cluster", "kill", "shard-1")
    wait_for_failover(cluster, ["shard-0", "shard-1"])
    traffic.audit_flows(allow_loss=False)

    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    message = bytes(range(256)) * 12  # Its fragments exceed the tunnel's MTU.
    client.sendto(message, server.getsockname())
    request, public_endpoint = server.recvfrom(len(message))
    server.sendto(request, public_endpoint)
    assert client.recv(len(message)) == message

    # Until the owner's route has propagated, the buddy gets the fragments and relays them.
    route_to_buddy(cluster, public_endpoint[0])
    server.sendto(request, public_endpoint)
    assert client.recv(len(message)) == message


def test_buddy_relays_large_replies_with_dont_fragment(start_cluster):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.sendto(b"request", server.getsockname())
    _, public_endpoint = server.recvfrom(100)
    route_to_buddy(cluster, public_endpoint[0])
    # Linux sets Don't Fragment by default on a datagram that fits its MTU.
    replies = {bytes([index]) * 1472 for index in range(10)}
    for reply in replies:
        server.sendto(reply, public_endpoint)
    assert {client.recv(2000) for _ in replies} == replies
