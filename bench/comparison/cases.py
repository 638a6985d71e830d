"""The cases that use the generator. Each side of a case starts from a fresh testbed."""

import dataclasses
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import linux_gateway
from .cpu_meter import CpuMeter
from .generator import Load
from .overhead import measure_overhead
from .rate_search import Rig, find_max_rate, find_saturation_rate, measure_rate
from .routed_gateway import start_routed_tier_rig
from .shardnat_gateway import Cluster, ClusterOptions, start_shard_rig, start_tier_rig
from .testbed import Testbed, open_testbed

FLOW_COUNT = 200_000
# The kernel's limit of 262,144 tracked connections must leave room for the closed ones.
FLOW_COUNT_DURING_CHURN = 100_000
SESSIONS_PER_SHARD = 187_500
WARMUP_SECONDS = 2  # Until closed sessions expire as fast as new ones open.
# A new worker assumes a recent replay, and so remembers each session that ends after only 1 s.
STARTUP_SECONDS = 6
PACKETS_PER_FLOW = 78
PACKETS_PER_SHORT_FLOW = 0.54 * 6 + 0.46 * 2

SMALL_PACKETS = Load(data_rate=1, packet_size=64)
LARGE_PACKETS = Load(data_rate=1, packet_size=1400)
CONNECTIONS = Load(short_flow_rate=1)
MIXED_TRAFFIC = Load(data_rate=1 - PACKETS_PER_SHORT_FLOW / PACKETS_PER_FLOW,
                     short_flow_rate=1 / PACKETS_PER_FLOW, has_short_udp_flows=True)

# The figures of one run by name.
Figures = dict[str, float]
RigFactory = Callable[[Testbed], Rig]
# A gateway, its load at a rate of 1, and the first rate to try.
Setup = tuple[RigFactory, Load, float]


@dataclass(frozen=True)
class Case:
    """Compares the figure `metric` of two sides. The ratio is the first over the second."""

    name: str
    metric: str
    sides: dict[str, Callable[[], Figures]]


def _search(start_rig: RigFactory, unit: Load, first_rate: float) -> Figures:
    with open_testbed() as testbed:
        rig = start_rig(testbed)
        measure_rate(rig, unit, first_rate, WARMUP_SECONDS)
        best, count_per_cpu_second = find_max_rate(rig, CpuMeter(testbed, rig.measured_cpus), unit,
                                                   first_rate)
        saturation_rate = find_saturation_rate(rig, unit, 1.3 * best.rate or first_rate)
        cpu_count = len(rig.measured_cpus)
        return {"per_core": best.rate / cpu_count,
                "per_cpu_second": count_per_cpu_second,
                "p99_delay_ms": best.trial.p99_delay_ms,
                "saturated_per_core": saturation_rate / cpu_count}


def _saturate(start_rig: RigFactory, unit: Load, first_rate: float) -> Figures:
    with open_testbed() as testbed:
        return {"saturated_per_second": find_saturation_rate(start_rig(testbed), unit, first_rate)}


def _start_shards(testbed: Testbed, options: ClusterOptions, flow_count: int = FLOW_COUNT) -> Rig:
    cluster = Cluster(testbed, options, has_switches=True)
    return start_shard_rig(testbed, cluster, flow_count, lane_count=4)


def _start_shards_for_churn(testbed: Testbed, options: ClusterOptions) -> Rig:
    """Closed sessions expire during the search, as the peer's do. Quarantine needs more ports."""
    churn_options = dataclasses.replace(
        options, prefix_length=25, settings=["timeouts.tcp_closed=1s", *options.settings])
    rig = _start_shards(testbed, churn_options, FLOW_COUNT_DURING_CHURN)
    time.sleep(STARTUP_SECONDS)
    return rig


def _list_setups(options: ClusterOptions) -> dict[str, Setup]:
    """Returns shardnat's side of each case of the peer suite."""
    start_shards = partial(_start_shards, options=options)
    start_tier = (partial(start_routed_tier_rig, options=options, flow_count=FLOW_COUNT)
                  if options.is_routed
                  else partial(start_tier_rig, options=options, flow_count=FLOW_COUNT))
    start_churn = partial(_start_shards_for_churn, options=options)
    return {"shard_small": (start_shards, SMALL_PACKETS, 4_000_000),
            "shard_large": (start_shards, LARGE_PACKETS, 800_000),
            "shard_new_flows": (start_churn, CONNECTIONS, 100_000),
            "tier_mixed": (start_tier, MIXED_TRAFFIC, 200_000)}


