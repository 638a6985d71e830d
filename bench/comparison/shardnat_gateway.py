"""The product: one router and its shards, started with the shardnat binary as an operator would."""

import itertools
import json
import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from ipaddress import IPv4Address
from typing import Any

from . import addresses
from .testbed import (BINARY_DIRECTORY, Namespace, Testbed, connect_namespaces, run_command,
                      wait_until)

SHARDNAT = BINARY_DIRECTORY / "shardnat"
PORT = 7000
ROUTER_ADDRESS = addresses.GATEWAY_ADDRESSES["inside"]
UPLINK_SETTINGS = ["uplink.device=uplink"]


@dataclass(frozen=True)
class ClusterOptions:
    shard_count: int = 2
    shard_worker_count: int = 1
    prefix_length: int = 28
    has_flow_log: bool = True
    settings: list[str] = field(default_factory=list)  # KEY=VALUE for every node.


def get_shard_address(index: int) -> str:
    return f"10.0.0.{index + 1}"


def sum_epochs(testbed: Testbed) -> int:
    status = run_command("nsenter", "--net", f"--target={testbed.processes['etcd'].pid}",
                         SHARDNAT, "status", "--json", "--state-dir", testbed.directory)
    return sum(entry["epoch"] for entry in json.loads(status)["slices"])


class Cluster:
    """Each node has its own namespace, and a veth pair to every other."""

    router_address = ROUTER_ADDRESS

    def __init__(self, testbed: Testbed, options: ClusterOptions) -> None:
        self._testbed = testbed
        self.options = options
        self.router = testbed.add_namespace("router-0")
        self.shards = {f"shard-{index}": testbed.add_namespace(f"shard-{index}")
                       for index in range(options.shard_count)}
        self._connect_nodes()
        self._etcd_url = f"http://{self.router_address}:2379"

        key_file = testbed.directory / "cluster.key"
        key_file.touch(mode=0o600)
        key_file.write_text(f"v1:{secrets.token_hex(32)}\n")
        (testbed.directory / "operator.toml").write_text(
            f"cluster_key_file = '{key_file}'\netcd.endpoints = ['{self._etcd_url}']\n" + "".join(
                f"[[nodes]]\nid = '{name}'\nadmin = '{testbed.directory / name}.socket'\n"
                for name in ["router-0", *self.shards]))
        self.fabric_settings = [f"key_file={key_file}"]

    def _connect_nodes(self) -> None:
        numbered_shards = list(enumerate(self.shards.values()))
        for index, shard in numbered_shards:
            connect_namespaces(self.router, ROUTER_ADDRESS, shard, get_shard_address(index),
                               f"shard-{index}", self.options.shard_worker_count)
        for (index, shard), (other_index, other) in itertools.combinations(numbered_shards, 2):
            connect_namespaces(shard, get_shard_address(index), other,
                               get_shard_address(other_index), f"log-{index}-{other_index}")

    def start_nodes(self, router_cpus: list[int], shard_cpus: list[list[int]],
                    router_settings: Sequence[str] = ()) -> None:
        """Starts a worker on each CPU, or one unpinned for none, and waits for health."""
        self.fabric_settings.append(
            f"routers=[{{id = 'router-0', workers = {len(router_cpus) or 1}, "
            f"endpoint = '{self.router_address}:{PORT}'}}]")
        self._testbed.start_process("etcd", self.router, [
            "etcd", "--data-dir", self._testbed.directory / "etcd",
            "--listen-client-urls", self._etcd_url, "--advertise-client-urls", self._etcd_url])
        self.start_node("router-0", self.router, router_cpus, router_settings)
        prefixes = addresses.PUBLIC_PREFIX.subnets(new_prefix=self.options.prefix_length)
        for index, (name, namespace) in enumerate(self.shards.items()):
            settings = [f"listen={get_shard_address(index)}:{PORT}", f"prefix={next(prefixes)}",
                        f"workers={len(shard_cpus[index]) or 1}",
                        f"etcd.endpoints={self._etcd_url}"]
            if self.options.has_flow_log:
                settings.append(f"flow_log.directory={self._testbed.directory / name}")
            self.start_node(name, namespace, shard_cpus[index], settings)
        wait_until(lambda: all((self._testbed.directory / f"{name}.socket").exists()
                               for name in self.shards), "the shards to register")
        self.run_command("shard", "add", *self.shards)
        wait_until(lambda: bool(self.run_command("status")["healthy"]), "a healthy cluster")

    def start_node(self, name: str, namespace: Namespace, cpus: list[int],
                   settings: Sequence[str]) -> None:
        all_settings = [f"id={name}", f"process.cpus={cpus}",
                        f"admin.socket={self._testbed.directory / name}.socket",
                        *self.fabric_settings, *settings, *self.options.settings]
        self._testbed.start_process(name, namespace, [
            SHARDNAT, name.split("-")[0], "run", "--config", "/dev/null",
            *(f"--set={setting}" for setting in all_settings)])

    def start_host(self, host: Namespace, vm: Namespace, vm_address: IPv4Address) -> None:
        key_file = self._testbed.directory / "host-0.key"
        self.run_command("key", "derive", key_file, "--node", "host-0",
                         "--cluster-key", self._testbed.directory / "cluster.key")
        token = self.run_command("vm", "sign", 1, "--host", "host-0", "--tenant", 1,
                                 "--address", vm_address)["attachment"]
        self.start_node("host-0", host, [], [
            f"key_file={key_file}",
            f"vms=[{{attachment = '{token}', device = 'eth0', network_namespace = '{vm.path}'}}]"])

    def run_command(self, *arguments: object) -> Any:
        return json.loads(self.router.run(SHARDNAT, *arguments, "--json",
                                          "--state-dir", self._testbed.directory))
