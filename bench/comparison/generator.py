"""Connects bench_generator to a gateway and runs its trials."""

import dataclasses
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from . import addresses
from .cpus import UNMEASURED_POLL_INTERVAL_US, steer_receive
from .testbed import (BINARY_DIRECTORY, BenchmarkError, Namespace, Testbed, connect_namespaces)

HOST_COUNT = 2000
TENANT_COUNT = 340  # As in bench/generator/population.h.
LANE_COUNT = 8
OPEN_RATE = 40_000
MAX_OPEN_TRIAL_COUNT = 40


@dataclass(frozen=True)
class Load:
    """The fields of Trial in bench/generator/trial.h, with rates as totals."""

    seconds: float = 1
    open_rate: float = 0
    data_rate: float = 0
    short_flow_rate: float = 0
    has_short_udp_flows: bool = False
    packet_size: int = 0


@dataclass(frozen=True)
class TrialResult:
    sent_data_count: int
    received_data_count: int
    sent_control_count: int
    received_control_count: int
    started_flow_count: int
    completed_flow_count: int
    unestablished_flow_count: int
    wrong_packet_count: int
    median_delay_ms: float
    p99_delay_ms: float

    @property
    def received_count(self) -> int:
        return self.received_data_count + self.received_control_count

    @property
    def loss_fraction(self) -> float:
        return 1 - self.received_count / max(1, self.sent_data_count + self.sent_control_count)


def connect_edge(gateway: Namespace, neighbor: Namespace, side: str) -> None:
    """Connects one side of `gateway` to the next hop towards the hosts or the servers."""
    next_hop = addresses.NEIGHBOR_ADDRESSES[side]
    connect_namespaces(gateway, addresses.GATEWAY_ADDRESSES[side], neighbor, next_hop, side)
    prefix = addresses.HOST_PREFIX if side == "inside" else addresses.SERVER_PREFIX
    gateway.run_ip_commands([f"route add {prefix} via {next_hop}"])
    gateway.set_sysctls({"net.ipv4.ip_forward": 1})


def steer_link(node: Namespace, node_cpus: Sequence[int], switch: Namespace,
               switch_cpus: Sequence[int], device: str, poll_interval_us: int = 0) -> None:
    """Makes each end of a veth pair receive on its own CPUs."""
    for namespace in (node, switch):
        # A veth never completes an offloaded checksum, and XDP sees it incomplete.
        namespace.run("ethtool", "-K", device, "tx", "off")
    steer_receive(node, switch, device, node_cpus, poll_interval_us)
    steer_receive(switch, node, device, switch_cpus, UNMEASURED_POLL_INTERVAL_US)


class Generator:
    """Plays the hosts and the servers, and forwards among the devices of the namespace `switch`."""

    def __init__(self, testbed: Testbed, switch: Namespace, lane_cpus: list[int], flow_count: int,
                 settings: Sequence[str]) -> None:
        for index in range(2 * len(lane_cpus)):
            switch.run_ip_commands([f"link add port-{index} up type veth peer name relay-{index}",
                                    f"link set relay-{index} up"])
        self._process = testbed.start_process("generator", switch, [
            BINARY_DIRECTORY / "bench_generator", f"hosts={HOST_COUNT}", f"flows={flow_count}",
            f"lane_cpus={lane_cpus}", *settings], has_pipes=True)

    def add_routes(self, devices_by_prefix: Mapping[str, str]) -> None:
        """The routes of earlier calls take precedence."""
        self._send_request({"routes": devices_by_prefix})

    def open_flows(self) -> None:
        """Establishes the long-lived flows."""
        for _ in range(MAX_OPEN_TRIAL_COUNT):
            missing_count = self.run_trial(Load(open_rate=OPEN_RATE)).unestablished_flow_count
            if missing_count == 0:
                return
        raise BenchmarkError(f"{missing_count} flows could not be established")

    def _send_request(self, request: Mapping[str, object]) -> Any:
        assert self._process.stdin and self._process.stdout
        print(json.dumps(request), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        if not line:
            raise BenchmarkError("the generator has exited")
        return json.loads(line)

    def run_trial(self, load: Load) -> TrialResult:
        result = TrialResult(**self._send_request(dataclasses.asdict(load)))
        if result.wrong_packet_count > 0:
            raise BenchmarkError(f"{result.wrong_packet_count} packets were corrupt, misdelivered "
                                 "or wrongly translated")
        return result
