"""The headroom, recovery time and exposure of a buddy layout when a shard crashes at peak."""

import collections
import contextlib
import dataclasses
import http.client
import json
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from harness.cluster import REPOSITORY, Json

from .cases import Figures
from .peak_faults import open_cluster, run_workload

SAMPLE_INTERVAL_S = 0.5
# In seconds from the crash. The second window omits the snapshots.
WINDOWS_S = {"before": (-4.0, 0.0), "after": (1.5, 5.5)}
PHASES = "[phases]\nprefill_s = 22\nwarmup_s = 6\nmeasure_s = 12\naudit_s = 15\n"
EVENTS = '[[events]]\nat_s = 5\njitter_s = 1\naction = "crash"\ntarget = "shard:1"\nsilent = true\n'


@dataclasses.dataclass
class Sample:
    unix_time: float
    packet_count: int
    worker_cpu_s: float


def _build_workload() -> str:
    """Returns peak.toml with short phases and one crash."""
    text = (REPOSITORY / "workloads/peak.toml").read_text()
    return (text[:text.index("[phases]")] + PHASES
            + text[text.index("[topology]"):text.index("[[events]]")] + EVENTS
            + text[text.index("[pass.brief]"):])


def _take_sample(admin_socket: str) -> Sample:
    with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(SAMPLE_INTERVAL_S)
        connection.sock.connect(admin_socket)
        connection.request("GET", "/v1/status")
        status = json.load(connection.getresponse())
    cpu_ns = sum(int((task / "schedstat").read_text().split()[0])
                 for task in Path(f"/proc/{status['pid']}/task").iterdir()
                 if (task / "comm").read_text().startswith("worker-"))
    return Sample(time.time(), sum(status["counters"][f"{direction}_translated"]
                                   for direction in ("inbound", "outbound")), cpu_ns / 1e9)


def _sample_shards(nodes: list[Json], stop: threading.Event) -> list[list[Sample]]:
    samples = collections.defaultdict(list)
    while not stop.wait(SAMPLE_INTERVAL_S):
        for node in (node for node in nodes if node["name"].startswith("shard-")):
            with contextlib.suppress(OSError):  # The shard has crashed.
                samples[node["name"]].append(_take_sample(node["admin_socket"]))
    return list(samples.values())


def _measure_headroom(samples_by_shard: list[list[Sample]], crash_time: float) -> Figures:
    """Compares the mean shard before the crash with the busiest one after it."""
    figures = {}
    for name, (begin_s, end_s) in WINDOWS_S.items():
        packet_rates, cpu_fractions = [], []
        for samples in samples_by_shard:
            window = [item for item in samples if begin_s <= item.unix_time - crash_time < end_s]
            if len(window) > 1:
                duration_s = window[-1].unix_time - window[0].unix_time
                packet_rates.append((window[-1].packet_count - window[0].packet_count) / duration_s)
                cpu_fractions.append(
                    (window[-1].worker_cpu_s - window[0].worker_cpu_s) / duration_s)
        for metric, values in {"shard_packets": packet_rates, "worker_cpu": cpu_fractions}.items():
            figures[f"{metric}_{name}"] = (
                statistics.mean(values) if name == "before" else max(values))
    return figures


def measure_buddy_layout(settings: Sequence[str], seeds: Iterator[int]) -> Figures:
    with contextlib.ExitStack() as cleanup:
        workload_path = Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "buddies.toml"
        workload_path.write_text(_build_workload())
        cluster = cleanup.enter_context(open_cluster(workload_path, settings))
        replica_pairs = collections.Counter(frozenset((entry["owner"], entry["buddy"]))
                                            for entry in cluster.wait_until_healthy()["slices"])
        stop = threading.Event()
        samples = cleanup.enter_context(ThreadPoolExecutor()).submit(
            _sample_shards, cluster.run_json("cluster", "list")["nodes"], stop)
        cleanup.callback(stop.set)
        run, figures = run_workload(cluster, workload_path, next(seeds))
    crash_time = datetime.fromisoformat(run["start_time"]).timestamp() + run["events"][0]["start_s"]
    return {**figures, **_measure_headroom(samples.result(), crash_time),
            "replica_pairs": len(replica_pairs), "slices_per_pair": max(replica_pairs.values())}
