"""Checks the CpuMeter against loads whose CPU time is known."""

import os
import time

from .cpu_meter import CpuMeter
from .cpus import CpuAllocator
from .testbed import NICE, open_testbed

LOAD_SECONDS = 2
PERIOD_S = 0.001
BUSY_FRACTIONS = (0.1, 0.5, 0.9)
# Timer ticks and the hypervisor take this much of an idle CPU at most.
MAX_ERROR_CORES = 0.05
# The spinner must yield at once, or it would add to the delay that limits a gateway's rate.
MAX_P99_WAKE_DELAY_MS = 0.3


def _run_periodic_load(busy_fraction: float) -> float:
    """Returns the 99th percentile of the thread's wake-up delay, in milliseconds."""
    delays = []
    for _ in range(round(LOAD_SECONDS / PERIOD_S)):
        end_time = time.monotonic() + busy_fraction * PERIOD_S
        while time.monotonic() < end_time:
            pass
        sleep_s = (1 - busy_fraction) * PERIOD_S
        wake_time = time.monotonic() + sleep_s
        time.sleep(sleep_s)
        delays.append(time.monotonic() - wake_time)
    return 1000 * sorted(delays)[len(delays) * 99 // 100]


def measure_accounting() -> dict[str, float]:
    """The known load is this thread, and the kernel's clock of its CPU time is the reference."""
    figures = {"failed_checks": 0.0}
    with open_testbed() as testbed:
        cpus = CpuAllocator(testbed).take_cpus(1)
        meter = CpuMeter(testbed, cpus)
        testbed.add_cleanup(os.setpriority, os.PRIO_PROCESS, 0, os.nice(0))
        testbed.add_cleanup(os.sched_setscheduler, 0, os.SCHED_OTHER, os.sched_param(0))
        # The policy of the threads that receive packets, which preempts only an idle thread.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.sched_setaffinity(0, cpus)
        os.setpriority(os.PRIO_PROCESS, 0, NICE)
        for busy_fraction in (0, *BUSY_FRACTIONS):
            name = f"load_{busy_fraction:.0%}".removesuffix("%")
            start_busy_s, start_known_s = meter.read_busy_seconds(), time.thread_time()
            start_time = time.monotonic()
            if busy_fraction:
                delay_ms = figures[f"{name}_p99_wake_delay_ms"] = _run_periodic_load(busy_fraction)
                figures["failed_checks"] += delay_ms > MAX_P99_WAKE_DELAY_MS
            else:
                time.sleep(LOAD_SECONDS)
            elapsed_s = time.monotonic() - start_time
            known = figures[f"{name}_known_cores"] = (
                time.thread_time() - start_known_s) / elapsed_s
            measured = figures[f"{name}_measured_cores"] = (
                meter.read_busy_seconds() - start_busy_s) / elapsed_s
            figures["failed_checks"] += abs(measured - known) > MAX_ERROR_CORES
    return figures
