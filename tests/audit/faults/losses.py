"""Episodes that end sessions. Other flows must survive, and no port may be reused too early."""

from audit.faults.changes import MIN_ACTIVE_SHARD_COUNT
from audit.faults.failures import choose_replicas
from audit.faults.injector import Injector
from audit.plan import HOST_COUNT, TENANTS
from audit.records import Effect
from harness.waiting import wait_until

_DETACH_TIMEOUT_S = 3.0


def lose_both_replicas(injector: Injector) -> None:
    """Happens at most once and spares a shard, because new flows need an open slice."""
    cluster = injector.cluster
    if any(row["reset_count"] for row in cluster.get_status()["slices"]):
        return
    replicas = choose_replicas(injector)
    others = [node for node in injector.list_running_nodes("shard", "etcd") if node not in replicas]
    with injector.record_action("double_failure", ",".join(replicas), Effect.OUTAGE):
        cluster.partition_nodes(replicas, others)  # Neither can replace the other in between.
        rows = [row for row in cluster.get_status()["slices"]
                if {row["owner"], row["buddy"]} == set(replicas)]
        if len({row["native_shard"] for row in rows}) >= MIN_ACTIVE_SHARD_COUNT:
            cluster.heal_partitions()
            return
        prefixes = ",".join(row["prefix"] for row in rows)
        with injector.record_action("replica_loss", prefixes, Effect.NONE):
            for shard in replicas:
                injector.control_node("crash", shard, Effect.LOSS)
        cluster.heal_partitions()
        injector.sleep_randomly(3)
        for shard in replicas:
            injector.control_node("start", shard, Effect.NONE)
        injector.wait_until_healthy()


def detach_vm(injector: Injector) -> None:
    """Its sessions must end although its servers keep sending. It is then attached again."""
    cluster = injector.cluster
    host = injector.random.randrange(HOST_COUNT)
    name = f"vm-{injector.random.choice(TENANTS)}-{host}"
    vm = next(row for row in cluster.description["vms"] if row["name"] == name)
    device = next(row for row in cluster.run_json("vm", "list")["vms"] if row["id"] == vm["id"])

    def have_sessions_ended() -> bool:
        # The list is incomplete while a slice changes its owner.
        listing = cluster.run_json("session", "list", "--tenant", vm["tenant"],
                                   "--vm", vm["address"], check=False)
        return not listing["sessions"] and not listing["errors"]

    with injector.record_action("detach", name, Effect.OUTAGE, host):
        cluster.run("vm", "detach", vm["id"])
        wait_until(have_sessions_ended, f"the sessions of {name} end", _DETACH_TIMEOUT_S)
        injector.sleep_randomly(2)
        cluster.run("vm", "attach", vm["id"], f"--host=host-{host}", "--tenant", vm["tenant"],
                    "--address", vm["address"], "--device", device["device"],
                    "--network-namespace", device["network_namespace"])
