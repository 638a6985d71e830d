"""Connects bench_generator to a gateway and runs its trials."""

import dataclasses
import json
from collections.abc import Sequence
from dataclasses import dataclass

from . import addresses
from .cpus import (MEASURED_POLL_INTERVAL_US, UNMEASURED_POLL_INTERVAL_US, CpuAllocator,
                   steer_receive)
from .testbed import (BINARY_DIRECTORY, BenchmarkError, Namespace, Testbed, connect_namespaces)

HOST_COUNT = 2000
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


def connect_edge(gateway: Namespace, neighbor: Namespace, side: str, queue_count: int = 1) -> None:
    """Connects one side of `gateway` to the next hop towards the hosts or the servers."""
    next_hop = addresses.NEIGHBOR_ADDRESSES[side]
    connect_namespaces(gateway, addresses.GATEWAY_ADDRESSES[side], neighbor, next_hop, side,
                       queue_count)
    prefix = addresses.HOST_PREFIX if side == "inside" else addresses.SERVER_PREFIX
    gateway.run_ip_commands([f"route add {prefix} via {next_hop}"])
    gateway.set_sysctls({"net.ipv4.ip_forward": 1})


def connect_wires(gateway: Namespace, gateway_cpus: Sequence[int], generator: Namespace,
                  allocator: CpuAllocator, gateway_uses_xdp: bool = False) -> None:
    """Builds both Wires of bench/generator/wire.h, with one queue for each of `gateway_cpus`."""
    queue_count = len(gateway_cpus)
    queues = f"numrxqueues {queue_count} numtxqueues {queue_count}"
    for side in addresses.SIDES:
        connect_edge(gateway, generator, side, queue_count)
        # A veth never completes an offloaded checksum, and the generator verifies every one.
        gateway.run("ethtool", "-K", side, "tx", "off")
        generator.run_ip_commands([
            f"link add {side}-out {queues} type veth peer name {side}-relay {queues}",
            f"link set {side}-out up", f"link set {side}-relay up"])
        cpus = allocator.take_cpus(queue_count)
        steer_receive(gateway, generator, side, gateway_cpus,
                      MEASURED_POLL_INTERVAL_US if gateway_uses_xdp else 0)
        steer_receive(generator, gateway, side, cpus, UNMEASURED_POLL_INTERVAL_US)
        steer_receive(generator, generator, f"{side}-relay", cpus, UNMEASURED_POLL_INTERVAL_US,
                      sender_device=f"{side}-out")


class Generator:
    def __init__(self, testbed: Testbed, namespace: Namespace, cpus: list[int], flow_count: int,
                 settings: Sequence[str]) -> None:
        """Starts the generator and establishes its `flow_count` long-lived flows."""
        self._process = testbed.start_process(
            "generator", namespace,
            [BINARY_DIRECTORY / "bench_generator", f"cpus={cpus}", f"hosts={HOST_COUNT}",
             f"flows={flow_count}", *settings], has_pipes=True)
        for _ in range(MAX_OPEN_TRIAL_COUNT):
            missing_count = self.run_trial(Load(open_rate=OPEN_RATE)).unestablished_flow_count
            if missing_count == 0:
                return
        raise BenchmarkError(f"{missing_count} of {flow_count} flows could not be established")

    def run_trial(self, load: Load) -> TrialResult:
        assert self._process.stdin and self._process.stdout
        print(json.dumps(dataclasses.asdict(load)), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        if not line:
            raise BenchmarkError("the generator has exited")
        result = TrialResult(**json.loads(line))
        if result.wrong_packet_count > 0:
            raise BenchmarkError(f"{result.wrong_packet_count} packets were corrupt, misdelivered "
                                 "or wrongly translated")
        return result
