"""The product: a router and its shards around one switch."""

from . import addresses
from .cpus import (MEASURED_POLL_INTERVAL_US, UNMEASURED_POLL_INTERVAL_US, CpuAllocator,
                   steer_receive)
from .generator import Generator, connect_wires
from .rate_search import Rig
from .shardnat_gateway import Cluster, ClusterOptions, get_shard_address
from .testbed import BINARY_DIRECTORY, Testbed, connect_namespaces

SWITCH_ADDRESS = "10.0.1.1"


class SwitchedCluster(Cluster):
    """Each node has one interface, which leads to the switch and is named after the node."""

    router_address = "10.0.0.100"

    def _connect_nodes(self) -> None:
        self.switch = self._testbed.add_namespace("switch")
        self.nodes = {"router-0": self.router, **self.shards}
        self.node_addresses = dict(zip(self.nodes, [
            self.router_address, *map(get_shard_address, range(len(self.shards)))]))
        for name, node in self.nodes.items():
            connect_namespaces(self.switch, SWITCH_ADDRESS, node, self.node_addresses[name], name)
            node.run_ip_commands([f"route add default via {SWITCH_ADDRESS}"])
            # An XDP program sees no offloaded checksum.
            node.run("ethtool", "-K", name, "tx", "off")


def start_tier_rig(testbed: Testbed, options: ClusterOptions, flow_count: int) -> Rig:
    """The router has one CPU and the shards share another, each with its receive processing."""
    allocator = CpuAllocator()
    router_cpus, shard_cpus = allocator.take_cpus(1), allocator.take_cpus(1)
    cluster = SwitchedCluster(testbed, options)
    edge = testbed.add_namespace("edge")
    connect_wires(cluster.switch, allocator.take_cpus(1), edge, allocator, gateway_uses_xdp=True)
    for name, node in cluster.nodes.items():
        steer_receive(node, cluster.switch, name, shard_cpus if name in cluster.shards
                      else router_cpus, MEASURED_POLL_INTERVAL_US)
        steer_receive(cluster.switch, node, name, allocator.take_cpus(1),
                      UNMEASURED_POLL_INTERVAL_US)
    cluster.switch.run(
        BINARY_DIRECTORY / "bench_switch", f"inside={addresses.HOST_PREFIX}",
        f"outside={addresses.SERVER_PREFIX}", f"router-0={addresses.PUBLIC_PREFIX}",
        *(f"{name}={address}/32" for name, address in cluster.node_addresses.items()))
    cluster.start_nodes(router_cpus, [shard_cpus for _ in cluster.shards])
    generator = Generator(testbed, edge, allocator.take_cpus(2), flow_count,
                          ["attachment=tunnel", *cluster.fabric_settings])
    return Rig(generator, router_cpus + shard_cpus)
