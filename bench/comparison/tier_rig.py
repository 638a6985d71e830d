"""The product under the generator's load."""

import contextlib

from . import addresses
from .cpus import ALL_CPUS, MEASURED_POLL_INTERVAL_US, CpuAllocator, format_cpu_mask, pin_node
from .generator import Generator, steer_link
from .rate_search import Rig
from .shardnat_gateway import ROUTER, TUNNEL_PREFIX, Cluster, ClusterOptions
from .testbed import BenchmarkError, Testbed


def _steer_single_queues(cluster: Cluster, allocator: CpuAllocator) -> list[int]:
    """Gives each node one CPU for its receive queue, and returns them."""
    measured_cpus = allocator.take_cpus(len(cluster.nodes))
    for (name, node), cpu in zip(cluster.nodes.items(), measured_cpus):
        steer_link(node, [cpu], cluster.switch, allocator.take_awake_cpus(2), name,
                   MEASURED_POLL_INTERVAL_US)
        # The switch stalls while it allocates pages for the packets of sockets. So they take the
        # transmit queue that XDP does not, whichever CPU sends them.
        node.run("tee", f"/sys/class/net/{name}/queues/tx-{1 - cpu % 2}/xps_cpus",
                 standard_input=format_cpu_mask(ALL_CPUS))
    return measured_cpus


def _steer_shared_queues(cluster: Cluster, allocator: CpuAllocator, queue_count: int) -> list[int]:
    """Gives each queue one CPU in the router and one in all shards together, and returns them."""
    router_cpus, shard_cpus = (allocator.take_cpus(queue_count) for _ in range(2))
    switch_cpus = allocator.take_awake_cpus(max(2, queue_count))
    for name, node in cluster.nodes.items():
        steer_link(node, router_cpus if name == ROUTER else shard_cpus, cluster.switch, switch_cpus,
                   name, MEASURED_POLL_INTERVAL_US)
    return router_cpus + shard_cpus


def _add_slice_routes(cluster: Cluster, generator: Generator) -> None:
    """Adds the best routes that a BGP fabric would learn from the shards."""
    generator.add_routes({prefix: entry["native_shard"]
                          for entry in cluster.run_command("status")["slices"]
                          for prefix in (entry["prefix"], f"{TUNNEL_PREFIX[entry['id']]}/32")})
    generator.add_routes({str(TUNNEL_PREFIX): cluster.shard_names[0]})


def start_traffic(testbed: Testbed, cluster: Cluster, lane_cpus: list[int],
                  flow_count: int) -> Generator:
    """Starts the nodes and the generator, and establishes the long-lived flows."""
    generator = Generator(testbed, cluster.switch, lane_cpus, flow_count, cluster.fabric_settings)
    generator.add_routes({f"{address}/32": name for name, address in cluster.addresses.items()})
    cluster.start_nodes()
    if ROUTER in cluster.nodes:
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
    return generator


def start_tier_rig(testbed: Testbed, options: ClusterOptions, flow_count: int) -> Rig:
    """Each receive queue has a measured CPU. All workers share one more, as do all other threads.

    On a receive queue's CPU they would overflow the ring of a veth, which has only 256 entries.
    """
    allocator = CpuAllocator(testbed)
    process_cpus = allocator.take_cpus(2)
    cluster = Cluster(testbed, options)
    if options.shards_share_cpus:
        queue_cpus = _steer_shared_queues(cluster, allocator, options.queue_count)
    else:
        queue_cpus = _steer_single_queues(cluster, allocator)
    generator = start_traffic(testbed, cluster, allocator.take_cpus(options.lane_count), flow_count)
    for name in cluster.nodes:
        pin_node(testbed.processes[name].pid, *process_cpus)
    queue_roles = (f"queue_{index}" for index in range(len(queue_cpus)))
    return Rig(generator, process_cpus + queue_cpus, ("workers", "other_threads", *queue_roles))
