"""Measures CPU time as the time that an idle-priority spinner loses.

/proc/stat counts an interrupt that arrives on an idle CPU as idle time.
"""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .testbed import BINARY_DIRECTORY, BenchmarkError, Testbed


class CpuMeter:
    """Keeps a spinner on each of `cpus` until `testbed` closes, so those CPUs never halt."""

    def __init__(self, testbed: Testbed, cpus: Sequence[int]) -> None:
        cgroup = _create_idle_cgroup(testbed)
        other_cpus = os.sched_getaffinity(0) - set(cpus)
        self._spinners = [_start_spinner(testbed, cgroup, cpu, other_cpus) for cpu in cpus]

    def read_busy_seconds(self) -> float:
        """Returns a counter of the time in which the CPUs ran anything but the spinners."""
        return sum(self.list_busy_seconds())

    def list_busy_seconds(self) -> list[float]:
        """Returns that counter for each CPU."""
        return list(map(_read_lost_seconds, self._spinners))


def _create_idle_cgroup(testbed: Testbed) -> Path:
    """SCHED_IDLE ranks a thread only within its session or cgroup.

    The SCHED_BATCH threads that receive packets would then wait for the spinner's time slice.
    """
    version_1_root = Path("/sys/fs/cgroup/cpu")
    root = version_1_root if version_1_root.exists() else version_1_root.parent
    cgroup = root / f"shardnat-bench-{os.getpid()}-{testbed.directory.name}"
    if cgroup.exists():
        return cgroup
    try:
        cgroup.mkdir()
        testbed.add_cleanup(cgroup.rmdir)
        (cgroup / "cpu.idle").write_text("1")
    except OSError as error:
        raise BenchmarkError("measuring CPU time needs Linux 5.15 or later, with the cpu "
                             f"controller enabled in {root}: {error}") from error
    return cgroup


def _start_spinner(testbed: Testbed, cgroup: Path, cpu: int,
                   other_cpus: set[int]) -> subprocess.Popen[str]:
    name = f"spinner-{cpu}"
    spinner = testbed.start_process(
        name, testbed.add_namespace(name),
        ["taskset", "--cpu-list", ",".join(map(str, other_cpus)),
         BINARY_DIRECTORY / "bench_spinner"], has_pipes=True)
    _read_lost_seconds(spinner)  # The answering thread now exists, and stays on `other_cpus`.
    (cgroup / "cgroup.procs").write_text(str(spinner.pid))
    os.sched_setaffinity(spinner.pid, [cpu])
    return spinner


def _read_lost_seconds(spinner: subprocess.Popen[str]) -> float:
    assert spinner.stdin and spinner.stdout
    print(file=spinner.stdin, flush=True)
    if not (line := spinner.stdout.readline()):
        raise BenchmarkError("bench_spinner has exited")
    return float(line)
