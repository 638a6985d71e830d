"""A local cluster, driven only through the `shardnat` command line."""

import contextlib
import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any, ContextManager, Mapping, Optional, Sequence

from harness import namespaces
from harness.waiting import wait_until

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("SHARDNAT_BINARY", REPOSITORY / "build/release/bin/shardnat"))
SERVER_ADDRESS = "203.0.113.10"
# The kernel zeroes a BPF array without preemption. At the default sizes that can block a virtual
# CPU for over 1 s whenever a node starts, and with it the other nodes and the clients of the test.
SMALL_TABLE_SETTINGS = {"fast_path.session_capacity": 65536, "fast_path.vm_capacity": 16384,
                        "fast_path.copy_ring_bytes": 8 << 20}
# An owner that is cut from all shards keeps its slices only if it writes to etcd within about two
# heartbeat intervals. A takeover is correct too, but is not the state that such tests examine.
ISOLATED_OWNER_SETTINGS = {"failover.shard_heartbeat_interval": "100ms"}
# All slices of shard N then have the buddy N + 1, so a test can lose the replicas of chosen shards.
ONE_BUDDY_SETTINGS = {"failover.spread_buddies": "false"}
_UNHEALTHY_WARNINGS = ("etcd_full", "etcd_lost_data", "shard_routes_pending", "slice_relayed")

Json = dict[str, Any]
Result = subprocess.CompletedProcess[str]


def run_command(*arguments: object, check: bool = True, timeout_s: float = 90.0,
                **options: Any) -> Result:
    """Captures the output. With `check`, a failure raises an error that contains the output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"`{' '.join(command)}` exited with code {result.returncode}:\n"
                           f"{result.stdout}{result.stderr}")
    return result


def add_small_tables(settings: Mapping[str, object], fabric: str = "router") -> dict[str, object]:
    """Completes `settings` for Cluster.start(). A host's table is as large as a shard's."""
    tables: dict[str, object] = {**SMALL_TABLE_SETTINGS, **settings}
    if fabric == "bgp":
        del tables["fast_path.copy_ring_bytes"]  # Only routers accept this key.
    return {"host:flow_capacity": tables["fast_path.session_capacity"],
            "host:failover.replay_ring_bytes": 8 << 20, **tables}


def is_recovered(status: Json) -> bool:
    """Whether `healthy` is true, or would be if a lost slice's ports were free."""
    kinds = {row["kind"] for row in status["problems"]
             if row["severity"] == "critical" or row["kind"] in _UNHEALTHY_WARNINGS}
    return bool(status["healthy"] or (kinds and kinds <= {"slice_closed", "ports_exhausted"}))


class Cluster:
    def __init__(self, state_directory: Path, binary: Path = BINARY) -> None:
        self.state_directory = state_directory
        self.command = [str(binary), "--state-dir", str(state_directory)]
        self.description: Json = {}  # The output of `cluster up --json`.
        self._resources = contextlib.ExitStack()

    def start(self, settings: Optional[Mapping[str, object]] = None, **options: object) -> None:
        """Runs `cluster up`. For example, map_delay="10s" stands for --map-delay=10s."""
        self.description = self.run_json(
            "cluster", "up",
            *(f"--{name.replace('_', '-')}={value}" for name, value in options.items()),
            *(f"--set={key}={value}" for key, value in (settings or {}).items()))

    def stop(self) -> None:
        with self._resources:
            self.run("cluster", "down")

    def run(self, *arguments: object, **options: Any) -> Result:
        """Runs `shardnat ARGUMENTS`, with the options of run_command()."""
        return run_command(*self.command, *arguments, **options)

    def run_json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def run_in(self, namespace: str, *command: object, **options: Any) -> Result:
        return self.run("cluster", "exec", namespace, "--", *command, **options)

    def spawn_in(self, namespace: str, *command: object, **options: Any) -> subprocess.Popen[str]:
        """Starts a process that ends with the cluster. `options` go to subprocess.Popen."""
        arguments = [*self.command, "cluster", "exec", namespace, "--", *map(str, command)]
        process = self._resources.enter_context(subprocess.Popen(arguments, text=True, **options))
        self._resources.callback(process.kill)
        return process

    def enter_namespace(self, namespace: str) -> ContextManager[None]:
        return namespaces.enter_namespace(self._get_namespace_path(namespace))

    def create_socket(self, namespace: str, socket_type: int = socket.SOCK_STREAM,
                      protocol: int = 0) -> socket.socket:
        """Returns a socket with a timeout of 10 s that is closed with the cluster."""
        created = namespaces.create_socket(self._get_namespace_path(namespace), socket_type,
                                           protocol)
        created.settimeout(10)
        return self._resources.enter_context(created)

    def wait_for_listener(self, port: int, namespace: str = "internet") -> None:
        wait_until(lambda: self.run_in(namespace, "ss", "-Hlntu", f"sport = {port}").stdout,
                   f"a server listens on port {port} in {namespace}")

    def get_vm_names(self) -> list[str]:
        return [vm["name"] for vm in self.description["vms"]]

    def describe_node(self, name: str) -> Json:
        """Returns the node's address, pid, admin addresses, configuration file and log file."""
        nodes: list[Json] = self.run_json("cluster", "list")["nodes"]
        return next(node for node in nodes if node["name"] == name)

    def get_status(self) -> Json:
        status: Json = self.run_json("status")
        return status

    def get_node_status(self, name: str) -> Json:
        """Returns the entry of a shard, router or host in `status --json`."""
        nodes: list[Json] = self.get_status()[name.split("-")[0] + "s"]
        return next(node for node in nodes if node["id"] == name)

    def wait_until_healthy(self, without: Sequence[str] = (), timeout_s: float = 30.0) -> Json:
        """Also waits until no shard in `without` is an owner or buddy. Returns the status."""
        def get_healthy_status() -> Optional[Json]:
            status = self.get_status()
            replicas = {entry[role] for entry in status["slices"] for role in ("owner", "buddy")}
            return status if is_recovered(status) and replicas.isdisjoint(without) else None

        return wait_until(get_healthy_status, f"the cluster is healthy without {list(without)}",
                          timeout_s)

    def wait_for_failback(self, shard: str, timeout_s: float = 60.0) -> None:
        """Waits until the cluster is healthy and `shard` owns its native slices."""
        def has_failed_back() -> bool:
            status = self.get_status()
            owners = {row["owner"] for row in status["slices"] if row["native_shard"] == shard}
            return is_recovered(status) and owners == {shard}

        wait_until(has_failed_back, f"{shard} owns its native slices", timeout_s)

    def crash_node(self, name: str) -> None:
        self.run("cluster", "crash", name)

    def stop_node(self, name: str) -> None:
        self.run("cluster", "stop", name)

    def start_node(self, name: str) -> None:
        self.run("cluster", "start", name)

    def pause_node(self, name: str) -> None:
        self.run("cluster", "pause", name)

    def resume_node(self, name: str) -> None:
        self.run("cluster", "resume", name)

    def partition_nodes(self, sources: Sequence[str], destinations: Sequence[str],
                        one_way: bool = False) -> None:
        self.run("cluster", "partition", ",".join(sources), ",".join(destinations),
                 *(["--one-way"] if one_way else []))

    def heal_partitions(self) -> None:
        self.run("cluster", "heal")

    def add_shard(self) -> str:
        return self.run("cluster", "add-shard").stdout.strip()

    def _get_namespace_path(self, namespace: str) -> str:
        return f"/run/netns/{self.description['namespace_prefix']}{namespace}"
