"""Real clients in one VM against real servers: iperf3, wrk and ping. No process is pinned."""

import json
import os
import re
from collections.abc import Sequence
from ipaddress import IPv4Address
from pathlib import Path

from . import addresses, linux_gateway
from .cases import Figures
from .generator import connect_edge
from .shardnat_gateway import SHARDNAT
from .testbed import (BenchmarkError, Namespace, Testbed, connect_namespaces, open_testbed,
                      run_command, wait_until)

CLIENT_SECONDS = 4
IPERF_FLAGS: dict[str, list[str]] = {"upload": [], "download": ["--reverse"]}
HOST_ADDRESS = addresses.HOST_PREFIX[1]
VM_ADDRESS = addresses.VM_PREFIX[1]
SERVER_ADDRESS = addresses.SERVER_PREFIX[1]
LOCAL_CLUSTER_SERVER_ADDRESS = IPv4Address("203.0.113.1")

NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events { worker_connections 1000; }
http { access_log off; server { listen 80 backlog=4096; return 200 "ok"; } }
"""


def _start_servers(testbed: Testbed, internet: Namespace, address: IPv4Address) -> None:
    (testbed.directory / "nginx.conf").write_text(NGINX_CONFIG)
    testbed.start_process("nginx", internet, ["nginx", "-p", testbed.directory, "-c", "nginx.conf"])
    testbed.start_process("iperf3", internet, ["iperf3", "--server", "--bind", address])
    wait_until(lambda: all(name in internet.run("ss", "-Hltp") for name in ("nginx", "iperf3")),
               "the servers to listen")


def _connect_edges(testbed: Testbed, gateway: Namespace,
                   is_segmented: bool) -> tuple[Namespace, Namespace]:
    """Starts the servers, and returns the namespaces of the host and its VM."""
    host, vm, internet = map(testbed.add_namespace, ("host", "vm", "internet"))
    for neighbor, side in ((host, "inside"), (internet, "outside")):
        connect_edge(gateway, neighbor, side)
        if is_segmented:
            neighbor.run("ethtool", "-K", side, "tx", "off")
            gateway.run("ethtool", "-K", side, "gro", "on")
    host.run_ip_commands([f"address add {HOST_ADDRESS} dev lo"])
    internet.run_ip_commands([
        f"address add {SERVER_ADDRESS} dev lo",
        f"route add {addresses.PUBLIC_PREFIX} via {addresses.GATEWAY_ADDRESSES['outside']}"])
    _start_servers(testbed, internet, SERVER_ADDRESS)
    return host, vm


def _read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _read_machine_cpu_seconds() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def _run_clients(vm: Namespace, server: IPv4Address, agent_id: int | None = None) -> Figures:
    """`agent_id` is the process id of the host agent, if there is one."""
    wait_until(lambda: bool(vm.run("ping", "-c1", "-W1", server)), "a path to the server")
    ping_output = vm.run("ping", "-q", "-c200", "-i0.005", server)
    figures = {"round_trip_ms": float(re.findall(r"= [\d.]+/([\d.]+)/", ping_output)[0])}

    for direction, flags in IPERF_FLAGS.items():
        start_seconds = _read_cpu_seconds(agent_id) if agent_id else 0
        machine_start_seconds = _read_machine_cpu_seconds()
        report = json.loads(vm.run("iperf3", "--json", "--client", server,
                                   "--time", CLIENT_SECONDS, *flags))["end"]
        figures[f"{direction}_gbit_s"] = report["sum_received"]["bits_per_second"] / 1e9
        figures[f"{direction}_retransmissions"] = report["sum_sent"]["retransmits"]
        machine_seconds = _read_machine_cpu_seconds() - machine_start_seconds
        figures[f"{direction}_machine_cores"] = machine_seconds / CLIENT_SECONDS
        if agent_id:
            cpu_seconds = _read_cpu_seconds(agent_id) - start_seconds
            figures[f"{direction}_host_agent_cores"] = cpu_seconds / CLIENT_SECONDS

    wrk_output = vm.run("wrk", "-t2", "-c64", f"-d{CLIENT_SECONDS}s", "-H", "Connection: close",
                        f"http://{server}/")
    if "Socket errors" in wrk_output:
        raise BenchmarkError(f"wrk reported errors: {wrk_output}")
    figures["connections_per_second"] = float(re.findall(r"Requests/sec:\s+(\S+)", wrk_output)[0])
    return figures


def measure_local_cluster_streams(settings: Sequence[str]) -> Figures:
    with open_testbed() as testbed:
        flags = ["--json", "--state-dir", testbed.directory / "cluster"]
        cluster = json.loads(run_command(SHARDNAT, "cluster", "up", *flags,
                                         *(f"--set={setting}" for setting in settings)))
        try:
            prefix = cluster["namespace_prefix"]
            agent_id = next(node["pid"] for node in cluster["nodes"] if node["name"] == "host-0")
            _start_servers(testbed, Namespace(prefix + "internet"), LOCAL_CLUSTER_SERVER_ADDRESS)
            return _run_clients(Namespace(prefix + "vm-1-0"), LOCAL_CLUSTER_SERVER_ADDRESS,
                                agent_id)
        finally:
            run_command(SHARDNAT, "cluster", "down", *flags)


def measure_peer_streams(is_segmented: bool = False) -> Figures:
    """With `is_segmented`, the gateway receives packets of at most the MTU, as XDP does."""
    with open_testbed() as testbed:
        gateway = testbed.add_namespace("gateway")
        host, vm = _connect_edges(testbed, gateway, is_segmented)
        linux_gateway.configure_nat(gateway)
        vm_next_hop, tunnel_next_hop = addresses.VM_PREFIX[2], addresses.VM_PREFIX[3]
        connect_namespaces(host, str(vm_next_hop), vm, str(VM_ADDRESS), "eth0")
        vm.run_ip_commands(["link set eth0 mtu 1450", f"route add default via {vm_next_hop}"])
        host.run_ip_commands([
            f"link add tunnel address {linux_gateway.get_host_mac_address(0)} mtu 1450 type vxlan "
            f"id 1 local {HOST_ADDRESS} remote {addresses.GATEWAY_ADDRESSES['inside']} "
            f"dstport {addresses.VXLAN_PORT} nolearning noudpcsum",
            "link set tunnel up",
            f"neighbor add {tunnel_next_hop} lladdr {addresses.GATEWAY_MAC_ADDRESS} dev tunnel",
            f"route add {addresses.SERVER_PREFIX} via {tunnel_next_hop} dev tunnel onlink"])
        host.set_sysctls({"net.ipv4.ip_forward": 1})
        return _run_clients(vm, SERVER_ADDRESS)
