"""Runs a workload of `shardnat load`, with its faults, beside kernel TCP connections."""

import contextlib
import json
import logging
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster, Json
from harness.traffic import Traffic

from .cases import Figures
from .takeover_log import measure_takeovers
from .testbed import NICE, BenchmarkError

REPORT_DIRECTORY = Path("load-reports")
STREAM_FLOW_COUNT = 64
STREAM_INTERVAL_S = 0.01
REQUEST_FLOW_COUNT = 400
MIN_UNPINNED_CPU_COUNT = 4
ALL_CPUS = sorted(os.sched_getaffinity(0))
REPORTED_METRICS = (
    "packets_per_s", "inbound_stall_ms", "outbound_stall_ms", "unaffected_stall_ms",
    "application_stall_ms", "admission_recovery_s", "redundancy_recovery_s", "broken_flow_count",
    "lost_packet_count", "duplicate_packet_count", "route_change_count")


def _partition_cpus(topology: Json) -> dict[str, object]:
    """Divides the CPUs as `shardnat load` does at peak for a cluster that it starts itself.

    Returns the settings that pin the workers, and confines this thread to the CPUs that neither
    they nor the generators use.
    """
    cpus = ALL_CPUS[:len(ALL_CPUS) - len(ALL_CPUS) // 3]
    worker_counts = {f"shard-{index}": 1 for index in range(topology["shard_count"])}
    worker_counts |= {f"router-{index}": 1
                      for index in range(topology["router_count"])}
    settings: dict[str, object] = {}
    if sum(worker_counts.values()) + MIN_UNPINNED_CPU_COUNT <= len(cpus):
        settings = {f"{node}:process.cpus": [cpus.pop() for _ in range(count)]
                    for node, count in worker_counts.items()}
    os.sched_setaffinity(0, cpus)
    return settings


@contextlib.contextmanager
def open_cluster(workload_path: Path, settings: Sequence[str]) -> Iterator[Cluster]:
    """Runs a cluster with the topology of a workload. Each of `settings` is KEY=VALUE."""
    workload = tomllib.loads(workload_path.read_text())
    topology, timeouts = workload["topology"], workload["timeouts"]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(directory) / "cluster")
        cleanup.callback(cluster.stop)
        cleanup.callback(os.sched_setaffinity, 0, ALL_CPUS)
        cluster.start(
            {**_partition_cpus(topology), "timeouts.udp": f"{timeouts['udp_idle_s']}s",
             "timeouts.port_quarantine_same_remote": f"{timeouts['port_reuse_delay_s']}s",
             **dict(setting.partition("=")[::2] for setting in settings)},
            shards=topology["shard_count"], routers=topology["router_count"])
        yield cluster


def _run_load(cluster: Cluster, workload_path: Path, seed: int) -> Json:
    report_path = REPORT_DIRECTORY / f"{workload_path.stem}.json"
    report_path.unlink(missing_ok=True)
    subprocess.run(["taskset", "-c", ",".join(map(str, ALL_CPUS)), *cluster.command, "load",
                    workload_path, f"--seed={seed}", "--report-dir", REPORT_DIRECTORY],
                   stdout=sys.stderr, check=False)
    if not report_path.exists():
        raise BenchmarkError(f"shardnat load did not write {report_path}")
    report: Json = json.loads(report_path.read_text())
    return report


def _count_audit_failures(traffic: Traffic) -> int:
    try:
        traffic.audit_flows()
    except AssertionError as error:
        logging.error("the audit of the kernel TCP connections failed: %s", error)
        return 1
    return 0


def run_workload(cluster: Cluster, workload_path: Path, seed: int) -> tuple[Json, Figures]:
    """Returns the report of the run, and its figures."""
    # With a lower priority than the nodes, this process's waits for a CPU would count as stalls.
    os.setpriority(os.PRIO_PROCESS, 0, NICE)
    traffic = Traffic(cluster)
    try:
        flows = {"request": traffic.open_request_flows(REQUEST_FLOW_COUNT),
                 "stream": traffic.open_flows(STREAM_FLOW_COUNT, STREAM_INTERVAL_S, ["tcp"])}
        report = _run_load(cluster, workload_path, seed)
        audit_failure_count = _count_audit_failures(traffic)
    finally:
        traffic.stop()
    run = report["runs"][0]
    log_directory = REPORT_DIRECTORY / f"{workload_path.stem}-logs"
    shutil.copytree(cluster.state_directory / "logs", log_directory, dirs_exist_ok=True)
    return run, {
        "failed_checks": len(report["failed_bounds"]) + audit_failure_count,
        "invalid_reasons": len(run["invalid_reasons"]),
        **{f"tcp_{kind}_stall_ms": 1000 * traffic.get_max_gap_s(group)
           for kind, group in flows.items()},
        **{name: run["metrics"][name] for name in REPORTED_METRICS
           if run["metrics"][name] is not None},
        **measure_takeovers(run, log_directory)}


def measure_workload(workload_path: Path, settings: Sequence[str], seeds: Iterator[int]) -> Figures:
    with open_cluster(workload_path, settings) as cluster:
        return run_workload(cluster, workload_path, next(seeds))[1]
