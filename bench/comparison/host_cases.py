"""A host's CPU time, its rate on several CPUs, and a VM's flood beside another tenant's VM."""

import dataclasses
import json
import re
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from ipaddress import IPv4Network
from pathlib import Path

from .cases import Case, Figures
from .cpu_meter import CpuMeter
from .cpus import CpuAllocator, move_receive_to_threads, pin_node
from .local_cluster import LocalCluster
from .streams import run_wrk, start_servers
from .testbed import BenchmarkError, Namespace, Testbed, open_testbed
from .vm_traffic import UNPINNED, Route, run_traffic

SECONDS = 4
FLOW_COUNT = 256
CPU_CASE_PACKET_RATE = 50_000  # Both directions together.
# A timer interrupt of a virtual machine costs as much as ten packets, so the links poll rarely.
POLL_INTERVAL_US = 1000
FLOOD_RATE = 500_000
FLOOD_CPU_COUNT = 8
NEIGHBOR_RATE = 10_000
NEIGHBOR_FLOW_RATE = 1000
# The servers' machine drops these packets, so each flow keeps its session.
SILENT_PREFIX = IPv4Network("198.51.100.0/24")
MAX_FLOW_COUNT = 10_000_000

ClusterArguments = tuple[Path, Sequence[str]]  # The binary and the settings.


def _find_device(namespace: Namespace, interface_index: int) -> str:
    links = json.loads(namespace.run("ip", "-json", "link"))
    return str(next(link["ifname"] for link in links if link["ifindex"] == interface_index))


def _steer_link(host: Namespace, device: str, neighbor: Namespace, host_cpu: int,
                neighbor_cpu: int) -> None:
    """Gives a veth pair the behavior of a NIC: each end polls on its own CPU."""
    (link,) = json.loads(host.run("ip", "-json", "link", "show", device))
    neighbor_device = _find_device(neighbor, link["link_index"])
    ends = ((host, device, host_cpu), (neighbor, neighbor_device, neighbor_cpu))
    for direction in ("tx", "rx"):
        for namespace, name, _ in ends:
            namespace.run("ethtool", "-L", name, direction, 1)
            namespace.run("ethtool", "-K", name, "tso", "off")
    for namespace, name, cpu in ends:
        move_receive_to_threads(namespace, name, [cpu], POLL_INTERVAL_US)


def _measure_cpu_time(arguments: ClusterArguments, attachment: str) -> Figures:
    """All of the host's work has one CPU, and the other machines and the VM have others."""
    with open_testbed() as testbed:
        allocator = CpuAllocator(testbed)
        host_cpu, traffic_cpu, other_cpu = allocator.take_cpus(3)
        cluster = LocalCluster(testbed, *arguments)
        if attachment == "vxlan":
            route = cluster.replace_with_linux_nat()
        else:
            route = cluster.add_vm(1, uses_tun=attachment == "tun")
            pin_node(cluster.nodes["host-0"]["pid"], host_cpu, host_cpu)
        _steer_link(*route.entry_devices[0], route.vm, host_cpu, other_cpu)
        _steer_link(cluster.host, "eth0", cluster.get_namespace("operator"), host_cpu, other_cpu)
        meter = CpuMeter(testbed, [host_cpu])
        send_mixed = partial(run_traffic, testbed, route, "echo", cpus=[traffic_cpu],
                             flow_count=FLOW_COUNT)

        def measure_microseconds(packet_rate: float) -> float:
            """Subtracts a shorter run, which has the same start and end."""
            busy_seconds = []
            for seconds in (1, 1 + SECONDS):
                start_seconds = meter.read_busy_seconds()
                result = send_mixed(seconds, rate=packet_rate / 2)
                busy_seconds.append(meter.read_busy_seconds() - start_seconds)
                if result.lost_count > result.sent_count / 100:
                    raise BenchmarkError(f"{result.lost_count} of {result.sent_count} echoes were "
                                         f"lost at {packet_rate} packets/s")
            return 1e6 * (busy_seconds[1] - busy_seconds[0]) / (SECONDS * packet_rate)

        return {"microseconds_per_packet": measure_microseconds(CPU_CASE_PACKET_RATE),
                "at_four_times_the_rate": measure_microseconds(4 * CPU_CASE_PACKET_RATE)}


def _measure_rate(arguments: ClusterArguments, cpu_count: int) -> Figures:
    """Each CPU runs all machines for its packets, which are those of one VM."""
    with open_testbed() as testbed:
        cpus = CpuAllocator(testbed).take_cpus(cpu_count)
        route = LocalCluster(testbed, *arguments).add_vm(1)
        result = run_traffic(testbed, route, "echo", SECONDS, cpus, flow_count=FLOW_COUNT)
        return {"packets_per_second": 2 * result.returned_count / SECONDS,
                "lost_count": result.lost_count}


