"""Injects faults into the default cluster, and compares the traffic with what operators see."""

import contextlib
import time
from dataclasses import dataclass
from typing import Iterator, Sequence

from harness.cluster import Cluster, Json
from harness.dashboard import Page
from harness.traffic import Traffic
from harness.waiting import wait_until

HOSTS = "host-0,host-1"
ROUTERS = "router-0,router-1"
SHARDS = "shard-0,shard-1,shard-2,shard-3"

_FLOW_COUNT = 64
_MESSAGE_INTERVAL_S = 0.1
_STALL_DURATION_S = 0.8
_DISPLAY_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.2


@dataclass(frozen=True)
class Fault:
    """Each step is the arguments of `shardnat cluster`. "crash A,B" applies to A and to B."""
    steps: Sequence[str]

    def __str__(self) -> str:
        return " + ".join(self.steps)

    @contextlib.contextmanager
    def inject(self, cluster: Cluster) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for step in self.steps:
                action, *arguments = step.split()
                if action == "partition":
                    cluster.run("cluster", action, *arguments)
                    stack.callback(cluster.heal_partitions)
                    continue
                for node in arguments[0].split(","):
                    cluster.run("cluster", action, node)
                    stack.callback(cluster.resume_node if action == "pause" else cluster.start_node,
                                   node)
            yield


class Observer:
    def __init__(self, cluster: Cluster, traffic: Traffic, page: Page) -> None:
        self._cluster = cluster
        self._traffic = traffic
        self._page = page
        self._replace_flows()

    def is_traffic_stopped(self) -> bool:
        """Whether a new flow, or one direction of an open one, makes no progress for a while."""
        directions = [direction for flow in self._traffic.flows
                      for direction in (flow.outbound, flow.inbound)]
        positions = [direction.get_next_expected() for direction in directions]
        new_flows = self._traffic.open_flows(_FLOW_COUNT, protocols=["udp"], wait=False)
        time.sleep(_STALL_DURATION_S)
        is_stopped = not all(flow.is_established() for flow in new_flows) or any(
            direction.get_next_expected() == position
            for direction, position in zip(directions, positions))
        self._traffic.close_flows(new_flows)
        return is_stopped

    def assert_problem_is_shown(self) -> Json:
        """Checks each output of `status`, and the page. Returns the status."""
        text = self._cluster.run("status").stdout
        assert not text.startswith("Healthy"), text
        assert self._cluster.run("status", "--check", check=False).returncode == 1
        status = self._cluster.get_status()
        assert status["problems"] and status["state"] in ("warning", "critical")
        wait_until(self._has_page_same_problems, "the page matches status", _DISPLAY_TIMEOUT_S,
                   _POLL_INTERVAL_S)
        return status

    def assert_recovery(self, timeout_s: float = 30.0) -> None:
        """Waits until no problem is listed that the fault's end cures, and new flows connect."""
        def has_recovered() -> bool:
            return all(problem["kind"] == "slice_closed"
                       for problem in self._cluster.get_status()["problems"])

        wait_until(has_recovered, "status lists no problem", timeout_s, _POLL_INTERVAL_S)
        wait_until(lambda: has_recovered() and self._has_page_same_problems(),
                   "the page matches status", _DISPLAY_TIMEOUT_S,
                   _POLL_INTERVAL_S)
        self._replace_flows()

    def _replace_flows(self) -> None:
        """A flow stops sending after an error, such as the loss of the server's route."""
        self._traffic.close_flows(self._traffic.flows)
        self._traffic.open_flows(_FLOW_COUNT, _MESSAGE_INTERVAL_S, protocols=["udp"])

    def _has_page_same_problems(self) -> bool:
        status = self._cluster.get_status()
        kinds: list[str] = self._page.browser.execute_script(
            "return [...document.querySelectorAll('#problems li')].map(item => item.dataset.kind)")
        return (kinds == [problem["kind"] for problem in status["problems"]]
                and self._page.get_text("#health") == status["state"])
