"""The border router's routes, and an uplink interface on each router as in docs/deployment.md."""

import json
import re
from pathlib import Path

from harness.cluster import REPOSITORY, Cluster
from harness.waiting import wait_until

BORDER = "border-0"
UPLINK_DEVICE = "shardnat0"
UPLINK_INTERFACE = "eth1"

_BRIDGE = "uplinks"
_BRIDGE_MAC = "02:00:00:00:ff:01"  # The default would change when a port is removed.
_BORDER_ADDRESS = "192.0.2.1"
_EXAMPLES = REPOSITORY / "deploy/examples"


class BorderRouter:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        # The next hop that stands for each router.
        self.addresses = {router["id"]: cluster.describe_node(router["id"])["address"]
                          for router in cluster.get_status()["routers"]}

    def connect_uplinks(self) -> None:
        """Moves BGP to a second network, with the files of deploy/examples and of the guide.

        The switch port of each router is the interface of BORDER that has the router's name.
        """
        self._run_ip_commands(BORDER, f"link add {_BRIDGE} address {_BRIDGE_MAC} up type bridge",
                              f"address add {_BORDER_ADDRESS}/24 dev {_BRIDGE}")
        guide = (REPOSITORY / "docs/deployment.md").read_text()
        self._configure_bird(BORDER, guide.split("bird.conf <<'END'\n")[1].split("\nEND\n")[0])
        for index, router in enumerate(self.addresses):
            self.addresses[router] = f"192.0.2.{30 + index}"
            self._connect_router(router)
        self.wait_for_next_hops(list(self.addresses))

    def run_birdc(self, node: str, *command: str) -> str:
        # An absolute path can exceed the 107 bytes of a socket address.
        return self._cluster.run_in(node, "birdc", "-s", "bird.ctl", *command,
                                    cwd=self._get_node_directory(node)).stdout

    def list_next_hops(self) -> dict[str, set[str]]:
        """Returns the gateways of each prefix in the border router's kernel."""
        output = self._cluster.run_in(BORDER, "ip", "-json", "route", "show", "proto", "bird")
        return {route["dst"]: {hop["gateway"] for hop in route.get("nexthops", [route])}
                for route in json.loads(output.stdout)}

    def wait_for_next_hops(self, routers: list[str], timeout_s: float = 30.0) -> None:
        """Waits until the border router's kernel routes every slice to exactly `routers`."""
        next_hops = {self.addresses[router] for router in routers}
        expected = {entry["prefix"]: next_hops for entry in self._cluster.get_status()["slices"]}
        wait_until(lambda: self.list_next_hops() == expected,
                   f"the border router routes every slice to {routers}", timeout_s)

    def _get_node_directory(self, node: str) -> Path:
        return self._cluster.state_directory / "nodes" / node

    def _run_ip_commands(self, namespace: str, *commands: str) -> None:
        self._cluster.run_in(namespace, "ip", "-batch", "-", input="\n".join(commands) + "\n")

    def _connect_router(self, router: str) -> None:
        address = self.addresses[router]
        self._cluster.run("cluster", "kill", router)
        self._run_ip_commands(
            BORDER, f"link add {router} up master {_BRIDGE} type veth peer name {UPLINK_INTERFACE} "
                    f"netns {self._cluster.description['namespace_prefix']}{router}")
        # As on a wire, every packet must have its checksum.
        self._cluster.run_in(BORDER, "ethtool", "-K", router, "tx", "off")
        self._run_ip_commands(router, f"address add {address}/24 dev {UPLINK_INTERFACE}",
                              f"link set {UPLINK_INTERFACE} up")
        self._cluster.run_in(router, "nft", "--file", _EXAMPLES / "uplink.nft")
        config = (_EXAMPLES / "bird.conf").read_text()
        self._configure_bird(router, re.sub("router id .*", f"router id {address};", config))
        path = self._get_node_directory(router) / "config.toml"
        path.write_text(path.read_text().replace(
            "[uplink]", f"[uplink]\ninterface = '{UPLINK_INTERFACE}'"))
        self._cluster.start_node(router)

    def _configure_bird(self, node: str, config: str) -> None:
        path = self._get_node_directory(node) / "bird.conf"
        path.write_text("log stderr all;\n" + config.replace("log syslog all;", ""))
        output = self.run_birdc(node, "configure")
        assert "Reconfigur" in output, output