def list_peer_cases(options: ClusterOptions) -> list[Case]:
    def make_case(name: str, metric: str, start_rig: RigFactory, first_rate: float) -> Case:
        setup = _list_setups(options)[name]
        _, unit, _ = setup
        return Case(name, metric, {"shardnat": partial(_search, *setup),
                                   "peer": partial(_search, start_rig, unit, first_rate)})

    start_peer = partial(linux_gateway.start_rig, flow_count=FLOW_COUNT)
    start_peer_churn = partial(start_peer, flow_count=FLOW_COUNT_DURING_CHURN, is_replicated=True)
    return [make_case("shard_small", "per_core", start_peer, 140_000),
            make_case("shard_large", "per_core", start_peer, 130_000),
            make_case("shard_new_flows", "per_core", start_peer_churn, 15_000),
            make_case("tier_mixed", "per_cpu_second", start_peer, 130_000)]


def list_overhead_cases(options: ClusterOptions) -> list[Case]:
    bare_setups = _list_setups(dataclasses.replace(options, has_flow_log=False))
    return [Case(name, "cost_percent",
                 {"shardnat": partial(measure_overhead, *setup, bare_setups[name][0])})
            for name, setup in _list_setups(options).items()]


def list_scaling_cases(options: ClusterOptions) -> list[Case]:
    def measure_shards(worker_count: int) -> Figures:
        start_rig = partial(_start_shards_for_churn,
                            options=dataclasses.replace(options, shard_worker_count=worker_count))
        return _saturate(start_rig, CONNECTIONS, 100_000 * worker_count)

    def measure_router(worker_count: int) -> Figures:
        # As in a large cluster, each of the generator's hosts links to one worker.
        router_options = dataclasses.replace(options, shard_count=4, settings=[
            "underlay.max_full_mesh_workers=0", *options.settings])
        start_rig = partial(start_tier_rig, options=router_options,
                            flow_count=FLOW_COUNT, router_worker_count=worker_count,
                            measures_shards=False)
        return _saturate(start_rig, MIXED_TRAFFIC, 200_000 * worker_count)

    return [Case(name, "saturated_per_second",
                 {"four_workers": partial(measure, 4), "one_worker": partial(measure, 1)})
            for name, measure in (("shard", measure_shards), ("router", measure_router))]


def measure_overload(options: ClusterOptions) -> Figures:
    """Offers the shards twice the highest rate that they carry."""
    with open_testbed() as testbed:
        cluster = Cluster(testbed, options, has_switches=True)
        rig = start_shard_rig(testbed, cluster, FLOW_COUNT, lane_count=8)
        best_rate = find_saturation_rate(rig, MIXED_TRAFFIC, 500_000)
        first_epoch_sum = cluster.sum_epochs()
        overload = measure_rate(rig, MIXED_TRAFFIC, 2 * best_rate, seconds=5)
        trial = overload.trial
        return {"best_per_second": best_rate, "fraction_of_best": overload.rate / best_rate,
                "delivered_data_fraction": trial.received_data_count / trial.sent_data_count,
                "completed_flow_fraction": trial.completed_flow_count / trial.started_flow_count,
                "takeover_count": cluster.sum_epochs() - first_epoch_sum}


def measure_connection_overload(options: ClusterOptions) -> Figures:
    """Offers multiples of the highest connection rate, beside a light load on established flows."""
    with open_testbed() as testbed:
        rig = _start_shards_for_churn(testbed, options)
        best_rate = find_saturation_rate(rig, CONNECTIONS, 200_000)
        figures = {"best_per_second": best_rate}
        for factor in (2, 3):
            load = Load(seconds=4, data_rate=50_000, short_flow_rate=factor * best_rate,
                        packet_size=64)
            trial = rig.generator.run_trial(load)
            best_count = best_rate * load.seconds
            figures |= {
                f"offered_at_{factor}x": trial.started_flow_count / best_count,
                f"fraction_of_best_at_{factor}x": trial.completed_flow_count / best_count,
                f"delivered_data_at_{factor}x": trial.received_data_count / trial.sent_data_count,
                f"median_delay_ms_at_{factor}x": trial.median_delay_ms}
        return figures


def measure_memory(options: ClusterOptions) -> Figures:
    """Reads the peak resident size of a shard with its own sessions and its buddy's."""
    with open_testbed() as testbed:
        rig = _start_shards(testbed, options, SESSIONS_PER_SHARD * options.shard_count)
        measure_rate(rig, LARGE_PACKETS, 200_000)
        status = Path(f"/proc/{testbed.processes['shard-0'].pid}/status").read_text()
        return {"peak_resident_mib": int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024}
