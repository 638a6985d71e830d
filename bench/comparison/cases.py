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
from .rate_search import Rig, find_max_rate, find_saturation_rate, measure_cost, measure_rate
from .shardnat_gateway import ClusterOptions, sum_epochs
from .testbed import Testbed, open_testbed
from .tier_rig import start_tier_rig

FLOW_COUNT = 200_000
# The kernel's limit of 262,144 tracked connections must leave room for the closed ones.
FLOW_COUNT_DURING_CHURN = 100_000
SESSIONS_PER_SHARD = 187_500
WARMUP_SECONDS = 2  # Until closed sessions expire as fast as new ones open.
# A new worker assumes a recent replay, and so remembers each session that ends after only 1 s.
STARTUP_SECONDS = 6
LOW_PACKET_RATE = 100_000
PACKETS_PER_CONNECTION = 6
PACKETS_PER_FLOW = 78
PACKETS_PER_SHORT_FLOW = 0.54 * PACKETS_PER_CONNECTION + 0.46 * 2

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
        meter = CpuMeter(testbed, rig.measured_cpus)
        best = find_max_rate(rig, meter, unit, first_rate)
        low_rate = LOW_PACKET_RATE / (1 if unit.data_rate else PACKETS_PER_CONNECTION)
        count_at_low_rate = measure_cost(rig, meter, unit, low_rate).count_per_cpu_second
        saturation_rate = find_saturation_rate(rig, unit, max(best.rate, first_rate))
        return {"per_cpu_second": best.count_per_cpu_second,
                **{f"{role}_ns": 1e9 * seconds / best.count
                   for role, seconds in zip(rig.cpu_roles, best.busy_seconds)},
                "per_second": best.rate,
                "p99_delay_ms": best.trial.p99_delay_ms,
                "per_cpu_second_at_low_rate": count_at_low_rate,
                "saturated_per_core": saturation_rate / len(rig.measured_cpus)}


def _saturate(start_rig: RigFactory, unit: Load, first_rate: float) -> Figures:
    with open_testbed() as testbed:
        return {"saturated_per_second": find_saturation_rate(start_rig(testbed), unit, first_rate)}


def _start_tier_for_churn(testbed: Testbed, options: ClusterOptions) -> Rig:
    """Closed sessions expire during the search, as the peer's do. Quarantine needs more ports."""
    churn_options = dataclasses.replace(
        options, prefix_length=25, settings=["timeouts.tcp_closed=1s", *options.settings])
    rig = start_tier_rig(testbed, churn_options, FLOW_COUNT_DURING_CHURN)
    time.sleep(STARTUP_SECONDS)
    return rig


def _list_setups(options: ClusterOptions) -> dict[str, Setup]:
    """Returns shardnat's side of each case of the peer suite."""
    return {"tier_mixed": (partial(start_tier_rig, options=options, flow_count=FLOW_COUNT),
                           MIXED_TRAFFIC, 600_000),
            "direct_mixed": (partial(start_tier_rig, flow_count=FLOW_COUNT,
                                     options=dataclasses.replace(options, has_router=False)),
                             MIXED_TRAFFIC, 600_000),
            "tier_new_flows": (partial(_start_tier_for_churn, options=options),
                               CONNECTIONS, 15_000)}


def list_peer_cases(options: ClusterOptions) -> list[Case]:
    def make_case(name: str, start_rig: RigFactory, first_rate: float) -> Case:
        setup = _list_setups(options)[name]
        _, unit, _ = setup
        return Case(name, "per_cpu_second", {"shardnat": partial(_search, *setup),
                                             "peer": partial(_search, start_rig, unit, first_rate)})

    start_peer = partial(linux_gateway.start_rig, flow_count=FLOW_COUNT)
    start_peer_churn = partial(start_peer, flow_count=FLOW_COUNT_DURING_CHURN, is_replicated=True)
    return [make_case("tier_mixed", start_peer, 130_000),
            make_case("direct_mixed", start_peer, 130_000),
            make_case("tier_new_flows", start_peer_churn, 10_000)]


def list_overhead_cases(options: ClusterOptions) -> list[Case]:
    bare_setups = _list_setups(dataclasses.replace(options, has_flow_log=False))
    return [Case(name, "cost_percent",
                 {"shardnat": partial(measure_overhead, *setup, bare_setups[name][0])})
            for name, setup in _list_setups(options).items()]


def list_scaling_cases(options: ClusterOptions) -> list[Case]:
    def measure_queues(queue_count: int) -> Figures:
        start_rig = partial(start_tier_rig, flow_count=FLOW_COUNT,
                            options=dataclasses.replace(options, queue_count=queue_count,
                                                        lane_count=16, shards_share_cpus=True))
        return _saturate(start_rig, SMALL_PACKETS, 500_000 * queue_count)

    return [Case("tier", "saturated_per_second", {"four_queues": partial(measure_queues, 4),
                                                  "one_queue": partial(measure_queues, 1)})]


def measure_overload(options: ClusterOptions) -> Figures:
    """Offers the shards twice the highest rate that they carry."""
    with open_testbed() as testbed:
        rig = start_tier_rig(testbed, options, FLOW_COUNT)
        best_rate = find_saturation_rate(rig, MIXED_TRAFFIC, 500_000)
        first_epoch_sum = sum_epochs(testbed)
        overload = measure_rate(rig, MIXED_TRAFFIC, 2 * best_rate, seconds=5)
        trial = overload.trial
        return {"best_per_second": best_rate, "fraction_of_best": overload.rate / best_rate,
                "delivered_data_fraction": trial.received_data_count / trial.sent_data_count,
                "completed_flow_fraction": trial.completed_flow_count / trial.started_flow_count,
                "takeover_count": sum_epochs(testbed) - first_epoch_sum}


def measure_connection_overload(options: ClusterOptions) -> Figures:
    """Offers multiples of the highest connection rate, beside a light load on established flows."""
    with open_testbed() as testbed:
        rig = _start_tier_for_churn(testbed, options)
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
        rig = start_tier_rig(testbed, options, SESSIONS_PER_SHARD * options.shard_count)
        measure_rate(rig, LARGE_PACKETS, 200_000)
        status = Path(f"/proc/{testbed.processes['shard-0'].pid}/status").read_text()
        return {"peak_resident_mib": int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) / 1024}
