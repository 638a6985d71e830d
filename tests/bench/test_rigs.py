"""The gateways of scripts/bench start and carry the generator's traffic. Nothing is timed."""

import dataclasses
import itertools
from functools import partial

import pytest

from comparison import cases, cpus, linux_gateway
from comparison.rate_search import measure_rate
from comparison.shardnat_gateway import ClusterOptions
from comparison.testbed import open_testbed
from comparison.tier_rig import start_tier_rig

OPTIONS = ClusterOptions(lane_count=1)
RIGS = {"tier": partial(start_tier_rig, options=OPTIONS),
        "direct": partial(start_tier_rig, options=dataclasses.replace(OPTIONS, has_router=False)),
        "peer": linux_gateway.start_rig}


@pytest.mark.parametrize("name", RIGS)
def test_rig_carries_mixed_traffic(name, monkeypatch):
    # A measurement needs 20 CPUs of its own. Here the threads may share them.
    next_cpus = itertools.cycle(cpus.ALL_CPUS)
    for method in ("take_cpus", "take_awake_cpus"):
        monkeypatch.setattr(cpus.CpuAllocator, method,
                            lambda _, count: list(itertools.islice(next_cpus, count)))
    monkeypatch.setattr(linux_gateway, "LANE_COUNT", 1)
    with open_testbed() as testbed:
        trial = measure_rate(RIGS[name](testbed, flow_count=2000), cases.MIXED_TRAFFIC, 5000).trial
    assert trial.received_data_count > 0 and trial.completed_flow_count > 0
