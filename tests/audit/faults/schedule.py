"""Draws episodes until the plan's fault phase ends."""

import subprocess
import time
from typing import Callable

from audit.faults import changes, deposition, etcd, failures, interruptions, losses
from audit.faults.injector import Injector
from audit.plan import Plan
from audit.records import OperatorFailure, Recorder
from harness.cluster import Cluster

_WARM_UP_S = 3.0
_MAX_EPISODE_S = 12.0
_MAX_INTERVAL_S = 6.0
_EPISODE_WEIGHTS: dict[Callable[[Injector], None], int] = {
    failures.fail_shard: 5,
    failures.crash_both_replicas_in_turn: 3,
    failures.fail_both_replicas: 1,
    failures.isolate_shard_from_shards: 2,
    failures.cut_shard_links: 3,
    failures.cut_one_link: 4,
    failures.fail_router: 3,
    failures.throttle_router: 3,
    failures.fail_host: 2,
    failures.cut_internet: 1,
    failures.split_cluster: 1,
    failures.combine_failures: 2,
    deposition.crash_successor_after_brief_pause: 7,
    etcd.fail_etcd_member: 2,
    etcd.fail_partner_of_shard_without_etcd: 4,
    etcd.lose_etcd_data: 4,
    etcd.replace_etcd: 2,
    losses.lose_both_replicas: 3,
    losses.detach_vm: 3,
    changes.add_shard: 3,
    changes.drain_shard: 3,
    changes.undrain_shard: 2,
    changes.retire_drained_shards: 4,
    changes.restart_shard: 4,
    changes.revert_evacuation: 2,
    changes.rotate_key: 1,
    interruptions.interrupt_evacuation: 3,
    interruptions.interrupt_addition: 2,
}
_ROUTER_EPISODES = (failures.fail_router, failures.throttle_router)


def inject_faults(cluster: Cluster, plan: Plan, recorder: Recorder) -> None:
    """Stops at the first command that fails, and records the failure."""
    injector = Injector(cluster, plan, recorder)
    weights = {episode: weight for episode, weight in _EPISODE_WEIGHTS.items()
               if injector.has_routers or episode not in _ROUTER_EPISODES}
    time.sleep(max(0, plan.start_time + _WARM_UP_S - time.time()))
    try:
        while time.time() + _MAX_EPISODE_S < plan.fault_end_time:
            run_episode, = injector.random.choices(list(weights), list(weights.values()))
            run_episode(injector)
            injector.sleep_randomly(_MAX_INTERVAL_S)
            injector.wait_until_healthy()
    except (RuntimeError, TimeoutError, subprocess.TimeoutExpired) as error:
        recorder.write(OperatorFailure(time.time(), str(error)))
