"""One slice with a large table, and slow links between shards that prolong its snapshots."""

import re
import socket
import time

from harness.cluster import SERVER_ADDRESS, Cluster, Json
from harness.flow import Flow
from harness.traffic import Traffic, find_slice
from harness.waiting import wait_until

_CONTROL_PORT = 7401
_FIRST_FILLER_PORT = 10_000


class LargeSlice:
    """The home of the first VM's flows to SERVER_ADDRESS. A snapshot reaches `old_flows` last."""

    def __init__(self, cluster: Cluster, traffic: Traffic, session_count: int) -> None:
        self._cluster = cluster
        self._traffic = traffic
        self._vm = cluster.get_vm_names()[0]
        self.old_flows = self.open_flows(8)
        self._prefix = self.get_status()["prefix"]
        client = cluster.create_socket(self._vm, socket.SOCK_DGRAM)
        for index in range(session_count):
            client.sendto(b"x", (SERVER_ADDRESS, _FIRST_FILLER_PORT + index))
            if index % 50 == 0:
                time.sleep(0.002)

    def open_flows(self, count: int) -> list[Flow]:
        return self._traffic.open_flows(count, vms=[self._vm], server_address=SERVER_ADDRESS)

    def get_status(self) -> Json:
        return find_slice(self._cluster.get_status(), self.old_flows[0])

    def wait_for_partial_buddy(self, replaced_shard: str) -> Json:
        """Returns the status once a log shows that buddy, which may be whole by then."""
        prefix = re.escape(self._prefix)
        event = re.compile(rf"slice {prefix} .* \(partial\), .* it replaces {replaced_shard} ")
        logs = list(self._cluster.state_directory.glob("logs/shard-*.log"))
        wait_until(lambda: any(event.search(path.read_text()) for path in logs),
                   f"a partial buddy has replaced {replaced_shard}")
        return self.get_status()


def limit_control_rate(cluster: Cluster, shard: str, rate: str) -> None:
    """Limits all control datagrams that `shard` sends to shards."""
    commands = [
        "qdisc replace dev eth0 root handle 1: htb",
        f"class replace dev eth0 parent 1: classid 1:1 htb rate {rate}",
        "filter add dev eth0 parent 1: protocol ip u32 "
        f"match ip dport {_CONTROL_PORT} 0xffff flowid 1:1"]
    cluster.run_in(shard, "tc", "-batch", "-", input="\n".join(commands) + "\n")


def remove_control_limit(cluster: Cluster, shard: str) -> None:
    cluster.run_in(shard, "tc", "qdisc", "del", "dev", "eth0", "root")
