"""Waiting for wall-clock times, and measuring the process's own stalls."""

import asyncio
import time

from audit.plan import Plan
from audit.records import Exit, Recorder
from audit.traffic.sockets import count_checksum_errors

_LAG_SAMPLE_INTERVAL_S = 0.02


async def sleep_until(wake_time: float) -> None:
    await asyncio.sleep(wake_time - time.time())


async def monitor_lag(plan: Plan, recorder: Recorder) -> None:
    """Returns at the plan's stop time. A start after the plan's start time counts as lag."""
    max_lag_s = 0.0
    wake_time = plan.start_time
    while wake_time < plan.stop_time:
        await sleep_until(wake_time)
        now = time.time()
        max_lag_s = max(max_lag_s, now - wake_time)
        wake_time = now + _LAG_SAMPLE_INTERVAL_S
    recorder.write(Exit(time.time(), recorder.process, max_lag_s, count_checksum_errors()))
