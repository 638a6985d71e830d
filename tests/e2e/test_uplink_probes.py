"""Routes, addresses and BGP sessions whose failure a node must notice."""

import contextlib
import json
import os
import select
import signal
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS, run_command
from harness.traffic import find_slice
from harness.waiting import wait_until

SHARD = "shard-0"
BORDER = "border-0"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=3, routers=1, hosts=1, tenants=1,
                         settings={"failover.hold_down": "500ms"})


def run_ip_commands(cluster, node, *commands):
    cluster.run_in(node, "ip", "-batch", "-", input="\n".join(commands) + "\n")


def wait_for_uplink_problem(cluster, node, cause):
    wait_until(lambda: cause in (cluster.get_node_status(node).get("uplink_problem") or ""),
               f"{node} reports {cause!r}", 15)


def wait_for_uplink(cluster, node):
    wait_until(lambda: cluster.get_node_status(node).get("has_uplink"), f"{node} has an uplink", 15)


def connect_to_border(cluster):
    """Adds eth1 to the shard, and its peer `shard` to the border router."""
    namespace = cluster.description["namespace_prefix"] + BORDER
    run_ip_commands(cluster, SHARD, f"link add eth1 up type veth peer name shard netns {namespace}")
    run_ip_commands(cluster, BORDER, "link set shard up")


def test_gateway_that_reflects_probes_gets_few_pings(cluster):
    def measure_ping_rate():
        def count_pings():
            output = cluster.run_in(BORDER, "nstat", "-asz", "IcmpInEchos").stdout
            return int(output.split()[2]), time.monotonic()

        first_count, start_time = count_pings()
        time.sleep(1)
        last_count, end_time = count_pings()
        return (last_count - first_count) / (end_time - start_time)

    # Three shards and a router probe 80 times a second.
    wait_until(lambda: measure_ping_rate() < 10, "few pings arrive", 30)
    cluster.run_in(BORDER, "nft", """add table ip fault
        add chain ip fault forward { type filter hook forward priority 0; }
        add rule ip fault forward icmp type echo-reply drop""")
    wait_until(lambda: measure_ping_rate() > 40, "the pings resume")
    assert all(row["epoch"] == 1 for row in cluster.wait_until_healthy()["slices"])


def test_every_gateway_of_a_multipath_route_is_probed(cluster):
    gateways = [cluster.describe_node(BORDER)["address"], "100.64.9.9"]
    run_ip_commands(cluster, SHARD, f"neighbor add {gateways[1]} lladdr 02:00:00:00:09:09 dev eth0")
    # Equal weights put each hash into one half, so one of the two orders selects the live gateway.
    for first, second in (gateways, reversed(gateways)):
        run_ip_commands(cluster, SHARD,
                        f"route replace default nexthop via {first} nexthop via {second}")
        wait_for_uplink_problem(cluster, SHARD, f"{gateways[1]} does not answer")
        run_ip_commands(cluster, SHARD, f"route replace default via {gateways[0]}")
        wait_for_uplink(cluster, SHARD)


def test_shard_without_a_gateway_hands_over_to_one_with_a_silent_gateway(cluster):
    border, silent_gateway = cluster.describe_node(BORDER)["address"], "100.64.9.9"
    shards = [SHARD, "shard-1", "shard-2"]
    for shard in shards:
        run_ip_commands(cluster, shard,
                        f"neighbor add {silent_gateway} lladdr 02:00:00:00:09:09 dev eth0",
                        f"route replace default nexthop via {border} nexthop via {silent_gateway}")
    for shard in shards:
        wait_for_uplink_problem(cluster, shard, f"{silent_gateway} does not answer")
    owner = cluster.get_status()["slices"][0]["owner"]
    run_ip_commands(cluster, owner, f"route replace default via {silent_gateway}")
    wait_until(lambda: all(row["owner"] != owner for row in cluster.get_status()["slices"]),
               f"{owner} has handed its slices over", 15)


def test_ipv6_next_hop_is_probed(cluster):
    connect_to_border(cluster)
    for node, device, address in ((SHARD, "eth1", "fe80::2"), (BORDER, "shard", "fe80::1")):
        cluster.run_in(node, "sysctl", f"net.ipv6.conf.{device}.disable_ipv6=0")
        run_ip_commands(cluster, node, f"address add {address}/64 dev {device} nodad")
    run_ip_commands(cluster, SHARD, "route replace 0.0.0.0/0 via inet6 fe80::3 dev eth1")
    wait_for_uplink_problem(cluster, SHARD, "fe80::3")
    run_ip_commands(cluster, SHARD, "route replace 0.0.0.0/0 via inet6 fe80::1 dev eth1")
    wait_for_uplink(cluster, SHARD)


