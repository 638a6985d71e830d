"""The connections per second of workers that each have a core, and are each other's buddies."""

import dataclasses
import logging
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cases import CONNECTIONS, Case, Figures
from .cpus import MEASURED_POLL_INTERVAL_US, CpuAllocator
from .generator import TENANT_COUNT, steer_link
from .rate_search import Rig, measure_rate
from .shardnat_gateway import Cluster, ClusterOptions, sum_epochs
from .testbed import Testbed, open_testbed
from .tier_rig import start_traffic

FLOW_COUNT = 8000
QUEUE_COUNT = 4
SESSION_CAP = 10_000_000
# A connection holds its port for 25 s, so the ports of a /26 suffice for 164,000 a second.
OFFERED_RATE_PER_WORKER = 150_000
# Sessions end from 10 s on, and their ports are used again from 25 s on. A saturated worker's rate
# oscillates with twice the first of those times, which is the length of the measurement.
WARMUP_SECONDS = 30
MEASURED_SECONDS = 20
TRIAL_SECONDS = 5


def _pin_workers(process_id: int, worker_cpus: Sequence[int], other_cpu: int) -> list[Path]:
    """Returns the /proc directories of the worker threads."""
    workers: list[Path] = []
    for task in Path(f"/proc/{process_id}/task").iterdir():
        is_worker = (task / "comm").read_text().startswith("worker-")
        cpu = worker_cpus[len(workers)] if is_worker else other_cpu
        os.sched_setaffinity(int(task.name), [cpu])
        if is_worker:
            workers.append(task)
    return workers


def _read_cpu_seconds(threads: Sequence[Path]) -> float:
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def _start_rig(testbed: Testbed, options: ClusterOptions) -> tuple[Rig, list[Path]]:
    """The shards share the CPUs of their receive queues, which are not measured."""
    allocator = CpuAllocator(testbed)
    cluster = Cluster(testbed, options)
    worker_cpus = {name: allocator.take_cpus(options.worker_count) for name in cluster.nodes}
    other_cpu, = allocator.take_cpus(1)
    queue_cpus = allocator.take_awake_cpus(options.queue_count)
    switch_cpus = allocator.take_awake_cpus(max(2, options.queue_count))
    for name, node in cluster.nodes.items():
        steer_link(node, queue_cpus, cluster.switch, switch_cpus, name, MEASURED_POLL_INTERVAL_US)
        # Each shard's first worker sends on its first queue.
        switch_cpus = [*switch_cpus[1:], switch_cpus[0]]
    generator = start_traffic(testbed, cluster, allocator.take_cpus(options.lane_count), FLOW_COUNT)

    def set_cap(tenant: int) -> None:
        cluster.run_command("tenant", "set", tenant, "--session-cap", SESSION_CAP)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(set_cap, range(1, TENANT_COUNT + 1)))
    workers = [thread for name, cpus in worker_cpus.items()
               for thread in _pin_workers(testbed.processes[name].pid, cpus, other_cpu)]
    # The setup can starve a worker, and the switch's routes do not follow a takeover.
    cluster.wait_for_native_owners()
    return Rig(generator, [cpu for cpus in worker_cpus.values() for cpu in cpus]), workers


def measure_worker_rate(options: ClusterOptions) -> Figures:
    """A `busy_fraction` below 1 shows that the load was the limit, and a `generated_fraction`
    below 1 that the generator could not offer it."""
    with open_testbed() as testbed:
        rig, workers = _start_rig(testbed, options)
        first_epoch_sum = sum_epochs(testbed)
        offered_rate = OFFERED_RATE_PER_WORKER * len(workers)
        for _ in range(WARMUP_SECONDS // TRIAL_SECONDS):
            measure_rate(rig, CONNECTIONS, offered_rate, TRIAL_SECONDS)
        logging.debug("measuring")
        start_seconds = _read_cpu_seconds(workers)
        result = measure_rate(rig, CONNECTIONS, offered_rate, MEASURED_SECONDS)
        cpu_seconds = _read_cpu_seconds(workers) - start_seconds
        started_count = result.trial.started_flow_count
        return {"per_shard": result.rate / options.shard_count,
                "per_worker_cpu_second": result.count / cpu_seconds,
                "busy_fraction": cpu_seconds / MEASURED_SECONDS / len(workers),
                "generated_fraction": started_count / MEASURED_SECONDS / offered_rate,
                "completed_fraction": result.count / started_count,
                "role_change_count": sum_epochs(testbed) - first_epoch_sum}


def list_worker_cases(options: ClusterOptions) -> list[Case]:
    def make_case(name: str, worker_count: int, prefix_length: int, lane_count: int) -> Case:
        case_options = dataclasses.replace(
            options, has_router=False, queue_count=QUEUE_COUNT, worker_count=worker_count,
            prefix_length=prefix_length, lane_count=lane_count)
        return Case(name, "per_shard", {"shardnat": lambda: measure_worker_rate(case_options)})

    return [make_case("one_worker", 1, 26, lane_count=16),
            make_case("four_workers", 4, 24, lane_count=10)]
