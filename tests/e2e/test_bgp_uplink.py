"""Routers that exchange routes with a border router through BIRD, as in docs/deployment.md."""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.admin import read_admin_token, send_admin_request
from harness.border_router import BORDER, UPLINK_DEVICE, UPLINK_INTERFACE, BorderRouter
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

BOTH_ROUTERS = ["router-0", "router-1"]


@pytest.fixture
def router_settings():
    return {}


@pytest.fixture
def cluster(start_cluster, router_settings):
    return start_cluster(shards=2, settings=router_settings)


@pytest.fixture
def border(cluster):
    border = BorderRouter(cluster)
    border.connect_uplinks()
    wait_until(lambda: all(get_uplink_metric(cluster, router) for router in BOTH_ROUTERS),
               "both routers have an uplink")
    return border


@pytest.fixture
def traffic(border, traffic):
    traffic.open_flows(64, interval_s=0.05)
    return traffic


def get_uplink_metric(cluster, router):
    _, text = send_admin_request(cluster, router, "/metrics", read_admin_token(cluster))
    return int(re.search(r"^shardnat_router_uplink_up\S* (\d)", text, re.MULTILINE)[1])


def audit_flows_after_outage(traffic):
    """UDP shows the outage, which must be under 3 s. TCP's backoff then retransmits within 7 s."""
    traffic.audit_flows([flow for flow in traffic.flows if flow.protocol == "udp"])
    traffic.audit_flows(max_gap_s=7)


def check_traffic_avoids_router(cluster, border, traffic, router, cause):
    border.wait_for_next_hops([other for other in BOTH_ROUTERS if other != router])
    wait_until(lambda: get_uplink_metric(cluster, router) == 0, f"{router} reports no uplink", 5)
    audit_flows_after_outage(traffic)
    traffic.open_flows(16)
    # Until the BGP hold time has passed, the cause is that the pings fail.
    wait_until(lambda: any(router in line and cause in line
                           for line in cluster.run("status").stdout.splitlines()),
               f"status names {cause!r}", 5)


def check_router_recovers(cluster, border, traffic, router):
    border.wait_for_next_hops(BOTH_ROUTERS)
    wait_until(lambda: get_uplink_metric(cluster, router) == 1, f"{router} reports an uplink", 5)
    assert cluster.get_node_status(router)["uplink_problem"] is None
    audit_flows_after_outage(traffic)


def test_traffic_moves_when_either_bgp_session_ends(cluster, border, traffic):
    for router in BOTH_ROUTERS:
        session = router.replace("-", "")
        border.run_birdc(BORDER, "disable", session)
        check_traffic_avoids_router(cluster, border, traffic, router, "BGP session")
        border.run_birdc(BORDER, "enable", session)
        check_router_recovers(cluster, border, traffic, router)


@pytest.mark.parametrize("namespace, device, cause", [
    ("router-0", UPLINK_INTERFACE, "BGP session"),
    (BORDER, "router-0", "BGP session"),
    ("router-0", UPLINK_DEVICE, f"{UPLINK_DEVICE} is down"),
])
def test_traffic_moves_while_a_device_is_down(cluster, border, traffic, namespace, device, cause):
    cluster.run_in(namespace, "ip", "link", "set", device, "down")
    check_traffic_avoids_router(cluster, border, traffic, "router-0", cause)
    cluster.run_in(namespace, "ip", "link", "set", device, "up")
    check_router_recovers(cluster, border, traffic, "router-0")


def test_traffic_moves_while_the_kernel_does_not_forward(cluster, border, traffic):
    cluster.run_in("router-1", "sysctl", "net.ipv4.ip_forward=0")
    check_traffic_avoids_router(cluster, border, traffic, "router-1", "net.ipv4.ip_forward")
    cluster.run_in("router-1", "sysctl", "net.ipv4.ip_forward=1")
    check_router_recovers(cluster, border, traffic, "router-1")


def test_management_route_does_not_hide_a_silent_uplink(cluster, border, traffic):
    cluster.run_in("router-0", "ip", "route", "add", "default", "dev", "eth0", "metric", "1000")
    cluster.run_in(BORDER, "ip", "link", "set", "router-0", "nomaster")
    check_traffic_avoids_router(cluster, border, traffic, "router-0", "uses eth0")


@pytest.mark.parametrize("router_settings", [{"router:uplink.lookup_address": "198.51.100.1"}])
def test_routers_keep_sending_when_all_uplinks_seem_down(cluster, border, traffic):
    for router in BOTH_ROUTERS:
        cluster.run_in(router, "ip", "route", "add", "unreachable", "198.51.100.1")
    wait_until(lambda: not any(get_uplink_metric(cluster, router) for router in BOTH_ROUTERS),
               "no router reports an uplink", 5)
    border.wait_for_next_hops(BOTH_ROUTERS)
    traffic.audit_flows()
    traffic.open_flows(16)


def test_stopping_router_withdraws_its_routes_and_loses_nothing(cluster, border, traffic):
    for router in BOTH_ROUTERS:
        # As docs/operations.md says.
        wait_until(lambda: not cluster.get_status()["problems"],
                   f"status lists no problem before {router} restarts")
        cluster.stop_node(router)
        cluster.start_node(router)
    traffic.audit_flows(allow_loss=False)


@pytest.mark.parametrize("router_settings", [{"router:uplink.route_propagation": "3s"}])
def test_stopping_router_forwards_until_a_slow_upstream_has_reacted(cluster, border, traffic):
    def change_static_routes(action):
        commands = [f"route {action} {prefix} via {border.addresses['router-0']}\n"
                    for prefix in prefixes]
        cluster.run_in(BORDER, "ip", "-batch", "-", input="".join(commands))

    prefixes = [entry["prefix"] for entry in cluster.get_status()["slices"]]
    change_static_routes("add")  # They take precedence over BIRD's.
    with ThreadPoolExecutor() as executor:
        shutdown = executor.submit(cluster.stop_node, "router-0")
        border.wait_for_next_hops(["router-1"])
        time.sleep(1.2)  # Within the default uplink.route_propagation.
        change_static_routes("delete")
        shutdown.result()
    traffic.audit_flows(allow_loss=False)


def test_xdp_forwards_replies_from_the_uplink_and_drops_tunnel_datagrams(cluster, border):
    def sum_router_values(group, name):
        return sum(router[group][name] for router in cluster.get_status()["routers"])

    for router in BOTH_ROUTERS:
        cluster.run_in(router, "nft", "flush", "chain", "ip", "shardnat", "forward")
    passed_count = sum_router_values("counters", "passed_to_worker")
    result = cluster.run_in("vm-1-0", "ping", "-nc20", "-i0.01", SERVER_ADDRESS)
    assert " 20 received" in result.stdout
    assert sum_router_values("counters", "passed_to_worker") == passed_count

    address = cluster.describe_node("router-0")["address"]
    cluster.run_in(BORDER, "ip", "route", "add", address, "via", border.addresses["router-0"])
    cluster.create_socket(BORDER, socket.SOCK_DGRAM).sendto(bytes(100), (address, 7401))
    wait_until(lambda: sum_router_values("drops", "datagram_from_uplink") == 1,
               "the router drops the datagram")