def test_probes_follow_a_change_of_the_uplinks_address(cluster):
    connect_to_border(cluster)
    run_ip_commands(cluster, BORDER, "address add 192.0.2.1/24 dev shard")
    run_ip_commands(cluster, SHARD, "address add 192.0.2.10/24 dev eth1",
                    "route replace default via 192.0.2.1")
    cluster.stop_node(SHARD)
    cluster.start_node(SHARD)
    cluster.wait_for_failback(SHARD)  # The first probes have used this address.
    run_ip_commands(cluster, SHARD, "address delete 192.0.2.10/24 dev eth1")
    wait_for_uplink_problem(cluster, SHARD, "no route")
    run_ip_commands(cluster, SHARD, "address add 192.0.2.11/24 dev eth1",
                    "route replace default via 192.0.2.1")
    wait_for_uplink(cluster, SHARD)


def test_uplinks_that_drop_only_large_packets_are_noticed(cluster):
    addresses = ", ".join(cluster.describe_node(node)["address"] for node in (SHARD, "router-0"))
    cluster.run_in(BORDER, "nft", f"""add table ip fault
        add chain ip fault input {{ type filter hook input priority 0; }}
        add rule ip fault input ip saddr {{ {addresses} }} meta length > 1399 drop""")
    wait_until(lambda: all(row["owner"] != SHARD for row in cluster.get_status()["slices"]),
               f"{SHARD} has handed its slices over", 15)
    wait_until(lambda: {row["kind"] for row in cluster.get_status()["problems"]} >=
               {"shard_lossy_uplink", "router_impaired"}, "status lists both uplinks", 15)


def test_lowered_mtu_of_the_uplink_is_noticed(cluster):
    connect_to_border(cluster)
    run_ip_commands(cluster, BORDER, "address add 192.0.2.1/24 dev shard")
    run_ip_commands(cluster, SHARD, "address add 192.0.2.10/24 dev eth1", "link set eth1 mtu 1399",
                    "route replace default via 192.0.2.1")
    wait_for_uplink_problem(cluster, SHARD, "loses")
    run_ip_commands(cluster, SHARD, "link set eth1 mtu 1400")
    wait_until(lambda: not cluster.get_node_status(SHARD)["uplink_problem"], "the loss ends", 15)


def find_bird_pid(cluster, node):
    pids = run_command("ip", "netns", "pids", cluster.description["namespace_prefix"] + node)
    for pid in pids.stdout.split():
        with contextlib.suppress(FileNotFoundError):
            if Path(f"/proc/{pid}/comm").read_text() == "bird\n":
                return int(pid)
    raise LookupError(f"no BIRD runs on {node}")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "hang"])
def test_router_reports_the_failure_of_its_routing_daemon(cluster, signal_number):
    pid = find_bird_pid(cluster, "router-0")
    os.kill(pid, signal_number)
    try:
        wait_for_uplink_problem(cluster, "router-0", "no BGP session")
        assert cluster.get_status()["state"] == "critical"
    finally:
        if signal_number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)
    if signal_number == signal.SIGSTOP:
        wait_for_uplink(cluster, "router-0")


def test_shard_without_a_bgp_session_hands_over(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, fabric="bgp")
    traffic = start_traffic(cluster)
    traffic.open_flows(48)
    os.kill(find_bird_pid(cluster, SHARD), signal.SIGKILL)
    wait_for_uplink_problem(cluster, SHARD, "no BGP session")
    cluster.wait_until_healthy(without=[SHARD])
    traffic.open_flows(48)
    traffic.audit_flows()


def test_hang_of_the_border_routers_daemon_moves_no_slice(start_cluster):
    cluster = start_cluster(shards=4, hosts=1, tenants=1, fabric="bgp")
    shards = [f"shard-{index}" for index in range(4)]

    def get_epochs():
        return [row["epoch"] for row in cluster.wait_until_healthy()["slices"]]

    def count_unaccepted_connections():
        rows = cluster.run_in(BORDER, "ss", "-Hltn", "sport = 179").stdout.splitlines()
        return sum(int(row.split()[1]) for row in rows)

    epochs = get_epochs()
    pid = find_bird_pid(cluster, BORDER)
    os.kill(pid, signal.SIGSTOP)
    try:
        for shard in shards:
            wait_for_uplink_problem(cluster, shard, "no BGP session")
        wait_until(lambda: count_unaccepted_connections() >= len(shards),
                   "the border router's kernel has completed each shard's next handshake")
        time.sleep(1.5)  # A node checks its session twice a second.
        for shard in shards:
            assert "no BGP session" in (cluster.get_node_status(shard)["uplink_problem"] or "")
        assert cluster.get_status()["state"] != "healthy"
    finally:
        os.kill(pid, signal.SIGCONT)
    for shard in shards:
        wait_for_uplink(cluster, shard)
    assert get_epochs() == epochs


