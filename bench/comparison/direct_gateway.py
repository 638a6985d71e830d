"""Starts the prototype in bench/direct."""

from .cpus import CpuAllocator
from .generator import Generator, connect_wires
from .rate_search import Rig
from .shardnat_gateway import (PORT, ROUTER_ADDRESS, UPLINK_SETTINGS, XDP_SETTINGS, Cluster,
                               ClusterOptions)
from .testbed import BINARY_DIRECTORY, Testbed


def start_direct_rig(testbed: Testbed, flow_count: int) -> Rig:
    allocator = CpuAllocator()
    cpus = allocator.take_cpus(1)
    cluster = Cluster(testbed, ClusterOptions(shard_count=0))
    edge = testbed.add_namespace("edge")
    connect_wires(cluster.router, cpus, edge, allocator, gateway_uses_xdp=True)
    settings = [*cluster.fabric_settings,
                f"routers=[{{id = 'router-0', endpoint = '{ROUTER_ADDRESS}:{PORT}'}}]"]
    testbed.start_process("direct", cluster.router, [
        BINARY_DIRECTORY / "bench_direct", "id=router-0", f"process.cpus={cpus}", *settings,
        *UPLINK_SETTINGS, *XDP_SETTINGS])
    return Rig(Generator(testbed, edge, allocator.take_cpus(2), flow_count,
                         ["attachment=wire", *settings]), cpus)
