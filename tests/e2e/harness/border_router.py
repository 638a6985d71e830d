"""A border router that runs BIRD in `internet`, and BIRD on each router, as in docs/deployment.md.

The routers' BIRD and nftables files are those of deploy/examples, and the border router's is the
guide's.
"""

import json
import re
from pathlib import Path

from harness.cluster import REPOSITORY, Cluster
from harness.waiting import wait_until

UPLINK_DEVICE = "shardnat0"
UPLINK_INTERFACE = "eth1"
# The settings of `cluster up` that give each router the uplink of deploy/examples/router.toml.
ROUTER_SETTINGS = {"router:uplink.device": UPLINK_DEVICE}

_NAMESPACE = "internet"
_BRIDGE = "uplinks"
_BRIDGE_MAC = "02:00:00:00:ff:01"  # The default would change when a port is removed.
_BORDER_ADDRESS = "192.0.2.1"
_EXAMPLES = REPOSITORY / "deploy/examples"


def get_uplink_address(router: str) -> str:
    return f"192.0.2.{30 + int(router.removeprefix('router-'))}"


class BorderRouter:
    """Replaces the upstream peer of a cluster that has two routers with ROUTER_SETTINGS.

    The switch port of each router is the interface in `internet` that has the router's name.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.routers = [router["id"] for router in cluster.get_status()["routers"]]
        cluster.stop_node("upstream-0")
        self._run_ip_commands(_NAMESPACE,
                              f"link add {_BRIDGE} address {_BRIDGE_MAC} up type bridge",
                              f"address add {_BORDER_ADDRESS}/24 dev {_BRIDGE}")
        for router in self.routers:
            self._connect_router(router)
        guide = (REPOSITORY / "docs/deployment.md").read_text()
        self._start_bird(_NAMESPACE, guide.split("bird.conf <<'END'\n")[1].split("\nEND\n")[0])
        self.wait_for_next_hops(self.routers)

    def run_birdc(self, namespace: str, *command: str) -> str:
        """Runs `command` on the BIRD of a router or of `internet`."""
        return self._cluster.run_in(namespace, "birdc", "-s", f"bird-{namespace}.ctl", *command,
                                    cwd=self._cluster.state_directory).stdout

    def wait_for_next_hops(self, routers: list[str]) -> None:
        """Waits until the border router's kernel routes every slice to exactly `routers`."""
        next_hops = {get_uplink_address(router) for router in routers}
        expected = {entry["prefix"]: next_hops for entry in self._cluster.get_status()["slices"]}
        wait_until(lambda: self._list_next_hops() == expected,
                   f"the border router routes every slice to {routers}")

    def _list_next_hops(self) -> dict[str, set[str]]:
        output = self._cluster.run_in(_NAMESPACE, "ip", "-json", "route", "show", "proto", "bird")
        return {route["dst"]: {hop["gateway"] for hop in route.get("nexthops", [route])}
                for route in json.loads(output.stdout)}

    def _run_ip_commands(self, namespace: str, *commands: str) -> None:
        self._cluster.run_in(namespace, "ip", "-batch", "-", input="\n".join(commands) + "\n")

    def _connect_router(self, router: str) -> None:
        address = get_uplink_address(router)
        self._run_ip_commands(
            _NAMESPACE,
            f"link add {router} up master {_BRIDGE} type veth peer name {UPLINK_INTERFACE} "
            f"netns {self._cluster.description['namespace_prefix']}{router}")
        self._run_ip_commands(router, f"address add {address}/24 dev {UPLINK_INTERFACE}",
                              f"link set {UPLINK_INTERFACE} up")
        self._cluster.run_in(router, "nft", "--file", _EXAMPLES / "router.nft")
        self._cluster.run_in(router, "sysctl", "net.ipv4.ip_forward=1")
        config = (_EXAMPLES / "bird.conf").read_text()
        self._start_bird(router, re.sub("router id .*", f"router id {address};", config))

    def _start_bird(self, namespace: str, config: str) -> None:
        directory = self._cluster.state_directory
        log_path = Path("logs", f"bird-{namespace}.log")
        config_path = directory / f"bird-{namespace}.conf"
        config_path.write_text(f'log "{log_path}" all;\n' + config.replace("log syslog all;", ""))
        # An absolute path can exceed the 107 bytes of a socket address. The priority is the nodes'.
        self._cluster.spawn_in(
            namespace, "nice", "-n-10", "bird", "-f", "-c", config_path,
            "-s", f"bird-{namespace}.ctl", cwd=directory)
