"""The product under the generator's load."""

from . import addresses
from .cpus import MEASURED_POLL_INTERVAL_US, CpuAllocator, pin_process
from .generator import Generator, steer_link
from .rate_search import Rig
from .shardnat_gateway import ROUTER, Cluster, ClusterOptions
from .testbed import Testbed


def start_tier_rig(testbed: Testbed, options: ClusterOptions, flow_count: int) -> Rig:
    """Each receive queue has one CPU for the router, and one for the shards together.

    All threads of the nodes' processes share one further CPU. On a receive queue's CPU they would
    overflow the ring of a veth, which has only 256 entries.
    """
    allocator = CpuAllocator(testbed)
    process_cpus = allocator.take_cpus(1)
    cluster = Cluster(testbed, options)
    measured_cpus = list(process_cpus)
    for names in ([ROUTER], cluster.shard_names):
        node_cpus, switch_cpus = (allocator.take_cpus(options.queue_count) for _ in range(2))
        measured_cpus += node_cpus
        for name in names:
            steer_link(cluster.nodes[name], node_cpus, cluster.switch, switch_cpus, name,
                       MEASURED_POLL_INTERVAL_US)
    routes = {f"{address}/32": name for name, address in cluster.addresses.items()}
    routes[str(addresses.PUBLIC_PREFIX)] = ROUTER
    generator = Generator(testbed, cluster.switch, allocator.take_cpus(options.lane_count), routes,
                          flow_count, cluster.fabric_settings)
    cluster.start_nodes()
    generator.open_flows()
    for name in cluster.nodes:
        pin_process(testbed.processes[name].pid, process_cpus)
    return Rig(generator, measured_cpus)
