"""Runs bench_vm_traffic, which sends through a host's real data path."""

import itertools
import json
from collections.abc import Sequence
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv4Network

from .testbed import BINARY_DIRECTORY, BenchmarkError, Namespace, Testbed

UNPINNED = (-1,)
_PROCESS_NUMBERS = itertools.count()


@dataclass(frozen=True)
class Route:
    """From a VM to servers, which have every address of `server_prefix`."""

    vm: Namespace
    vm_address: IPv4Address
    internet: Namespace
    server_prefix: IPv4Network
    # The namespace and name of the device that receives the VM's packets, and of the servers' one.
    entry_devices: tuple[tuple[Namespace, str], tuple[Namespace, str]]


@dataclass(frozen=True)
class TrafficResult:
    sent_count: int
    returned_count: int
    median_round_trip_ms: float
    p99_round_trip_ms: float

    @property
    def lost_count(self) -> int:
        return self.sent_count - self.returned_count


def run_traffic(testbed: Testbed, route: Route, kind: str, seconds: int, cpus: Sequence[int],
                **lane_settings: float) -> TrafficResult:
    """bench/vm_traffic/lane.h describes `lane_settings`, which apply to each of `cpus`."""
    process = testbed.start_process(f"traffic-{next(_PROCESS_NUMBERS)}", route.vm, [
        BINARY_DIRECTORY / "bench_vm_traffic", f"kind={kind}", f"cpus={list(cpus)}",
        f"duration={seconds}s", f"vm_address={route.vm_address}",
        f"server_namespace={route.internet.path}", f"server_prefix={route.server_prefix}",
        *(f"{key}={json.dumps(value)}" for key, value in lane_settings.items())], has_pipes=True)
    output, _ = process.communicate()
    if process.returncode != 0:
        raise BenchmarkError(f"bench_vm_traffic has exited with {process.returncode}")
    return TrafficResult(**json.loads(output))
