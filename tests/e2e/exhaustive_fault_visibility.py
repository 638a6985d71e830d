"""Injects every kind of fault of `shardnat cluster`, each into a cluster of its own. Needs root.

Usage: python3 -m pytest tests/e2e/exhaustive_fault_visibility.py --numprocesses 4 -rP
"""

import contextlib
import itertools
import time
from typing import Callable, Iterator

import pytest

from harness.cluster import Cluster
from harness.dashboard import open_page
from harness.traffic import Traffic
from harness.visibility import HOSTS, ROUTERS, SHARDS, Fault, Observer

NODE_SETS = ["host-0", HOSTS, "router-0", ROUTERS, "shard-0", SHARDS, "border-0", "etcd-0"]
# The second time is after a lease of 10 s, and after routers have forgotten an unreachable slice.
OBSERVATION_TIMES_S = (1, 17)
RECOVERY_TIMEOUT_S = 60


def list_faults() -> Iterator[Fault]:
    for action, nodes in itertools.product(("crash", "kill", "stop", "pause"), NODE_SETS):
        yield Fault([f"{action} {nodes}"])

    pairs = [(left, right) for left, right in itertools.combinations(NODE_SETS, 2)
             if left not in right]
    pairs += [("host-0", "host-1"), ("router-0", "router-1"), ("shard-0", "shard-1"),
              ("shard-0", "shard-1,shard-2,shard-3"), ("shard-0,shard-1", "shard-2,shard-3"),
              ("operator", "etcd-0")]
    all_nodes = ",".join([HOSTS, ROUTERS, SHARDS, "border-0", "etcd-0"]).split(",")
    pairs += [(node, ",".join(other for other in all_nodes if other != node))
              for node in NODE_SETS if "," not in node]
    for left, right in pairs:
        yield Fault([f"partition {left} {right}"])
        yield Fault([f"partition {left} {right} --one-way"])
        yield Fault([f"partition {right} {left} --one-way"])

    # Every node keeps a router, but the path needs both routers, or does not exist.
    for near, far in itertools.combinations((HOSTS, SHARDS, "border-0"), 2):
        steps = [f"partition {near} router-0", f"partition {far} router-1"]
        yield Fault(steps)
        yield Fault([*steps, "partition router-0 router-1"])
    yield Fault(["pause etcd-0", "crash shard-0"])
    yield Fault([f"partition etcd-0 {SHARDS}", f"partition shard-0 {ROUTERS}"])
    yield Fault(["partition shard-0 host-0,shard-1,shard-2,shard-3"])
    yield Fault(["pause etcd-0", "partition shard-0 border-0"])
    yield Fault(["partition shard-0,shard-1 border-0"])
    yield Fault(["crash router-0", "partition router-1 border-0"])


@pytest.fixture(params=[{}, {"failover.lease": "10s"}], ids=["default_lease", "short_lease"])
def cluster(request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(settings=request.param)


@pytest.mark.parametrize("fault", list_faults(), ids=str)
def test_fault_that_stops_traffic_is_shown(cluster: Cluster, traffic: Traffic,
                                           cleanup: contextlib.ExitStack, fault: Fault) -> None:
    observer = Observer(cluster, traffic, cleanup.enter_context(open_page(cluster)))
    with fault.inject(cluster):
        start_time = time.monotonic()
        for offset_s in OBSERVATION_TIMES_S:
            time.sleep(max(0, start_time + offset_s - time.monotonic()))
            # One probe alone may see the stall of a failover that has since ended.
            is_stopped = observer.is_traffic_stopped() and observer.is_traffic_stopped()
            status = observer.assert_problem_is_shown() if is_stopped else cluster.get_status()
            kinds = [problem["kind"] for problem in status["problems"]]
            print(f"{fault}; {offset_s} s; traffic {'stops' if is_stopped else 'passes'}; "
                  f"{status['state']}; {kinds}")
            assert not (is_stopped and status["healthy"])
    observer.assert_recovery(RECOVERY_TIMEOUT_S)
