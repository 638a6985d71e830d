"""Real clients in one VM against real servers: iperf3, wrk and ping. No process is pinned."""

import json
import re
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from . import addresses, linux_gateway
from .cases import Figures
from .cpus import spread_flows
from .generator import connect_edge
from .local_cluster import VM_ADDRESS, LocalCluster
from .testbed import BenchmarkError, Testbed, open_testbed, wait_until
from .vm_traffic import UNPINNED, Route, run_traffic

CLIENT_SECONDS = 3
IPERF_FLAGS: dict[str, list[str]] = {"upload": [], "download": ["--reverse"]}
IDLE_RATE = 200

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections 1000; }
http { access_log off; server { listen 80 backlog=4096; return 200 "ok"; } }
"""


def start_servers(testbed: Testbed, route: Route) -> None:
    internet, server = route.internet, route.server_prefix[1]
    (testbed.directory / "nginx.conf").write_text(NGINX_CONFIG)
    testbed.start_process("nginx", internet, ["nginx", "-p", testbed.directory, "-c", "nginx.conf"])
    testbed.start_process("iperf3", internet, ["iperf3", "--server", "--bind", server])
    wait_until(lambda: all(name in internet.run("ss", "-Hltp") for name in ("nginx", "iperf3")),
               "the servers to listen")
    wait_until(lambda: bool(route.vm.run("ping", "-c1", "-W1", server)), "a path to the server")


def run_wrk(route: Route, connection_count: int) -> float:
    """Returns the connections per second."""
    output = route.vm.run("wrk", "-t2", f"-c{connection_count}", f"-d{CLIENT_SECONDS}s",
                          "-H", "Connection: close", f"http://{route.server_prefix[1]}/")
    if "Socket errors" in output:
        raise BenchmarkError(f"wrk reported errors: {output}")
    return float(re.findall(r"Requests/sec:\s+(\S+)", output)[0])


def _measure_round_trips(testbed: Testbed, route: Route) -> Figures:
    ping_output = route.vm.run("ping", "-q", f"-c{IDLE_RATE}", f"-i{1 / IDLE_RATE}",
                               route.server_prefix[1])
    echoes = run_traffic(testbed, route, "echo", 1, UNPINNED, rate=IDLE_RATE, packet_size=64)
    return {"ping_round_trip_ms": float(re.findall(r"= [\d.]+/([\d.]+)/", ping_output)[0]),
            "udp_round_trip_ms": echoes.median_round_trip_ms}


def _measure_rates(route: Route, prefix: str) -> Figures:
    figures = {}
    for direction, flags in IPERF_FLAGS.items():
        report = json.loads(route.vm.run("iperf3", "--json", "--client", route.server_prefix[1],
                                         "--time", CLIENT_SECONDS, *flags))["end"]
        figures[f"{prefix}{direction}_gbit_s"] = report["sum_received"]["bits_per_second"] / 1e9
        figures[f"{prefix}{direction}_retransmits"] = report["sum_sent"]["retransmits"]
    return figures | {f"{prefix}connections_per_second": run_wrk(route, connection_count=64)}


def _run_clients(testbed: Testbed, route: Route) -> Figures:
    start_servers(testbed, route)
    figures = _measure_round_trips(testbed, route) | _measure_rates(route, "")
    # So far each sender's CPU has run the whole path, and two that sent for one flow could race.
    for device in route.entry_devices:
        spread_flows(*device)
    return figures | _measure_rates(route, "rps_")


def _measure_local_cluster(binary: Path, settings: Sequence[str], uses_peer: bool) -> Figures:
    with open_testbed() as testbed:
        cluster = LocalCluster(testbed, binary, settings)
        return _run_clients(testbed,
                            cluster.replace_with_linux_nat() if uses_peer else cluster.add_vm(1))


def _measure_peer(is_segmented: bool) -> Figures:
    """With `is_segmented`, the gateway receives packets of at most the MTU, as XDP does."""
    with open_testbed() as testbed:
        gateway, host, vm, internet = map(testbed.add_namespace,
                                          ("gateway", "host", "vm", "internet"))
        for neighbor, side in ((host, "inside"), (internet, "outside")):
            connect_edge(gateway, neighbor, side)
            if is_segmented:
                neighbor.run("ethtool", "-K", side, "tx", "off")
                neighbor.run("tc", "qdisc", "add", "dev", side, "root", "pfifo", "limit", 10_000)
                gateway.run("ethtool", "-K", side, "gro", "on")
        host_address = linux_gateway.HOST_ADDRESSES[0]
        host.run_ip_commands([f"address add {host_address} dev lo"])
        internet.run_ip_commands([
            f"route add local {addresses.SERVER_PREFIX} dev lo",
            f"route add {addresses.PUBLIC_PREFIX} via {addresses.GATEWAY_ADDRESSES['outside']}"])
        linux_gateway.configure_nat(gateway)
        linux_gateway.connect_vm(host, host_address, vm, addresses.GATEWAY_ADDRESSES["inside"],
                                 addresses.SERVER_PREFIX)
        return _run_clients(testbed, Route(vm, VM_ADDRESS, internet, addresses.SERVER_PREFIX,
                                           ((host, "eth1"), (gateway, "outside"))))


def list_stream_sides(binary: Path, settings: Sequence[str]) -> dict[str, Callable[[], Figures]]:
    return {"shardnat": partial(_measure_local_cluster, binary, settings, uses_peer=False),
            "peer": partial(_measure_peer, is_segmented=False),
            "segmented_peer": partial(_measure_peer, is_segmented=True),
            "peer_in_cluster": partial(_measure_local_cluster, binary, settings, uses_peer=True)}
