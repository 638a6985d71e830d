"""Assigns CPUs, and steers the kernel's receive processing to them."""

import itertools
import os
from collections.abc import Sequence
from pathlib import Path

from .cpu_meter import CpuMeter
from .testbed import NICE, BenchmarkError, Namespace, Testbed, run_command

# How long a device waits before it polls again, like a NIC's interrupt moderation. Only for
# packets that GRO does not coalesce: with moderation, it holds those for up to a timer tick.
MEASURED_POLL_INTERVAL_US = 100
UNMEASURED_POLL_INTERVAL_US = 20
ALL_CPUS = sorted(os.sched_getaffinity(0))


class CpuAllocator:
    """Hands out each CPU once. This process, and what it starts later, keep to the others."""

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._free_cpus = list(ALL_CPUS)
        testbed.add_cleanup(os.sched_setaffinity, 0, ALL_CPUS)

    def take_cpus(self, count: int) -> list[int]:
        """Returns CPUs ordered by number modulo `count`, the queue that XDP picks on a veth."""
        if count >= len(self._free_cpus):
            raise BenchmarkError(f"this case needs more than the {len(ALL_CPUS)} available CPUs, "
                                 "because generators run on CPUs of their own")
        cpus = [self._free_cpus.pop() for _ in range(count)]
        os.sched_setaffinity(0, self._free_cpus)
        return sorted(cpus, key=lambda cpu: cpu % count)

    def take_awake_cpus(self, count: int) -> list[int]:
        """Also keeps them from halting, because a hypervisor can be slow to resume a CPU."""
        cpus = self.take_cpus(count)
        CpuMeter(self._testbed, cpus)
        return cpus


def format_cpu_mask(cpus: Sequence[int]) -> str:
    """Returns the form that sysfs takes: hexadecimal groups of 32 bits."""
    return sum(1 << cpu for cpu in cpus).to_bytes(4 * (max(cpus) // 32 + 1), "big").hex(",", 4)


def spread_flows(namespace: Namespace, device: str) -> None:
    """Assigns each flow that `device` receives to a CPU by its hash (RPS), as a NIC does."""
    namespace.run("sh", "-c", f"tee /sys/class/net/{device}/queues/rx-*/rps_cpus",
                  standard_input=format_cpu_mask(ALL_CPUS))


def pin_node(process_id: int, worker_cpu: int, other_cpu: int) -> None:
    for task in Path(f"/proc/{process_id}/task").iterdir():
        is_worker = (task / "comm").read_text().startswith("worker-")
        os.sched_setaffinity(int(task.name), [worker_cpu if is_worker else other_cpu])


def _find_napi_threads(device: str) -> set[int]:
    rows = (line.split(maxsplit=1) for line in run_command("ps", "-eo", "pid=,args=").splitlines())
    return {int(pid) for pid, name in rows if name.startswith(f"[napi/{device}-")}


def steer_receive(namespace: Namespace, sender: Namespace, device: str, cpus: Sequence[int],
                  poll_interval_us: int = 0) -> None:
    """Moves the receive processing of each queue of a veth from the sender's CPU to `cpus`."""
    # A veth uses NAPI only if it has GRO and its peer has no TSO.
    sender.run("ethtool", "-K", device, "tso", "off")
    thread_count = move_receive_to_threads(namespace, device, cpus, poll_interval_us)
    if thread_count != len(cpus):
        raise BenchmarkError(f"{device} has {thread_count} receive queues for {len(cpus)} CPUs")


def move_receive_to_threads(namespace: Namespace, device: str, cpus: Sequence[int],
                            poll_interval_us: int) -> int:
    """Assigns the threads of the receive queues to `cpus` in turn, and returns their number."""
    namespace.run("ethtool", "-K", device, "gro", "on")
    old_threads = _find_napi_threads(device)
    settings = {"gro_flush_timeout": poll_interval_us * 1000, "napi_defer_hard_irqs": 20,
                "threaded": 1}
    for name, value in settings.items():
        namespace.run("tee", f"/sys/class/net/{device}/{name}", standard_input=str(value))
    thread_ids = sorted(_find_napi_threads(device) - old_threads)
    for thread_id, cpu in zip(thread_ids, itertools.cycle(cpus)):
        os.sched_setaffinity(thread_id, [cpu])
        os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, thread_id, NICE)
    return len(thread_ids)
