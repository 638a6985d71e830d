"""Times `status` and the dashboard, `session whois`, `session list` or `tenant usage` at full
size. Needs root."""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness.api import Api
from harness.cluster import BINARY, REPOSITORY, Cluster, run_command
from harness.dashboard import open_page
from harness.waiting import wait_until

RUN_COUNT = 3


def time_command(cluster: Cluster, label: str, *arguments: object) -> str:
    """Prints the command's duration and returns its JSON output."""
    start_time = time.monotonic()
    output = cluster.run(*arguments, "--json").stdout
    print(f"{label}: {time.monotonic() - start_time:.2f} s", flush=True)
    return output


def measure_status(cluster: Cluster) -> None:
    cluster.start(shards=64)
    for _ in range(RUN_COUNT):
        time_command(cluster, "64 shards", "status")
    cluster.pause_node("shard-7")
    for _ in range(RUN_COUNT):
        time_command(cluster, "one of them paused", "status")
    with open_page(cluster) as page:
        page.wait_for_text("#summary", "shard-7 down")
        for _ in range(RUN_COUNT):
            cluster.pause_node("shard-20")
            start_time = time.monotonic()
            page.wait_for_text("#summary", "shard-20 down")
            print(f"the page shows a second pause after {time.monotonic() - start_time:.2f} s")
            cluster.resume_node("shard-20")
            wait_until(lambda: "shard-20" not in page.get_text("#summary"), "it is up again")
        print("requests for a sample, in ms:", page.browser.execute_script(
            "return performance.getEntriesByName(location.href + 'overview')"
            ".map(entry => Math.round(entry.duration))"))


def evict_from_page_cache(directory: Path) -> None:
    for path in directory.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_whois(cluster: Cluster) -> None:
    """Asks for a port without a record, which makes the shard search every segment."""
    directory = cluster.state_directory.with_name("flow-log")
    query_time = int(time.time()) - 5
    print(run_command(BINARY.with_name("flowlog_benchmark"), directory, timeout_s=600).stdout)
    cluster.start()
    cluster.stop_node("shard-0")
    cluster.run("cluster", "start", "shard-0", f"--set=flow_log.directory={directory}")
    for _ in range(RUN_COUNT):
        evict_from_page_cache(directory)
        for label in ("100M records on disk", "in the page cache"):
            output = time_command(cluster, label, "session", "whois", "198.18.0.0:1",
                                  "--at", query_time)
            assert json.loads(output)["result"] == "unbound"


def measure_usage(cluster: Cluster) -> None:
    """One shard holds a month of the files of 64, as hard links. So it does the work of all."""
    directory = cluster.state_directory.with_name("usage")
    print(run_command(BINARY.with_name("usage_benchmark"), directory, timeout_s=600).stdout)
    # No member is their source, so no other shard copies them.
    paths = [path.rename(path.with_name(path.name.replace("shard-0", "shard-100")))
             for path in list(directory.iterdir())]
    for source_count in (1, 64):
        # A new cluster, because the ledger would treat the added files as late.
        if source_count > 1:
            cluster.stop()
            shutil.rmtree(cluster.state_directory)
            (directory / "ledger").unlink()
        cluster.start(shards=2, hosts=1)
        api = Api(cluster)
        cluster.crash_node("shard-0")
        for path, source in itertools.product(paths, range(101, 100 + source_count)):
            path.with_name(path.name.replace("shard-100", f"shard-{source}")).hardlink_to(path)
        cluster.run("cluster", "start", "shard-0", f"--set=usage.directory={directory}")
        wait_until(lambda: not cluster.run("tenant", "usage", 7, check=False).stderr,
                   "the shard has read its directory", 120)
        for _ in range(RUN_COUNT):
            evict_from_page_cache(directory)
            for place in ("on disk", "in the page cache"):
                time_command(cluster, f"a month of {source_count} shards {place}",
                             "tenant", "usage", 7, "--by=vm")
        query, start_time = f"from={time.time() // 3600 * 3600 - 3600:.0f}", time.monotonic()
        for _ in range(40):
            page = api.send_request("GET", f"/v1/usage?limit=1000&{query}")[1]
            assert len(page["records"]) == 1000
            query = f"cursor={page['next_cursor']}"
        print(f"a minute of 40,000 VMs through the cursor: {time.monotonic() - start_time:.2f} s")


def run_load(cluster: Cluster, lists_sessions: bool) -> None:
    """Runs the long-lived flows of peak.toml, and prints how their traffic fared."""
    overrides = ["events=[]", "phases.warmup_s=2", "phases.measure_s=25",
                 *(f"flow_classes[{index}].arrival_rate_per_s=100" for index in range(3))]
    with subprocess.Popen(
            [*cluster.command, "load", REPOSITORY / "workloads/peak.toml", "--seed=1", "--json",
             f"--report-dir={cluster.state_directory.parent}",
             *(f"--override={override}" for override in overrides)],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        progress = load.stderr
        wait_until(lambda: progress and "measure" in progress.readline(), "the measure phase", 120)
        if lists_sessions:
            output = time_command(cluster, "session list", "session", "list")
            print(output.count('"public"'), "sessions")
        report = json.loads(load.communicate()[0])
    names = ("lost_packet_count", "unaffected_stall_ms", "steady_first_packet_p99_ms")
    print("With" if lists_sessions else "Without", "the listing: valid", report["valid"],
          *(f"{name} {report['metrics'][name]}" for name in names))


def measure_list(cluster: Cluster) -> None:
    for lists_sessions in (False, True):
        run_load(cluster, lists_sessions)


def main() -> None:
    measurements = {"status": measure_status, "whois": measure_whois, "list": measure_list,
                    "usage": measure_usage}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=measurements)
    measure = measurements[parser.parse_args().command]
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "cluster")
        cleanup.callback(cluster.stop)
        measure(cluster)


if __name__ == "__main__":
    main()
