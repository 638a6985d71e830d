"""A cluster of `shardnat cluster up`, and Linux NAT in its place on the same network."""

import json
from collections.abc import Sequence
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path
from typing import Any

from . import addresses, linux_gateway
from .testbed import Namespace, Testbed, connect_namespaces, run_command
from .vm_traffic import Route

SERVER_PREFIX = IPv4Network("203.0.113.0/24")
VM_ADDRESS = addresses.VM_PREFIX[1]
VM_NEXT_HOP = IPv4Address("169.254.0.1")
TUNNEL_MTU = 1400


class LocalCluster:
    """All VMs of a benchmark are on host-0."""

    def __init__(self, testbed: Testbed, binary: Path, settings: Sequence[str]) -> None:
        self._testbed = testbed
        self._binary = binary
        self._flags = ["--json", "--state-dir", testbed.directory / "cluster"]
        cluster = json.loads(self.run_command("cluster", "up",
                                              *(f"--set={setting}" for setting in settings)))
        testbed.add_cleanup(self.run_command, "cluster", "down")
        self._prefix: str = cluster["namespace_prefix"]
        self.nodes: dict[str, Any] = {node["name"]: node for node in cluster["nodes"]}
        self.host = self.get_namespace("host-0")

    def run_command(self, *arguments: object) -> str:
        return run_command(self._binary, *arguments, *self._flags)

    def get_namespace(self, name: str) -> Namespace:
        return Namespace(self._prefix + name)

    def add_vm(self, tenant: int, uses_tun: bool = False) -> Route:
        """Attaches a VM by a veth device `vmTENANT`, or routes that device to a TUN device."""
        device = f"vm{tenant}"
        vm = self._testbed.add_namespace(device)
        connect_namespaces(self.host, str(VM_NEXT_HOP), vm, str(VM_ADDRESS), device)
        vm.run_ip_commands([f"link set {device} mtu {TUNNEL_MTU}",
                            f"route add default via {VM_NEXT_HOP}"])
        self.run_command("vm", "attach", tenant, "--host", "host-0", "--tenant", tenant,
                         "--address", VM_ADDRESS,
                         *(["--device", f"tun{tenant}"] if uses_tun else ["--tap", device]))
        if uses_tun:
            self.host.set_sysctls({"net.ipv4.ip_forward": 1})
            self.host.run_ip_commands([f"route add {SERVER_PREFIX} dev tun{tenant}"])
        return self._make_route(vm, device)

    def replace_with_linux_nat(self) -> Route:
        """Stops the nodes, makes shard-0's machine the peer's gateway, and adds a VM."""
        for name, node in self.nodes.items():
            if "config_file" in node:
                self.run_command("cluster", "kill", name)
        self.host.run(self._binary, "host", "unload", "--config",
                      self.nodes["host-0"]["config_file"])
        gateway = self.get_namespace("shard-0")
        gateway.run_ip_commands(["link set eth0 xdp off"])
        gateway.set_sysctls({"net.ipv4.ip_forward": 1})
        gateway_address = self.nodes["shard-0"]["address"]
        host_address = self.nodes["host-0"]["address"]
        linux_gateway.configure_nat(gateway, gateway_address, [host_address], ("eth0", "eth0"))
        border = self.get_namespace("border-0")
        border.run_ip_commands(f"route add {address} via {gateway_address}"
                               for address in linux_gateway.PUBLIC_ADDRESSES)
        vm = self._testbed.add_namespace("vm")
        linux_gateway.connect_vm(self.host, host_address, vm, gateway_address, SERVER_PREFIX)
        return self._make_route(vm, "eth1")

    def _make_route(self, vm: Namespace, device: str) -> Route:
        return Route(vm, VM_ADDRESS, self.get_namespace("internet"), SERVER_PREFIX,
                     ((self.host, device), (self.get_namespace("border-0"), "eth1")))
