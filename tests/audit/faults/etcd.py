"""Episodes in which etcd fails or loses its data."""

import contextlib
import shutil
import tempfile
import time

from audit.faults.failures import MAX_FAILURE_S, choose_replicas, fail_shard
from audit.faults.injector import Injector
from audit.plan import LEASE_S
from audit.records import Effect
from harness.waiting import wait_until


def fail_etcd_member(injector: Injector) -> None:
    """If a quorum remains, a shard fails too."""
    members = injector.list_running_nodes("etcd")
    with injector.fail_node(injector.random.choice(members), Effect.NONE):
        if len(members) > 1:
            fail_shard(injector, Effect.LOSS)
        else:
            injector.sleep_randomly(MAX_FAILURE_S)


def fail_partner_of_shard_without_etcd(injector: Injector) -> None:
    """The cut outlasts the lease and must have no effect, so the failure is a single one."""
    shard, partner = choose_replicas(injector)
    with injector.cut_links([shard], injector.list_running_nodes("etcd"), Effect.NONE):
        time.sleep(injector.random.uniform(LEASE_S, 3 * LEASE_S))
        injector.wait_until_healthy()
        with injector.fail_node(partner, Effect.REFUSAL):
            time.sleep(injector.random.uniform(LEASE_S, 3 * LEASE_S))


def lose_etcd_data(injector: Injector) -> None:
    """A lone member returns empty or with the records from before a takeover, as a shard fails."""
    if injector.list_running_nodes("etcd") != ["etcd-0"]:
        return
    data_directory = injector.cluster.state_directory / "nodes/etcd-0/data"
    with tempfile.TemporaryDirectory(dir=data_directory.parent) as backup_directory:
        if injector.random.random() < 0.7:
            with injector.fail_node("etcd-0", Effect.NONE, ["pause"]):
                shutil.copytree(data_directory, backup_directory, dirs_exist_ok=True)
        with injector.fail_node(injector.choose_node("shard"), Effect.REFUSAL):
            injector.sleep_randomly(1)
        injector.wait_until_healthy()
        with (injector.record_action("etcd_data_loss", "etcd-0", Effect.OUTAGE),
              contextlib.ExitStack() as shard_failure):
            with injector.fail_node("etcd-0", Effect.NONE, ["crash"]):
                shutil.rmtree(data_directory)
                shutil.copytree(backup_directory, data_directory)
                shard_failure.enter_context(
                    injector.fail_node(injector.choose_node("shard"), Effect.LOSS))
            injector.sleep_randomly(3)


def replace_etcd(injector: Injector) -> None:
    """Follows docs/operations.md after one replica has crashed and its former partner is outdated.

    Routers may restart meanwhile, and so forget every record's version.
    """
    outdated, crashed = choose_replicas(injector)
    members = injector.list_running_nodes("etcd")
    injector.control_node("pause", outdated, Effect.REFUSAL)
    injector.cluster.wait_until_healthy(without=[outdated])
    injector.sleep_randomly(2)
    with injector.record_action("etcd_replacement", ",".join(members), Effect.OUTAGE):
        for member in members:
            injector.control_node("crash", member, Effect.NONE)
            shutil.rmtree(injector.cluster.state_directory / "nodes" / member / "data")
        injector.control_node("crash", crashed, Effect.LOSS)
        injector.sleep_randomly(3)
        if injector.random.random() < 0.5:
            for router in injector.list_running_nodes("router"):
                injector.control_node("crash", router, Effect.LOSS)
                injector.control_node("start", router, Effect.NONE)
        injector.control_node("resume", outdated, Effect.LOSS)
        wait_until(lambda: _are_shards_linked_to_routers(injector),
                   "every running shard is linked to all routers")
        for member in members:
            injector.control_node("start", member, Effect.NONE)
        wait_until(lambda: not injector.cluster.get_status()["etcd_error"], "etcd answers")
    injector.wait_until_healthy()
    injector.control_node("start", crashed, Effect.NONE)


def _are_shards_linked_to_routers(injector: Injector) -> bool:
    running_shards = injector.list_running_nodes("shard")
    return all(row["state"] != "down"
               and not any(link["peer"].startswith("router") for link in row["link_problems"])
               for row in injector.cluster.get_status()["shards"] if row["id"] in running_shards)
