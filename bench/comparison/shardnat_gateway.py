"""The product: one router and its shards, started with the shardnat binary as an operator would."""

import json
import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from ipaddress import IPv4Network
from typing import Any

from . import addresses
from .generator import LANE_COUNT
from .testbed import (BINARY_DIRECTORY, BenchmarkError, Namespace, Testbed, connect_namespaces,
                      run_command, wait_until)

SHARDNAT = BINARY_DIRECTORY / "shardnat"
PORT = 7400
TUNNEL_PREFIX = IPv4Network("100.65.0.0/16")
ROUTER = "router-0"
SWITCH_ADDRESS = "10.0.1.1"
ETCD_URL = f"http://{SWITCH_ADDRESS}:2379"


@dataclass(frozen=True)
class ClusterOptions:
    shard_count: int = 2
    worker_count: int = 1
    queue_count: int = 1
    lane_count: int = LANE_COUNT
    shards_share_cpus: bool = False
    has_router: bool = True  # Otherwise the switch plays a BGP fabric.
    prefix_length: int = 28
    has_flow_log: bool = True
    settings: list[str] = field(default_factory=list)  # KEY=VALUE for every node.


def sum_epochs(testbed: Testbed) -> int:
    status = run_command("nsenter", "--net", f"--target={testbed.processes['etcd'].pid}",
                         SHARDNAT, "status", "--json", "--state-dir", testbed.directory)
    return sum(entry["epoch"] for entry in json.loads(status)["slices"])


class Cluster:
    """Each node has one interface, which leads to the switch and is named after the node."""

    def __init__(self, testbed: Testbed, options: ClusterOptions) -> None:
        self._testbed = testbed
        self._options = options
        self.switch = testbed.add_namespace("switch")
        self.shard_names = [f"shard-{index}" for index in range(options.shard_count)]
        names = [ROUTER, *self.shard_names] if options.has_router else self.shard_names
        self.nodes = {name: testbed.add_namespace(name) for name in names}
        self.addresses = {name: f"10.0.0.{index + 1}" for index, name in enumerate(self.nodes)}
        for name, node in self.nodes.items():
            connect_namespaces(node, self.addresses[name], self.switch, SWITCH_ADDRESS, name,
                               (options.queue_count, max(2, options.queue_count)))
            node.run_ip_commands([f"route add default via {SWITCH_ADDRESS}"])

        key_file = testbed.directory / "cluster.key"
        key_file.touch(mode=0o600)
        key_file.write_text(f"v1:{secrets.token_hex(32)}\n")
        (testbed.directory / "operator.toml").write_text(
            f"cluster_key_file = '{key_file}'\netcd.endpoints = ['{ETCD_URL}']\n" + "".join(
                f"[[nodes]]\nid = '{name}'\nadmin = '{testbed.directory / name}.socket'\n"
                for name in self.nodes))
        self.fabric_settings = [
            f"key_file={key_file}",
            f"routers=[{{id = '{ROUTER}', endpoint = '{self.addresses[ROUTER]}:{PORT}'}}]"
            if options.has_router else f"bgp.tunnel_prefix={TUNNEL_PREFIX}"]

    def start_nodes(self) -> None:
        """Returns when the cluster is healthy. The switch must be forwarding."""
        directory = self._testbed.directory
        self._testbed.start_process("etcd", self.switch, [
            "etcd", "--data-dir", directory / "etcd",
            "--listen-client-urls", ETCD_URL, "--advertise-client-urls", ETCD_URL])
        if self._options.has_router:
            self.nodes[ROUTER].set_sysctls({"net.ipv4.ip_forward": 1})
            self._start_node(ROUTER, ["uplink.device=uplink"])
        else:
            self._start_bgp_sessions()
        prefixes = addresses.PUBLIC_PREFIX.subnets(new_prefix=self._options.prefix_length)
        for name in self.shard_names:
            settings = [f"listen={self.addresses[name]}:{PORT}", f"prefix={next(prefixes)}",
                        f"etcd.endpoints={ETCD_URL}", f"failure_domain={name}",
                        f"workers={self._options.worker_count}"]
            if self._options.has_flow_log:
                settings.append(f"flow_log.directory={directory / name}")
            self._start_node(name, settings)
        wait_until(lambda: all((directory / f"{name}.socket").exists() for name in self.nodes),
                   "the nodes to start")
        self.run_command("shard", "add", *self.shard_names)
        wait_until(self._check_health, "a healthy cluster")
        # A shard whose BGP session is late hands its slices over, and fails back 5 s later.
        self.wait_for_native_owners()

    def wait_for_native_owners(self) -> None:
        wait_until(lambda: all(entry["owner"] == entry["native_shard"]
                               for entry in self.run_command("status")["slices"]),
                   "every slice to be on its native shard")

    def _start_bgp_sessions(self) -> None:
        """A shard needs a session to take slices. The switch's routes are static."""
        for name, node in self.nodes.items():
            self._start_bird(f"{name}-bird", node, self.addresses[name],
                             f"neighbor {SWITCH_ADDRESS} internal; connect delay time 1;")
        self._start_bird("switch-bird", self.switch, SWITCH_ADDRESS,
                         "neighbor range 10.0.0.0/24 internal;")

    def _start_bird(self, name: str, namespace: Namespace, address: str, options: str) -> None:
        config_file = self._testbed.directory / f"{name}.conf"
        config_file.write_text(
            f"router id {address}; protocol device {{}} protocol bgp {{ local {address} as 65000; "
            f"{options} connect retry time 1; ipv4 {{ import none; export none; }}; }}")
        self._testbed.start_process(name, namespace, [
            "bird", "-f", "-c", config_file, "-s", config_file.with_suffix(".control")])

    def _check_health(self) -> bool:
        status = self.run_command("status")
        if not status["healthy"]:
            raise BenchmarkError(json.dumps(status["problems"]))
        return True

    def _start_node(self, name: str, settings: Sequence[str]) -> None:
        all_settings = [f"id={name}", f"admin.socket={self._testbed.directory / name}.socket",
                        *self.fabric_settings, *settings, *self._options.settings]
        self._testbed.start_process(name, self.nodes[name], [
            SHARDNAT, name.split("-")[0], "run", "--config", "/dev/null",
            *(f"--set={setting}" for setting in all_settings)])

    def run_command(self, *arguments: object) -> Any:
        return json.loads(self.switch.run(SHARDNAT, *arguments, "--json",
                                          "--state-dir", self._testbed.directory))
