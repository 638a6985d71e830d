"""Measures what the flow log and Prometheus's scrapes cost in the cases of the peer suite.

A machine's speed varies from one second to the next by more than that cost. So a gateway with them
and one without take short turns on the same CPUs, and each is charged the time of its own threads.
"""

import os
import re
import time
from collections.abc import Callable
from pathlib import Path

from .generator import Load
from .rate_search import MIN_DELIVERED_FRACTION, Rig, measure_rate
from .testbed import Testbed, open_testbed, run_command

TRIAL_SECONDS = 0.1
TRIALS_PER_SCRAPE = 10
SCRAPE_COUNT = 6
WARMUP_TRIAL_COUNT = 20
WARMUP_RATE_STEP = 1.1
RATE_STEP = 1.03
EXPIRY_SECONDS = 1.3  # After a trial of connections, until its sessions have expired.


def _list_receive_threads() -> set[int]:
    rows = (line.split(maxsplit=1) for line in run_command("ps", "-eo", "pid=,comm=").splitlines())
    return {int(pid) for pid, name in rows if name.startswith("napi/")}


class _Gateway:
    """A rig whose measured nodes run all their threads on their workers' CPUs."""

    def __init__(self, testbed: Testbed, start_rig: Callable[[Testbed], Rig]) -> None:
        earlier_threads = _list_receive_threads()
        self._rig = rig = start_rig(testbed)
        # The /proc entries of those threads, and of the kernel's threads that run the XDP programs.
        self._tasks = [Path(f"/proc/{pid}") for pid in _list_receive_threads() - earlier_threads
                       if os.sched_getaffinity(pid) <= set(rig.measured_cpus)]
        for process in testbed.processes.values():
            tasks = set(Path(f"/proc/{process.pid}/task").iterdir())
            workers = {task for task in tasks if (task / "comm").read_text().startswith("worker-")}
            cpus = {cpu for task in workers for cpu in os.sched_getaffinity(int(task.name))}
            if cpus and cpus <= set(rig.measured_cpus):
                self._tasks += tasks
                for task in tasks - workers:
                    os.sched_setaffinity(int(task.name), cpus)
        self.start_accounting()

    def _read_cpu_seconds(self) -> float:
        return sum(int((task / "schedstat").read_text().split()[0]) for task in self._tasks) / 1e9

    def run_trial(self, unit: Load, rate: float) -> float:
        """Returns the fraction of `rate` that was delivered."""
        measurement = measure_rate(self._rig, unit, rate, TRIAL_SECONDS)
        self._delivered_count += measurement.rate * TRIAL_SECONDS
        return measurement.rate / rate

    def start_accounting(self) -> None:
        self._delivered_count = 0.0
        self._start_seconds = self._read_cpu_seconds()

    def get_count_per_cpu_second(self) -> float:
        return self._delivered_count / (self._read_cpu_seconds() - self._start_seconds)


def _run_trials(gateways: list[_Gateway], unit: Load, rate: float, trial_count: int,
                rate_step: float) -> float:
    """Offers all gateways one rate, which follows the highest that they carry, and returns it."""
    for _ in range(trial_count):
        fraction = min(gateway.run_trial(unit, rate) for gateway in gateways)
        rate *= rate_step if fraction >= MIN_DELIVERED_FRACTION else rate_step ** -2
    return rate


def _scrape_metrics(testbed: Testbed) -> str:
    return "".join(run_command("curl", "--fail", "--unix-socket", socket, "localhost/metrics")
                   for socket in testbed.directory.glob("*.socket"))


def measure_overhead(start_rig: Callable[[Testbed], Rig], unit: Load, first_rate: float,
                     start_bare_rig: Callable[[Testbed], Rig]) -> dict[str, float]:
    """`start_bare_rig` starts the same gateway as `start_rig`, but without a flow log."""
    with open_testbed() as testbed, open_testbed() as bare_testbed:
        gateways = [_Gateway(testbed, start_rig), _Gateway(bare_testbed, start_bare_rig)]
        rate = _run_trials(gateways, unit, first_rate, WARMUP_TRIAL_COUNT, WARMUP_RATE_STEP)
        time.sleep(EXPIRY_SECONDS)
        for gateway in gateways:
            gateway.start_accounting()
        for _ in range(SCRAPE_COUNT):
            rate = _run_trials(gateways, unit, rate, TRIALS_PER_SCRAPE, RATE_STEP)
            metrics = _scrape_metrics(testbed)
        time.sleep(EXPIRY_SECONDS)
        efficiency, bare_efficiency = (gateway.get_count_per_cpu_second() for gateway in gateways)
        lost_counts = re.findall(r'"flow_log_records_lost".* (\S+)', metrics)
        return {"cost_percent": 100 * (1 - efficiency / bare_efficiency),
                "per_cpu_second": efficiency, "lost_record_count": sum(map(float, lost_counts))}
