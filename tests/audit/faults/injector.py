"""Runs commands on a local cluster and records each with its permitted effect."""

import contextlib
import random
import time
from typing import Iterator, Optional, Sequence

from audit.faults import underlay
from audit.plan import Plan
from audit.records import Action, Coverage, Effect, Recorder
from harness.cluster import Cluster

_HEALTH_TIMEOUT_S = 20.0


class Injector:
    def __init__(self, cluster: Cluster, plan: Plan, recorder: Recorder) -> None:
        self.cluster = cluster
        self.random = random.Random(f"faults {plan.seed}")
        self.has_routers = bool(self.list_running_nodes("router"))
        self._plan = plan
        self._recorder = recorder
        for node in self.list_running_nodes("shard", "router"):
            underlay.disable_switch_xdp(cluster, node)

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
        if verb == "crash" and effect == Effect.REFUSAL and not self.has_routers:
            effect = Effect.LOSS  # A BGP fabric sends to a lost machine until BFD expires.
        with self.record_action(verb, node, effect):
            self.cluster.run("cluster", verb, node)

    def start_spare_shard(self) -> str:
        shard = self.cluster.run("cluster", "add-shard", "--spare").stdout.strip()
        underlay.disable_switch_xdp(self.cluster, shard)
        return shard

    def change_shard(self, verb: str, shard: str, *options: str) -> None:
        with self.record_action(verb, shard, Effect.NONE):
            self.cluster.run("shard", verb, shard, *options)

    @contextlib.contextmanager
    def fail_node(self, node: str, effect: Effect,
                  verbs: Sequence[str] = ("crash", "kill", "pause")) -> Iterator[None]:
        """Keeps `node` down for the `with` block, by one of `verbs`."""
        verb = self.random.choice(verbs)
        if verb == "crash" and node.startswith("host-"):
            # The loss of the machine would end its VMs too. The audit's VMs go on, so their host
            # keeps its tables, and loses only its agent and its links.
            peers = [peer["name"] for peer in self.cluster.run_json("cluster", "list")["nodes"]
                     if peer["name"] != node]
            with self.record_action(verb, node, effect):
                self.cluster.partition_nodes([node], peers)
                self.cluster.run("cluster", "kill", node)
            yield
            self.cluster.heal_partitions()
        else:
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
        target = f"{source} {','.join(destinations)} {rate_kbit_s}"
        with (self.record_action("limit_rate", target, effect),
              underlay.limit_rate(self.cluster, source, destinations, rate_kbit_s,
                                  spares_small_packets)):
            yield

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