def _measure_send_rate(arguments: ClusterArguments, cpu_count: int) -> Figures:
    """The switch drops the host's datagrams, so the CPUs run only one VM and its host."""
    binary, settings = arguments
    with open_testbed() as testbed:
        cpus = CpuAllocator(testbed).take_cpus(cpu_count)
        cluster = LocalCluster(testbed, binary, [*settings, "vm_limits.packet_rate=100000000"])
        route = cluster.add_vm(1)
        run_traffic(testbed, route, "echo", 1, UNPINNED, rate=100)
        # A running agent would give up on the routers, and the host would then keep no copies.
        cluster.run_command("cluster", "pause", "host-0")
        cluster.run_command("cluster", "partition", "host-0", "router-0,router-1")
        run_traffic(testbed, route, "udp_flood", SECONDS, cpus, flow_count=FLOW_COUNT)
        (link,) = json.loads(cluster.host.run("ip", "-json", "-statistics", "link", "show", "eth0"))
        return {"packets_per_second": link["stats64"]["tx"]["packets"] / SECONDS}


def _count_syn_retransmissions(vm: Namespace) -> int:
    return int(re.findall(r"SynRetrans\s+(\d+)", vm.run("nstat", "-asz", "TcpExtTCPSynRetrans"))[0])


def _run_neighbor(testbed: Testbed, route: Route) -> Figures:
    """Runs established UDP flows, new ones, fragmented ones and TCP connections at once."""
    send_echoes = partial(run_traffic, testbed, route, "echo", SECONDS, UNPINNED)
    with ThreadPoolExecutor() as executor:
        established = executor.submit(send_echoes, rate=NEIGHBOR_RATE, flow_count=FLOW_COUNT)
        new = executor.submit(send_echoes, rate=NEIGHBOR_FLOW_RATE, opens_flows_first=False,
                              flow_count=2 * SECONDS * NEIGHBOR_FLOW_RATE)
        fragmented = executor.submit(send_echoes, rate=NEIGHBOR_FLOW_RATE, packet_size=1500)
        connection_rate = run_wrk(route, connection_count=2)
    lost_counts = {"lost_of_established_flows": established.result().lost_count,
                   "lost_of_new_flows": new.result().lost_count,
                   "lost_of_fragmented": fragmented.result().lost_count,
                   "lost_syns": _count_syn_retransmissions(route.vm)}
    return {"neighbor_lost_count": sum(lost_counts.values()), **lost_counts,
            "established_p99_ms": established.result().p99_round_trip_ms,
            "new_flow_p99_ms": new.result().p99_round_trip_ms,
            "fragmented_p99_ms": fragmented.result().p99_round_trip_ms,
            "connections_per_second": connection_rate}


def _measure_flood(arguments: ClusterArguments, kind: str, lead_seconds: int = 1,
                   **lane_settings: float) -> Figures:
    """The neighbor starts `lead_seconds` after the flood."""
    with open_testbed() as testbed:
        cpus = CpuAllocator(testbed).take_cpus(FLOOD_CPU_COUNT)
        cluster = LocalCluster(testbed, *arguments)
        flood_route = dataclasses.replace(cluster.add_vm(1), server_prefix=SILENT_PREFIX)
        flood_route.vm.run_ip_commands(["link set vm1 mtu 1500"])
        neighbor_route = cluster.add_vm(2)
        start_servers(testbed, neighbor_route)
        flood_seconds = lead_seconds + SECONDS + 2
        with ThreadPoolExecutor() as executor:
            flood = executor.submit(run_traffic, testbed, flood_route, kind, flood_seconds, cpus,
                                    rate=FLOOD_RATE / len(cpus), **lane_settings)
            time.sleep(lead_seconds)
            figures = _run_neighbor(testbed, neighbor_route)
        flood_rate = flood.result().sent_count / flood_seconds
        if flood_rate < 0.99 * FLOOD_RATE:
            raise BenchmarkError(f"the flood reached {flood_rate:.0f} of {FLOOD_RATE} packets/s; "
                                 f"the neighbor had {figures}")
        return figures


def list_host_cases(binary: Path, settings: Sequence[str]) -> list[Case]:
    arguments = binary, settings
    measure_cpu_time = partial(_measure_cpu_time, arguments)
    flood = partial(_measure_flood, arguments, flow_count=MAX_FLOW_COUNT)
    floods = {"udp_flood": partial(flood, "udp_flood", flow_count=FLOW_COUNT),
              "udp_flow_flood": partial(flood, "udp_flood"),
              "syn_flood": partial(flood, "syn_flood"),
              "ack_flood": partial(flood, "ack_flood"),
              # These packets exceed the tunnel's MTU, so they go to the agent.
              "oversize_flood": partial(flood, "udp_flood", packet_size=1500),
              # By then the tenant has all the ports that it can get.
              "long_udp_flow_flood": partial(flood, "udp_flood", lead_seconds=90)}
    return [
        Case("cpu", "microseconds_per_packet", {"shardnat": partial(measure_cpu_time, "tap"),
                                                "peer": partial(measure_cpu_time, "vxlan")}),
        Case("cpu_with_tun", "microseconds_per_packet",
             {"shardnat": partial(measure_cpu_time, "tun")}),
        *(Case(name, "packets_per_second",
               {f"{count}_cpus": partial(measure, arguments, count) for count in (16, 1, 4)})
          for name, measure in (("scaling", _measure_rate), ("send_scaling", _measure_send_rate))),
        *(Case(name, "neighbor_lost_count", {"shardnat": measure})
          for name, measure in floods.items())]