def test_crash_of_the_border_routers_daemon_moves_no_slice(start_cluster):
    cluster = start_cluster(shards=4, hosts=1, tenants=1, fabric="bgp")
    epochs = [row["epoch"] for row in cluster.wait_until_healthy()["slices"]]
    os.kill(find_bird_pid(cluster, BORDER), signal.SIGKILL)
    for index in range(4):
        wait_for_uplink_problem(cluster, f"shard-{index}", "no BGP session")
    time.sleep(1)  # A less healthy owner hands over after 300 ms.
    assert [row["epoch"] for row in cluster.get_status()["slices"]] == epochs


def test_slice_leaves_two_replicas_without_bgp_sessions(start_cluster):
    cluster = start_cluster(shards=4, hosts=1, tenants=1, fabric="bgp")
    row = cluster.wait_until_healthy()["slices"][0]
    replicas = [row["owner"], row["buddy"]]
    for shard in replicas:
        os.kill(find_bird_pid(cluster, shard), signal.SIGKILL)
    for shard in replicas:
        wait_for_uplink_problem(cluster, shard, "no BGP session")
    time.sleep(3)
    assert cluster.get_status()["slices"][0]["owner"] not in replicas


def drop_pings(cluster, shard, period):
    """The border router ignores one in `period` of the shard's echo requests."""
    match = f"ip saddr {cluster.describe_node(shard)['address']} icmp type echo-request"
    cluster.run_in("border-0", "nft", f"""add table ip fault
        add chain ip fault input {{ type filter hook input priority 0; }}
        add rule ip fault input {match} numgen inc mod {period} 0 drop""")
    wait_until(lambda: cluster.get_node_status(shard).get("uplink_problem"),
               f"{shard} reports its uplink")


def test_shard_is_evacuated_to_shards_that_lose_pings(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    for shard in ("shard-1", "shard-2"):
        drop_pings(cluster, shard, period=3)
    cluster.run("shard", "evacuate", "shard-0", "--wait", "--timeout=5s")


def test_buddy_outranks_an_owner_without_an_uplink_while_etcd_is_down(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1)
    marker, = start_traffic(cluster).open_flows(1, vms=["vm-1-0"], server_address=SERVER_ADDRESS)
    row = find_slice(cluster.wait_until_healthy(), marker)

    def get_metric(shard):
        output = cluster.run_in(shard, "ip", "-json", "route", "show", "table", 74, row["prefix"])
        return min(route["metric"] for route in json.loads(output.stdout))

    cluster.crash_node("etcd-0")
    drop_pings(cluster, row["owner"], period=1)
    link, = json.loads(cluster.run_in(row["owner"], "ip", "-json", "link", "show", "eth0").stdout)
    cluster.run_in(BORDER, "nft", f"""
        add chain ip fault forward {{ type filter hook forward priority 0; }}
        add rule ip fault forward ether saddr {link["address"]} ip daddr {SERVER_ADDRESS} drop""")
    wait_until(lambda: get_metric(row["owner"]) > get_metric(row["buddy"]),
               "the owner has lowered its preference")
    # A new flow, whose packets are fragmented.
    cluster.run_in("vm-1-0", "ping", "-nc1", "-W3", "-s2000", SERVER_ADDRESS)


def test_routes_of_a_paused_or_dead_process_do_not_win_without_etcd(start_cluster, start_traffic):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1,
                            settings={"failover.lease": "10s"})
    marker, = start_traffic(cluster).open_flows(1, vms=["vm-1-0"], server_address=SERVER_ADDRESS)
    owner = find_slice(cluster.get_status(), marker)["owner"]
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.sendto(b"request", server.getsockname())
    _, public_endpoint = server.recvfrom(100)

    def is_large_reply_delivered():
        server.sendto(bytes(3000), public_endpoint)
        return select.select([client], [], [], 0.1)[0]

    cluster.crash_node("etcd-0")
    cluster.pause_node(owner)
    wait_until(is_large_reply_delivered, "the buddy's worker gets the replies", 5)
    cluster.run("cluster", "kill", owner)
    command = ["ip", "route", "show", "table", 74, "dev", "lo"]
    wait_until(lambda: not cluster.run_in(owner, *command).stdout,
               "the dead process's routes are withdrawn at the end of its lease", 12)
