"""An episode in which a deposed owner must take its slices back at once."""

import contextlib
import os
import signal
import time

from audit.faults.injector import Injector
from audit.records import Effect

_BUDDY_REPLACEMENT_S = 0.3
_SNAPSHOT_RATES_KBIT_S = (200, 350, 500)


def crash_successor_after_brief_pause(injector: Injector) -> None:
    """The audit's small tables reach a new buddy within milliseconds.

    So usually the successor can reach no other buddy, and its snapshot to the owner is slow.
    """
    row = injector.random.choice(injector.cluster.get_status()["slices"])
    owner, successor = row["owner"], row["buddy"]
    others = [node for node in injector.list_running_nodes("shard")
              if node not in (owner, successor)]
    is_snapshot_slow = injector.random.random() < 0.7
    max_delay_s = 0.4 if is_snapshot_slow else 0.04
    with contextlib.ExitStack() as faults:
        if is_snapshot_slow:
            faults.enter_context(injector.cut_links([successor], others))
            time.sleep(_BUDDY_REPLACEMENT_S)
            faults.enter_context(injector.limit_rate(
                successor, [owner], injector.random.choice(_SNAPSHOT_RATES_KBIT_S), Effect.REFUSAL,
                spares_small_packets=True))
        before = injector.cluster.get_node_status(owner)["counters"]
        _pause_shard(injector, owner, 0.04 + injector.random.uniform(0, max_delay_s))
        time.sleep(injector.random.uniform(0.15 if is_snapshot_slow else 0, max_delay_s))
        injector.control_node("crash", successor, Effect.LOSS)
    after = injector.cluster.get_node_status(owner)["counters"]
    deposition_count, snapshot_count = (after[name] - before[name]
                                        for name in ("deposition", "snapshot_installed"))
    injector.record_coverage("depositions before the successor's crash", deposition_count)
    injector.record_coverage("depositions with an unfinished snapshot, at least",
                             max(0, deposition_count - snapshot_count))
    injector.sleep_randomly(2)
    injector.control_node("start", successor, Effect.NONE)


def _pause_shard(injector: Injector, shard: str, duration_s: float) -> None:
    """Sends the signals itself, because a command can take as long as the failure detection."""
    pid = injector.cluster.describe_node(shard)["pid"]
    with injector.record_action("brief_pause", shard, Effect.REFUSAL):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(duration_s)
        os.kill(pid, signal.SIGCONT)
