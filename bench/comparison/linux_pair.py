"""The peer as a redundant pair: nftables SNAT, conntrackd, and keepalived at its fastest."""

import contextlib
import socket
from ipaddress import IPv4Address

from harness import namespaces

from . import addresses
from .linux_gateway import start_conntrackd_pair
from .testbed import Namespace, Testbed, wait_until

SERVER_PREFIX = "203.0.113.0/24"  # As in the local cluster.
PUBLIC_ADDRESS = addresses.GATEWAY_ADDRESSES["outside"]

NAT_RULES = f"""
table ip gateway {{
  chain translation {{
    type nat hook postrouting priority srcnat; iif inside oif outside snat to {PUBLIC_ADDRESS}
  }}
}}
"""

DROP_ALL_RULES = """
table ip failure {
  chain input { type filter hook prerouting priority raw; policy drop; }
  chain output { type filter hook output priority raw; policy drop; }
}
"""

# 10 ms is the shortest advertisement interval that VRRP can express.
KEEPALIVED_CONFIG = """
global_defs {{
  vrrp_version 3
}}
vrrp_instance gateway {{
  interface inside
  virtual_router_id 1
  priority {priority}
  advert_int 0.01
  virtual_ipaddress {{
    {inside}/32 dev inside
    {outside}/32 dev outside
  }}
}}
"""
# The higher a backup's priority, the sooner it takes over.
PRIMARY_PRIORITY = 254


class LinuxPair:
    """Two gateways between a bridge in `vm` and one in `internet`. The first is the primary."""

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._sockets = contextlib.ExitStack()
        self._edges = {name: testbed.add_namespace(name) for name in ("vm", "internet")}
        self._gateways = [testbed.add_namespace(f"gateway-{index}") for index in range(2)]
        for side, edge in zip(addresses.SIDES, self._edges.values()):
            self._connect_edge(side, edge)
        self._edges["internet"].run_ip_commands([f"route add local {SERVER_PREFIX} dev lo"])
        for index in range(len(self._gateways)):
            self._start_gateway(index)
        start_conntrackd_pair(testbed, self._gateways[0], self._gateways[1], writes_to_kernel=True)
        wait_until(lambda: self._list_active_gateways() == self._gateways[:1], "a VRRP master")

    def close(self) -> None:
        self._sockets.close()

    def get_vm_names(self) -> list[str]:
        return ["vm"]

    def create_socket(self, namespace: str, socket_type: int) -> socket.socket:
        return self._sockets.enter_context(
            namespaces.create_socket(self._edges[namespace].path, socket_type))

    def crash_primary(self) -> None:
        """Silences the primary's IP traffic atomically, and then its ARP."""
        primary = self._gateways[0]
        primary.run("nft", "-f", "-", standard_input=DROP_ALL_RULES)
        primary.run_ip_commands(f"link set {side} down" for side in addresses.SIDES)

    def _connect_edge(self, side: str, edge: Namespace) -> None:
        edge_address = IPv4Address(addresses.NEIGHBOR_ADDRESSES[side])
        edge.run_ip_commands(["link add lan up type bridge",
                              f"address add {edge_address}/24 dev lan",
                              f"route add default via {addresses.GATEWAY_ADDRESSES[side]}"])
        for index, gateway in enumerate(self._gateways):
            edge.run_ip_commands([f"link add port-{index} up master lan type veth "
                                  f"peer name {side} netns {gateway.name}"])
            gateway.run_ip_commands([f"address add {edge_address + 1 + index}/24 dev {side}",
                                     f"link set {side} up"])

    def _start_gateway(self, index: int) -> None:
        gateway = self._gateways[index]
        gateway.run("ip", "route", "add", SERVER_PREFIX,
                    "via", addresses.NEIGHBOR_ADDRESSES["outside"])
        gateway.run("nft", "-f", "-", standard_input=NAT_RULES)
        gateway.set_sysctls({"net.ipv4.ip_forward": 1,
                             "net.netfilter.nf_conntrack_tcp_be_liberal": 1})
        stem = self._testbed.directory / f"keepalived-{index}"
        config = stem.with_suffix(".conf")
        config.write_text(KEEPALIVED_CONFIG.format(priority=PRIMARY_PRIORITY - index,
                                                   **addresses.GATEWAY_ADDRESSES))
        self._testbed.start_process(stem.name, gateway, [
            "keepalived", "--dont-fork", "--vrrp", "--log-console", "--no-syslog",
            f"--use-file={config}", f"--pid={stem}.pid", f"--vrrp_pid={stem}-vrrp.pid"])

    def _list_active_gateways(self) -> list[Namespace]:
        return [gateway for gateway in self._gateways
                if gateway.run("ip", "address", "show", "to", PUBLIC_ADDRESS)]
