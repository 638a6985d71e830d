"""Connects the routers' uplink devices to the servers, as the border router of a deployment does.

Only this topology translates large TCP packets in both directions: an upstream peer segments them.
"""

import concurrent.futures
import contextlib
import threading
from pathlib import Path
from typing import Iterator

from harness.cluster import Cluster

_PUBLIC_PREFIX = "198.18.0.0/16"
_SERVER_PREFIX = "203.0.113.0/24"
_POLL_INTERVAL_S = 0.3  # BFD's detection time in docs/deployment.md.
UPLINK_DEVICE = "uplink"


@contextlib.contextmanager
def run_border_router(cluster: Cluster) -> Iterator[None]:
    """Replaces the upstream peer. Every router must have UPLINK_DEVICE."""
    cluster.stop_node("upstream-0")
    for router in cluster.get_status()["routers"]:
        _connect_router(cluster, router["id"])
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        task = executor.submit(_maintain_route, cluster, stop_event)
        try:
            yield
        finally:
            stop_event.set()
        task.result()


def _get_uplink_address(router: str) -> str:
    return f"192.0.2.{30 + int(router.removeprefix('router-'))}"


def _connect_router(cluster: Cluster, router: str) -> None:
    address, gateway = _get_uplink_address(router), "192.0.2.1"
    cluster.run_in(router, "ip", "link", "add", router, "type", "veth", "peer", "name", router,
                   "netns", cluster.description["namespace_prefix"] + "internet")
    for namespace, local, remote in ((router, address, gateway), ("internet", gateway, address)):
        cluster.run_in(namespace, "ip", "address", "add", local, "peer", remote, "dev", router)
        cluster.run_in(namespace, "ip", "link", "set", router, "up")
        # A namespace inherits arp_ignore, with which Linux answers no ARP for these addresses.
        cluster.run_in(namespace, "sysctl", "net.ipv4.conf.all.arp_ignore=0",
                       f"net.ipv4.conf.{router}.arp_ignore=0")
        # As on a wire, every packet has a checksum, which its receiver verifies.
        cluster.run_in(namespace, "ethtool", "-K", router, "tx", "off", "rx", "off")
    cluster.run_in(router, "sysctl", "net.ipv4.ip_forward=1")
    cluster.run_in(router, "ip", "route", "add", _SERVER_PREFIX, "via", gateway)
    cluster.run_in(router, "ip", "route", "add", "blackhole", _PUBLIC_PREFIX)


def _maintain_route(cluster: Cluster, stop_event: threading.Event) -> None:
    """Spreads replies over the running routers that have routes for the most slices."""
    installed_hops: list[str] = []
    while not stop_event.is_set():
        route_counts = {node["name"]: _count_routes(cluster, node["name"])
                        for node in cluster.run_json("cluster", "list")["nodes"]
                        if node["name"].startswith("router") and node["state"] == "running"}
        hops = [word for router, count in route_counts.items()
                if count == max(route_counts.values())
                for word in ("nexthop", "via", _get_uplink_address(router))]
        if hops and hops != installed_hops:
            cluster.run_in("internet", "ip", "route", "replace", _PUBLIC_PREFIX, *hops)
            installed_hops = hops
        stop_event.wait(_POLL_INTERVAL_S)


def _count_routes(cluster: Cluster, router: str) -> int:
    with cluster.enter_namespace(router):
        return Path("/proc/thread-self/net/route").read_text().count(UPLINK_DEVICE)
