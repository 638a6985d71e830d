"""Episodes of failures. Each starts on a healthy cluster and restores every node and link."""

import contextlib
import time

from audit.faults.injector import Injector
from audit.plan import HOST_COUNT
from audit.records import Effect

_NODE_KINDS = ("shard", "router", "host", "etcd", "border")
MAX_FAILURE_S = 9.0  # Longer than the lease and the port quarantine together.


def fail_shard(injector: Injector, effect: Effect = Effect.REFUSAL) -> None:
    """The routers' replay must deliver every packet, unless `effect` permits more."""
    with injector.fail_node(injector.choose_node("shard"), effect):
        injector.sleep_randomly(MAX_FAILURE_S)


def crash_both_replicas_in_turn(injector: Injector) -> None:
    """The second replica crashes as soon as the status is healthy without the first."""
    first, second = choose_replicas(injector)
    has_spare_shards = len(injector.list_shards("active")) >= 4
    with injector.fail_node(first, Effect.REFUSAL, ["crash"]):
        injector.wait_until_healthy()
        with injector.fail_node(second, Effect.REFUSAL, ["crash"]):
            injector.sleep_randomly(MAX_FAILURE_S if has_spare_shards else 1)


def fail_both_replicas(injector: Injector) -> None:
    """One replica is only paused, so no session may be lost."""
    first, second = choose_replicas(injector)
    verbs = injector.random.sample([["pause"], ["pause", "crash"]], 2)
    with (injector.record_action("double_failure", f"{first},{second}", Effect.OUTAGE),
          injector.fail_node(first, Effect.LOSS, verbs[0])):
        injector.sleep_randomly(0)
        with injector.fail_node(second, Effect.LOSS, verbs[1]):
            injector.sleep_randomly(MAX_FAILURE_S)


def isolate_shard_from_shards(injector: Injector) -> None:
    """May end with a crash, which loses any session that the shard admitted on its own."""
    shard = injector.choose_node("shard")
    others = [node for node in injector.list_running_nodes("shard") if node != shard]
    with injector.cut_links([shard], others):
        with injector.record_action("isolate", shard, Effect.REFUSAL):
            time.sleep(injector.random.uniform(3, MAX_FAILURE_S))
        if injector.random.random() < 0.5:
            with injector.fail_node(shard, Effect.LOSS, ["crash"]):
                injector.sleep_randomly(2)


def cut_shard_links(injector: Injector) -> None:
    """Cuts a shard from all nodes of one kind, or from every node."""
    shard = injector.choose_node("shard")
    kinds = injector.random.choice(
        [[_get_fabric_kind(injector)], ["etcd"], ["host"], ["border"], list(_NODE_KINDS)])
    with injector.cut_links([shard], [node for node in injector.list_running_nodes(*kinds)
                                      if node != shard]):
        injector.sleep_randomly(MAX_FAILURE_S)


def cut_one_link(injector: Injector) -> None:
    if injector.random.random() < 0.3:
        first, second = choose_replicas(injector)
    else:
        first = injector.choose_node(injector.random.choice([_get_fabric_kind(injector), "shard"]))
        peers = injector.list_running_nodes("shard", "router", "host", "border")
        second = injector.random.choice([peer for peer in peers if peer != first])
    with injector.cut_links([first], [second]):
        injector.sleep_randomly(MAX_FAILURE_S)


def fail_router(injector: Injector) -> None:
    """A shard may fail meanwhile."""
    with injector.fail_node(injector.choose_node("router"), Effect.LOSS,
                            ["crash", "kill", "pause", "stop"]):
        injector.sleep_randomly(5)
        if injector.random.random() < 0.4:
            fail_shard(injector, Effect.LOSS)


def throttle_router(injector: Injector) -> None:
    """Its links to one kind of node, or to all, queue and lose packets until it is avoided."""
    router = injector.choose_node("router")
    kinds = injector.random.choice([["shard"], ["host"], list(_NODE_KINDS)])
    peers = [node for node in injector.list_running_nodes(*kinds) if node != router]
    rate_kbit_s = injector.random.choice([300, 1000, 3000, 10_000])
    with injector.limit_rate(router, peers, rate_kbit_s, Effect.LOSS):
        with injector.record_action("tcp_backoff", router, Effect.OUTAGE):
            pass  # An outage of length 0 permits only the backoff.
        time.sleep(injector.random.uniform(3, MAX_FAILURE_S))


def fail_host(injector: Injector) -> None:
    host = injector.random.randrange(HOST_COUNT)
    verb = injector.random.choice(["crash", "kill", "pause", "stop"])
    # Only a crash cuts the host's links. Otherwise its data path works without the agent.
    effect = Effect.OUTAGE if verb == "crash" else Effect.NONE
    with (injector.record_action("host_outage", f"host-{host}", effect, host),
          injector.fail_node(f"host-{host}", Effect.NONE, [verb])):
        injector.sleep_randomly(MAX_FAILURE_S)


def cut_internet(injector: Injector) -> None:
    with (injector.record_action("internet_outage", "border-0", Effect.OUTAGE),
          injector.cut_links(["border-0"], injector.list_running_nodes("router", "shard"))):
        injector.sleep_randomly(MAX_FAILURE_S)


def split_cluster(injector: Injector) -> None:
    """A shard and a router keep only the hosts and the uplink, so only the lease stops them."""
    minority = [injector.choose_node("shard")]
    if injector.has_routers:
        minority.append(injector.choose_node("router"))
    majority = [node for node in injector.list_running_nodes("shard", "router", "etcd")
                if node not in minority]
    with (injector.record_action("split", ",".join(minority), Effect.OUTAGE),
          injector.cut_links(minority, majority)):
        time.sleep(injector.random.uniform(1, MAX_FAILURE_S))


def combine_failures(injector: Injector) -> None:
    """Overlapping cuts and pauses of any nodes, and at most one crash: only safety is promised."""
    nodes = injector.list_running_nodes(*_NODE_KINDS)
    victims = injector.random.sample([node for node in nodes if node != "border-0"], 3)
    verbs = ["crash", "pause", "pause"]
    with (injector.record_action("combined_failures", "", Effect.OUTAGE),
          contextlib.ExitStack() as failures):
        injector.random.shuffle(verbs)
        for victim, verb in zip(victims, verbs):
            members = injector.random.sample(nodes, injector.random.randint(3, len(nodes)))
            split_index = injector.random.randrange(1, len(members))
            failures.enter_context(injector.cut_links(members[:split_index], members[split_index:]))
            injector.sleep_randomly(1)
            if injector.random.random() < 0.6:
                failures.enter_context(injector.fail_node(victim, Effect.LOSS, [verb]))
        injector.sleep_randomly(MAX_FAILURE_S)
        injector.cluster.heal_partitions()  # `cluster start` waits for the node to be ready.


def choose_replicas(injector: Injector) -> list[str]:
    """Returns the owner and buddy of a random slice, in random order."""
    row = injector.random.choice(injector.cluster.get_status()["slices"])
    return injector.random.sample([row["owner"], row["buddy"]], 2)


def _get_fabric_kind(injector: Injector) -> str:
    return "router" if injector.has_routers else "border"
