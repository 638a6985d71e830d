"""Runs commands on a local cluster and records each with its permitted effect."""

import contextlib
import random
import time
from typing import Iterator, Optional, Sequence

from audit.plan import Plan
from audit.records import Action, Coverage, Effect, Recorder
from harness.cluster import Cluster

_HEALTH_TIMEOUT_S = 20.0
_LARGE_PACKET_MATCH = "match u16 0x400 0x400 at 2"  # IPv4's total length is 1,024 or more.
_QUEUE_DELAY_MS = 1200  # Of a full queue. The gateway discards packets that are older than 1 s.


class Injector:
    def __init__(self, cluster: Cluster, plan: Plan, recorder: Recorder) -> None:
        self.cluster = cluster
        self.random = random.Random(f"faults {plan.seed}")
        self._plan = plan
        self._recorder = recorder

    @contextlib.contextmanager
    def record_action(self, name: str, target: str, effect: Effect,
                      host: Optional[int] = None) -> Iterator[None]:
        """Records an action that lasts as long as the `with` block."""
        start_time = time.time()
        print(f"{start_time - self._plan.start_time:7.2f} s  {name} {target}")
        try:
            yield
        finally:
            self._recorder.write(Action(start_time, time.time(), name, target, effect, host))

    def control_node(self, verb: str, node: str, effect: Effect) -> None:
        with self.record_action(verb, node, effect):
            self.cluster.run("cluster", verb, node)

    def start_spare_shard(self) -> str:
        return self.cluster.run("cluster", "add-shard", "--spare").stdout.strip()

    def change_shard(self, verb: str, shard: str, *options: str) -> None:
        with self.record_action(verb, shard, Effect.NONE):
            self.cluster.run("shard", verb, shard, *options)

    @contextlib.contextmanager
    def fail_node(self, node: str, effect: Effect,
                  verbs: Sequence[str] = ("crash", "kill", "pause")) -> Iterator[None]:
        """Keeps `node` down for the `with` block, by one of `verbs`."""
        verb = self.random.choice(verbs)
        self.control_node(verb, node, effect)
        yield
        if verb == "pause":
            self.control_node("resume", node, effect)
        else:
            self.control_node("start", node, Effect.NONE)

    @contextlib.contextmanager
    def cut_links(self, first: Sequence[str], second: Sequence[str],
                  effect: Effect = Effect.LOSS) -> Iterator[None]:
        """Cuts both directions or a random one. The end of the `with` block heals every cut."""
        sources, destinations = self.random.sample([first, second], 2)
        is_one_way = self.random.random() < 0.5
        with self.record_action("cut_one_way" if is_one_way else "cut",
                                f"{','.join(sources)} {','.join(destinations)}", effect):
            self.cluster.partition_nodes(sources, destinations, is_one_way)
        yield
        with self.record_action("heal", "", effect):
            self.cluster.heal_partitions()

    @contextlib.contextmanager
    def limit_rate(self, source: str, destinations: Sequence[str], rate_kbit_s: int,
                   effect: Effect, spares_small_packets: bool = False) -> Iterator[None]:
        """What `source` sends to `destinations` shares one queue, for the `with` block."""
        size_match = _LARGE_PACKET_MATCH if spares_small_packets else ""
        commands = [
            "qdisc add dev eth0 root handle 1: htb",
            f"class add dev eth0 parent 1: classid 1:1 htb rate {rate_kbit_s}kbit quantum 1500",
            f"qdisc add dev eth0 parent 1:1 bfifo limit {rate_kbit_s * _QUEUE_DELAY_MS // 8}",
            *(f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {node['address']} "
              f"{size_match} flowid 1:1" for node in map(self.cluster.describe_node, destinations))]
        with self.record_action("limit_rate", f"{source} {','.join(destinations)} {rate_kbit_s}",
                                effect):
            self.cluster.run_in(source, "tc", "-batch", "-", input="\n".join(commands))
            yield
            self.cluster.run_in(source, "tc", "qdisc", "delete", "dev", "eth0", "root")

    def record_coverage(self, name: str, count: int) -> None:
        self._recorder.write(Coverage(time.time(), name, count))

    def list_running_nodes(self, *kinds: str) -> list[str]:
        return [node["name"] for node in self.cluster.run_json("cluster", "list")["nodes"]
                if node["state"] == "running" and node["name"].startswith(kinds)]

    def choose_node(self, *kinds: str) -> str:
        return self.random.choice(self.list_running_nodes(*kinds))

    def list_shards(self, *states: str) -> list[str]:
        return [shard["id"] for shard in self.cluster.get_status()["shards"]
                if shard["state"] in states]

    def sleep_randomly(self, max_duration_s: float) -> None:
        """Often returns after about one failure detection time, where races are likeliest."""
        time.sleep(self.random.uniform(0, self.random.choice([0.15, 1, *2 * [max_duration_s]])))

    def wait_until_healthy(self) -> None:
        self.cluster.wait_until_healthy(timeout_s=_HEALTH_TIMEOUT_S)
