"""The product under the generator's load."""

import contextlib

from . import addresses
from .cpus import MEASURED_POLL_INTERVAL_US, CpuAllocator, pin_process
from .generator import Generator, add_delivery_links, steer_link
from .rate_search import Rig
from .shardnat_gateway import ROUTER, TUNNEL_PREFIX, Cluster, ClusterOptions
from .testbed import BenchmarkError, Testbed


def _steer_links(cluster: Cluster, options: ClusterOptions, allocator: CpuAllocator) -> list[int]:
    """Returns the CPUs of the nodes' receive queues."""
    measured_cpus: list[int] = []
    for name, node in cluster.nodes.items():
        if not (options.shards_share_cpus and measured_cpus):
            switch_cpus = allocator.take_awake_cpus(options.queue_count)
        if not (options.shards_share_cpus and name in cluster.shard_names[1:]):
            node_cpus = allocator.take_cpus(options.queue_count)
            measured_cpus += node_cpus
        steer_link(node, node_cpus, cluster.switch, switch_cpus, name, MEASURED_POLL_INTERVAL_US)
    return measured_cpus


def _add_slice_routes(cluster: Cluster, generator: Generator) -> None:
    """Adds the best routes that a BGP fabric would learn from the shards."""
    generator.add_routes({prefix: entry["owner"]
                          for entry in cluster.run_command("status")["slices"]
                          for prefix in (entry["prefix"], f"{TUNNEL_PREFIX[entry['id']]}/32")})
    generator.add_routes({str(TUNNEL_PREFIX): cluster.shard_names[0]})


def start_tier_rig(testbed: Testbed, options: ClusterOptions, flow_count: int) -> Rig:
    """Each receive queue has a measured CPU, and the nodes' processes share one more.

    On a receive queue's CPU they would overflow the ring of a veth, which has only 256 entries.
    """
    allocator = CpuAllocator(testbed)
    process_cpus = allocator.take_cpus(1)
    cluster = Cluster(testbed, options)
    queue_cpus = _steer_links(cluster, options, allocator)
    if not options.shards_share_cpus:
        add_delivery_links(cluster.switch, allocator.take_cpus(options.lane_count))
    generator = Generator(testbed, cluster.switch, allocator.take_cpus(options.lane_count),
                          flow_count, cluster.fabric_settings)
    generator.add_routes({f"{address}/32": name for name, address in cluster.addresses.items()})
    cluster.start_nodes()
    if options.has_router:
        generator.add_routes({str(addresses.PUBLIC_PREFIX): ROUTER})
    else:
        _add_slice_routes(cluster, generator)
    for name, node in cluster.nodes.items():
        # Unlike a NIC's interrupt moderation, a veth's makes GRO hold the replication log's
        # datagrams for a timer tick. Linux 6.1 refuses this change.
        with contextlib.suppress(BenchmarkError):
            if "xdp" in node.run("ip", "link", "show", name):
                node.run("ethtool", "-K", name, "gro", "off")
    generator.open_flows()
    for name in cluster.nodes:
        pin_process(testbed.processes[name].pid, process_cpus)
    return Rig(generator, process_cpus + queue_cpus)
