"""Episodes of planned changes, which may lose no packet. A drain overlaps the later episodes."""

from audit.faults.injector import Injector
from audit.records import Effect

MIN_ACTIVE_SHARD_COUNT = 3
MAX_SHARD_COUNT = 7


def add_shard(injector: Injector) -> None:
    """May drain the new shard again. It has no permanent flow, so that drain can finish."""
    if len(injector.list_running_nodes("shard")) >= MAX_SHARD_COUNT:
        return
    shard = injector.start_spare_shard()
    injector.change_shard("add", shard, "--wait", "--timeout=20s")
    if injector.random.random() < 0.5:
        injector.sleep_randomly(4)
        injector.change_shard("drain", shard)


def drain_shard(injector: Injector) -> None:
    shards = injector.list_shards("active")
    if len(shards) > MIN_ACTIVE_SHARD_COUNT:
        injector.change_shard("drain", injector.random.choice(shards))


def undrain_shard(injector: Injector) -> None:
    if shards := injector.list_shards("draining", "drained"):
        injector.change_shard("undrain", injector.random.choice(shards))


def retire_drained_shards(injector: Injector) -> None:
    """Even the crash of a drained shard must have no effect."""
    for shard in injector.list_shards("drained"):
        with injector.fail_node(shard, Effect.NONE, ["crash"]):
            injector.sleep_randomly(2)
        injector.change_shard("drain", shard, "--wait", "--timeout=20s")
        injector.change_shard("remove", shard)
        injector.control_node("stop", shard, Effect.NONE)


def restart_shard(injector: Injector) -> None:
    """SIGTERM, or an evacuation and then SIGKILL."""
    shard = injector.choose_node("shard")
    verb = injector.random.choice(["stop", "crash"])
    if verb == "crash":
        injector.change_shard("evacuate", shard, "--wait", "--timeout=20s")
    with injector.fail_node(shard, Effect.NONE, [verb]):
        injector.sleep_randomly(3)


def revert_evacuation(injector: Injector) -> None:
    shard = injector.random.choice(injector.list_shards("active"))
    injector.change_shard("evacuate", shard)
    injector.sleep_randomly(3)
    injector.change_shard("undrain", shard)


def rotate_key(injector: Injector) -> None:
    """The command requires every node to be running, including a removed shard."""
    nodes = injector.cluster.run_json("cluster", "list")["nodes"]
    if any(node["state"] != "running" for node in nodes):
        return
    with injector.record_action("rotate_key", "", Effect.NONE):
        injector.cluster.run("cluster", "rotate-key")
