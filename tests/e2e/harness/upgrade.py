"""What test_upgrade.py shares with the script that writes its fixtures."""

import os
import shutil
import signal
import tomllib
from pathlib import Path
from typing import Sequence

from harness.cluster import REPOSITORY, Cluster, Json
from harness.waiting import wait_until

FIXTURE_DIRECTORY = REPOSITORY / "tests/e2e/releases"
NAMESPACE_PLACEHOLDER = "NAMESPACE_PREFIX-"
TENANT_SETTINGS: dict[int, Json] = {
    1: {"session_cap": 10},
    2: {"new_flow_rate": 5000, "udp_timeout": "90s"},
    4_000_000_000: {"session_cap": 0, "new_flow_rate": 7, "tcp_established_timeout": "3h",
                    "tcp_opening_timeout": "11s", "tcp_closed_timeout": "12s",
                    "udp_timeout": "13s", "icmp_timeout": "14s"},
}


def list_running_nodes(cluster: Cluster) -> list[str]:
    """Omits etcd and the API."""
    return [node["name"] for node in cluster.run_json("cluster", "list")["nodes"]
            if node["state"] == "running" and not node["name"].startswith(("etcd", "api"))]


def get_table_directory(cluster: Cluster, shard: str) -> Path:
    config = tomllib.loads(Path(cluster.describe_node(shard)["config_file"]).read_text())
    return Path(config.get("bpf_directory", "/nonexistent"), shard)  # 0.6.0 has none.


def stop_nodes_together(cluster: Cluster, names: Sequence[str],
                        signal_number: int = signal.SIGTERM, keeps_tables: bool = False) -> None:
    """Unless `keeps_tables` is set, also deletes the shards' pinned tables, as a reboot would."""
    for pid in [cluster.describe_node(name)["pid"] for name in names]:
        os.kill(pid, signal_number)
    wait_until(lambda: set(names).isdisjoint(list_running_nodes(cluster)), f"{names} have exited",
               timeout_s=90)
    for name in names:
        if name.startswith("shard") and not keeps_tables:
            shutil.rmtree(get_table_directory(cluster, name), ignore_errors=True)


def select_fields(row: Json, *names: str) -> Json:
    return {name: row[name] for name in names}


def describe_stored_state(cluster: Cluster) -> Json:
    """Returns what commands report of the state that outlives all processes."""
    status = cluster.get_status()
    tenants = {row["id"]: row for row in cluster.run_json("tenant", "list")["tenants"]}
    return {
        "map_version": status["map_version"],
        "slices": [select_fields(row, "prefix", "native_shard") for row in status["slices"]],
        "active_shards": [row["id"] for row in status["shards"] if row["state"] == "active"],
        "tenants": [select_fields(tenants[tenant], "id", *(
            f"{name}_s" if name.endswith("timeout") else name for name in settings))
            for tenant, settings in TENANT_SETTINGS.items()],
        "vms": [select_fields(row, "id", "tenant", "address", "host")
                for row in cluster.run_json("vm", "list")["vms"]],
    }
