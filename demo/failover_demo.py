"""Crashes, pauses, adds and drains shards under a download and long-lived connections."""

import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Iterator

from harness.cluster import BINARY, SERVER_ADDRESS, Cluster, Json
from harness.downloads import compute_checksum, get_curl_command, serve_random_file
from harness.traffic import Traffic, find_slice, select_flows

BUSY_FLOW_COUNT = 40
IDLE_FLOW_COUNT = 120
NEW_FLOW_COUNT = 16
MESSAGE_INTERVAL_S = 0.02
OBSERVATION_S = 1.0
DOWNLOAD_VM = "vm-1-0"
DOWNLOAD_MIB = 128
DOWNLOAD_MIB_PER_S = 6


class Demo:
    def __init__(self, cluster: Cluster, traffic: Traffic) -> None:
        self._cluster = cluster
        self._traffic = traffic
        # Flows between the same two addresses share a slice, so this one locates the download.
        self._download_probe = traffic.open_flows(1, MESSAGE_INTERVAL_S, vms=[DOWNLOAD_VM],
                                                  server_address=SERVER_ADDRESS)[0]
        traffic.open_flows(BUSY_FLOW_COUNT - 1, MESSAGE_INTERVAL_S)
        traffic.open_flows(IDLE_FLOW_COUNT)

    def inject_faults(self) -> None:
        cluster = self._cluster
        print(f"\n{'STEP':<48}{'LONGEST STALL':>14}{'FLOWS INTACT':>14}")
        crashed = self._get_download_slice()["owner"]
        with self._measure_step(f"Crash {crashed}, which carries the download"):
            cluster.crash_node(crashed)
            cluster.wait_until_healthy(without=[crashed])

        paused = self._get_download_slice()["owner"]
        with self._measure_step(f"Pause {paused}, which carries it now"):
            cluster.pause_node(paused)
            cluster.wait_until_healthy(without=[paused])
        with self._measure_step(f"Resume {paused}"):
            cluster.resume_node(paused)

        drained = next(shard["id"] for shard in cluster.get_status()["shards"]
                       if shard["id"] not in (crashed, paused))
        with self._measure_step("Add a shard"):
            cluster.add_shard()
        with self._measure_step(f"Drain {drained}"):
            cluster.run("shard", "drain", drained)
        new_flows = self._traffic.flows[-NEW_FLOW_COUNT:]
        assert not select_flows(cluster.get_status(), new_flows, native_shard=drained)

    def _get_download_slice(self) -> Json:
        return find_slice(self._cluster.get_status(), self._download_probe)

    @contextlib.contextmanager
    def _measure_step(self, description: str) -> Iterator[None]:
        """Opens new flows after the step, audits all flows and prints the result."""
        print(f"{description:<48}", end="")
        self._traffic.reset_statistics()
        yield
        self._traffic.open_flows(NEW_FLOW_COUNT)
        time.sleep(OBSERVATION_S)
        self._traffic.audit_flows()
        flow_count = len(self._traffic.flows)
        print(f"{self._traffic.get_max_gap_s() * 1000:>11.0f} ms{flow_count:>7} of {flow_count}")


def run_demo(directory: Path, cleanup: contextlib.ExitStack) -> None:
    print("Starting 4 shards, 2 routers, 2 hosts and etcd. Hosts learn new maps up to 10 s late.")
    cluster = Cluster(directory / "cluster")
    cleanup.callback(cluster.stop)
    cluster.start(map_delay="10s")

    print(f"Opening {BUSY_FLOW_COUNT} busy and {IDLE_FLOW_COUNT} idle TCP and UDP flows "
          "from two tenants that use the same addresses.")
    traffic = Traffic(cluster)
    cleanup.callback(traffic.stop)
    demo = Demo(cluster, traffic)

    original, copy = directory / "original", directory / "copy"
    url = serve_random_file(cluster, original, DOWNLOAD_MIB << 20)
    print(f"Downloading {DOWNLOAD_MIB} MiB with curl in {DOWNLOAD_VM}, on one connection.")
    download = cluster.spawn_in(DOWNLOAD_VM, *get_curl_command(url, copy),
                                "--limit-rate", f"{DOWNLOAD_MIB_PER_S}M", "--max-time", 180)
    time.sleep(OBSERVATION_S)
    demo.inject_faults()

    print("\nWaiting for the download to finish.")
    if download.wait() != 0 or compute_checksum(copy) != compute_checksum(original):
        raise RuntimeError("the download failed, or its checksum differs from the original's")
    print(f"Checksum verified: SHA-256 {compute_checksum(copy)}\n")
    traffic.audit_flows()
    cluster.wait_until_healthy()
    print(cluster.run("status").stdout)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            run_demo(Path(directory), cleanup)
    except (AssertionError, RuntimeError, TimeoutError) as error:
        sys.exit(f"\nThe demo failed: {error}")
    except KeyboardInterrupt:
        sys.exit("\nInterrupted. The cluster is down.")

    program = ("sudo " if "SUDO_USER" in os.environ else "") + os.path.relpath(BINARY)
    print("The demo's cluster is down. To start one and explore it:")
    for arguments in ("cluster up", f"cluster exec vm-1-0 -- ping -c 3 {SERVER_ADDRESS}",
                      "cluster crash shard-0", "status --slices", "cluster down"):
        print(f"  {program} {arguments}")


if __name__ == "__main__":
    main()
