"""Episodes in which a shard fails while a planned change is in progress."""

import concurrent.futures
import time

from audit.faults.changes import MAX_SHARD_COUNT
from audit.faults.failures import fail_shard
from audit.faults.injector import Injector
from audit.records import Effect

_MAX_HEAD_START_S = 0.1


def interrupt_evacuation(injector: Injector) -> None:
    shard = injector.random.choice(injector.list_shards("active"))
    _fail_shard_during(injector, "evacuate", shard)
    injector.change_shard("undrain", shard)


def interrupt_addition(injector: Injector) -> None:
    if len(injector.list_running_nodes("shard")) < MAX_SHARD_COUNT:
        shard = injector.start_spare_shard()
        _fail_shard_during(injector, "add", shard)
        injector.change_shard("add", shard, "--wait", "--timeout=20s")


def _fail_shard_during(injector: Injector, verb: str, shard: str) -> None:
    """The interrupted command may fail, but must leave a state that the next command accepts."""
    with (injector.record_action(f"interrupted_{verb}", shard, Effect.NONE),
          concurrent.futures.ThreadPoolExecutor() as executor):
        command = executor.submit(injector.cluster.run, "shard", verb, shard, check=False)
        time.sleep(injector.random.uniform(0, _MAX_HEAD_START_S))
        fail_shard(injector)
        command.result()
