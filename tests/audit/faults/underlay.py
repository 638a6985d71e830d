"""Rate limits on the local cluster's switch, which also apply to the output of XDP programs."""

import contextlib
import ipaddress
from typing import Iterator, Sequence

from harness.cluster import Cluster

_LARGE_PACKET_MATCH = "match u16 0x400 0x400 at 2"  # IPv4's total length is 1,024 or more.
_QUEUE_DELAY_MS = 1200  # Of a full queue. The gateway discards packets that are older than 1 s.


def disable_switch_xdp(cluster: Cluster, node: str) -> None:
    """Lets queueing disciplines see what `node` sends. Packets in transit may be lost."""
    cluster.run_in("operator", "ip", "link", "set", f"port-{_get_port_number(cluster, node)}",
                   "xdp", "off")


@contextlib.contextmanager
def limit_rate(cluster: Cluster, source: str, destinations: Sequence[str], rate_kbit_s: int,
               spares_small_packets: bool) -> Iterator[None]:
    """What `source` sends to `destinations` shares one queue. Needs disable_switch_xdp()."""
    size_match = _LARGE_PACKET_MATCH if spares_small_packets else ""
    source_mac = "02:00:00:00:" + _get_port_number(cluster, source).to_bytes(2, "big").hex(":")
    hooks = [f"dev port-{_get_port_number(cluster, node)} egress" for node in destinations]
    cluster.run_in("operator", "ip", "link", "add", "limiter", "up", "type", "ifb")
    _run_tc(cluster, [
        f"qdisc add dev limiter root tbf rate {rate_kbit_s}kbit burst 3000 "
        f"limit {rate_kbit_s * _QUEUE_DELAY_MS // 8}",
        *(f"filter add {hook} protocol ip u32 match ether src {source_mac} {size_match} "
          "action mirred egress redirect dev limiter" for hook in hooks)])
    yield
    _run_tc(cluster, [f"filter delete {hook}" for hook in hooks])
    cluster.run_in("operator", "ip", "link", "delete", "limiter")


def _run_tc(cluster: Cluster, commands: Sequence[str]) -> None:
    cluster.run_in("operator", "tc", "-batch", "-", input="\n".join(commands))


def _get_port_number(cluster: Cluster, node: str) -> int:
    return int(ipaddress.IPv4Address(cluster.describe_node(node)["address"])) & 0xffff
