"""Measures the memory of idle dedicated addresses, and times their commands. Needs root."""

import argparse
import contextlib
import re
import statistics
import tempfile
import time
from pathlib import Path

from harness.api import Api
from harness.cluster import SMALL_TABLE_SETTINGS, Cluster

RUN_COUNT = 3
FIRST_TENANT = 1000


def read_memory_kib(cluster: Cluster) -> int:
    """Returns the resident memory of all shards and routers."""
    nodes = [node for node in cluster.run_json("cluster", "list")["nodes"]
             if node["name"].startswith(("shard-", "router-"))]
    return sum(int(size) for node in nodes for size in re.findall(
        r"VmRSS:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text()))


def time_commands(cluster: Cluster, label: str) -> None:
    durations: dict[str, list[float]] = {}

    def run_timed(name: str, *arguments: object) -> str:
        start_time = time.monotonic()
        output = cluster.run(*name.split(), *arguments).stdout
        durations.setdefault(name, []).append(1000 * (time.monotonic() - start_time))
        return output.strip()

    for _ in range(RUN_COUNT):
        address = run_timed("address allocate", "--tenant", 1, "--wait")
        run_timed("address list")
        run_timed("session whois", address)
        run_timed("address release", address, "--wait")
        run_timed("status")
    for name, values in durations.items():
        print(f"{label}: {name}: {min(values):.0f} to {max(values):.0f} ms", flush=True)


def allocate_addresses(api: Api, tenant_count: int) -> None:
    durations = []
    with contextlib.closing(api.open_connection()) as connection:
        for tenant in range(FIRST_TENANT, FIRST_TENANT + tenant_count):
            start_time = time.monotonic()
            status, change = api.send_request("PUT", f"/v1/tenants/{tenant}/addresses",
                                              {"count": 1}, connection=connection)
            assert status == 200 and not change["pending_slices"], change
            durations.append(1000 * (time.monotonic() - start_time))
    for label, values in (("first", durations[:100]), ("last", durations[-100:])):
        print(f"the API's {label} 100 allocations: median {statistics.median(values):.0f} ms, "
              f"maximum {max(values):.0f} ms", flush=True)


def measure_addresses(cluster: Cluster, tenant_count: int) -> None:
    cluster.start(SMALL_TABLE_SETTINGS, hosts=1)
    initial_kib = read_memory_kib(cluster)
    # Each /22 has 1,024 addresses. The commands need a few more than the tenants.
    for index in range((tenant_count + RUN_COUNT) // 1024 + 1):
        start_time = time.monotonic()
        cluster.run("address", "add", f"198.18.{128 + 4 * index}.0/22", "--dedicated", "--wait")
        print(f"address add: {time.monotonic() - start_time:.2f} s", flush=True)
        if index == 0:
            time_commands(cluster, "no tenant")
    allocate_addresses(Api(cluster), tenant_count)
    time_commands(cluster, f"{tenant_count} tenants")
    # A snapshot makes the memory of a table resident.
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    cluster.start_node("shard-0")
    cluster.wait_for_failback("shard-0")
    time.sleep(15)
    added_kib = read_memory_kib(cluster) - initial_kib
    print(f"memory for each allocated address, on all nodes: {added_kib / tenant_count:.0f} KiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenants", type=int, default=5000)
    tenant_count = parser.parse_args().tenants
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "cluster")
        cleanup.callback(cluster.stop)
        measure_addresses(cluster, tenant_count)


if __name__ == "__main__":
    main()
