"""A fault that stops traffic shows in `status` and on the dashboard until it ends.

exhaustive_fault_visibility.py checks the same for every fault, and takes too long for CI.
"""

import pytest

from harness.dashboard import open_page
from harness.visibility import HOSTS, ROUTERS, SHARDS, Fault, Observer
from harness.waiting import wait_until

# Each fault, and a node that a problem must name.
FAULTS = {
    "nodes": [("crash host-1", "host-1"), ("crash border-0", "shard-1"),
              (f"kill {ROUTERS}", "router-1"), (f"pause {SHARDS}", "shard-3")],
    "links": [(f"partition {HOSTS} {ROUTERS} --one-way", "host-0"),
              (f"partition border-0 {ROUTERS} --one-way", "router-0"),
              (f"partition {SHARDS} border-0 --one-way", "shard-1"),
              (f"partition {SHARDS} host-1 --one-way", "host-1"),
              (f"partition {ROUTERS} {SHARDS}", "shard-2"),
              (f"partition etcd-0 {SHARDS} + partition shard-0 shard-1,shard-2,shard-3",
               "shard-0")],
}


@pytest.mark.parametrize("group", FAULTS)
def test_fault_that_stops_traffic_is_critical_until_it_ends(cluster, traffic, cleanup, group):
    observer = Observer(cluster, traffic, cleanup.enter_context(open_page(cluster)))
    for step, node in FAULTS[group]:
        with Fault(step.split(" + ")).inject(cluster):
            # A router's XDP program forwards until the border router has withdrawn its routes.
            wait_until(observer.is_traffic_stopped, f"`{step}` stops traffic", timeout_s=3)
            status = observer.assert_problem_is_shown()
            assert status["state"] == "critical", step
            assert not status["healthy"], step
            assert any(node in problem["nodes"] for problem in status["problems"]), step
        observer.assert_recovery()
    wait_until(lambda: not observer.is_traffic_stopped(), "traffic passes")
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "status --check succeeds")


def test_kill_leaves_the_kernel_answering_and_crash_does_not(cluster):
    for action, node, error in [("kill", "shard-0", ConnectionRefusedError),
                                ("crash", "shard-1", TimeoutError)]:
        cluster.run("cluster", action, node)
        client = cluster.create_socket("operator")
        client.settimeout(1 if error is TimeoutError else 10)
        with pytest.raises(error):
            client.connect((cluster.describe_node(node)["address"], 7399))
