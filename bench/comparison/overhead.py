"""Measures what the flow log and Prometheus's scrapes cost in the cases of the peer suite.

The cost is below the difference between two runs. So a gateway with them and one without run on the
same CPUs, and carry a saturating load in turn.
"""

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from .cpus import read_busy_seconds
from .generator import Load
from .rate_search import Rig, find_saturation_rate, measure_rate
from .testbed import Testbed, open_testbed, run_command

PAIR_COUNT = 8
TRIAL_SECONDS = 2
EXPIRY_SECONDS = 1.3  # After a trial of connections, until its sessions have expired.


def _pin_background_threads(testbed: Testbed, rig: Rig) -> list[Path]:
    """Moves a measured node's other threads to its worker's CPU. Returns their /proc entries."""
    pinned_tasks = []
    for process in testbed.processes.values():
        names = {task: (task / "comm").read_text().strip()
                 for task in Path(f"/proc/{process.pid}/task").iterdir()}
        workers = [task for task, name in names.items() if name.startswith("worker-")]
        cpus = {cpu for task in workers for cpu in os.sched_getaffinity(int(task.name))}
        if cpus and cpus <= set(rig.measured_cpus):
            for task in names.keys() - workers:
                os.sched_setaffinity(int(task.name), cpus)
                pinned_tasks.append(task)
    return pinned_tasks


def _read_cpu_seconds(tasks: list[Path]) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def _run_trial(rig: Rig, unit: Load, rate: float, sockets: list[Path]) -> tuple[float, float]:
    """Returns the work per CPU-second and the CPU time, including one scrape of each socket."""
    start_seconds = read_busy_seconds(rig.measured_cpus)
    count = measure_rate(rig, unit, rate, TRIAL_SECONDS).rate * TRIAL_SECONDS
    for socket in sockets:
        run_command("curl", "--fail", "--unix-socket", socket, "http://localhost/metrics")
    time.sleep(0 if unit.data_rate else EXPIRY_SECONDS)
    cpu_seconds = read_busy_seconds(rig.measured_cpus) - start_seconds
    return count / cpu_seconds, cpu_seconds


def measure_overhead(start_rig: Callable[[Testbed], Rig], unit: Load, first_rate: float,
                     start_bare_rig: Callable[[Testbed], Rig]) -> dict[str, float]:
    """`start_bare_rig` starts the same gateway as `start_rig`, but without a flow log."""
    with open_testbed() as testbed, open_testbed() as bare_testbed:
        rig, bare_rig = start_rig(testbed), start_bare_rig(bare_testbed)
        tasks = _pin_background_threads(testbed, rig)
        _pin_background_threads(bare_testbed, bare_rig)
        rate = max(find_saturation_rate(side, unit, first_rate) for side in (rig, bare_rig))
        sockets = list(testbed.directory.glob("*.socket"))
        start_seconds = _read_cpu_seconds(tasks)
        pairs = [(_run_trial(rig, unit, rate, sockets), _run_trial(bare_rig, unit, rate, []))
                 for _ in range(PAIR_COUNT)]
        background_seconds = _read_cpu_seconds(tasks) - start_seconds
        return {"cost_percent": statistics.median(100 * (1 - work / bare_work)
                                                  for (work, _), (bare_work, _) in pairs),
                "background_thread_percent":
                    100 * background_seconds / sum(seconds for (_, seconds), _ in pairs)}
