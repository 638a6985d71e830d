"""The gateways of scripts/bench start and carry the generator's traffic. Nothing is timed."""

import dataclasses
import itertools
from functools import partial

import pytest

from comparison import cases, cpus, linux_gateway
from comparison.local_cluster import LocalCluster
from comparison.rate_search import measure_rate
from comparison.shardnat_gateway import SHARDNAT, ClusterOptions
from comparison.testbed import open_testbed
from comparison.tier_rig import start_tier_rig
from comparison.vm_traffic import UNPINNED, run_traffic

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


@pytest.mark.parametrize("uses_peer", [False, True])
def test_local_cluster_carries_echoes(uses_peer):
    with open_testbed() as testbed:
        cluster = LocalCluster(testbed, SHARDNAT, [])
        route = cluster.replace_with_linux_nat() if uses_peer else cluster.add_vm(1)
        result = run_traffic(testbed, route, "echo", 1, UNPINNED, rate=1000, flow_count=8)
    assert result.returned_count > 0
