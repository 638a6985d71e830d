"""Polling with a timeout."""

import time
from typing import Callable, Optional, TypeVar

Value = TypeVar("Value")


def wait_until(condition: Callable[[], Optional[Value]], description: str,
               timeout_s: float = 30.0, interval_s: float = 0.05) -> Value:
    """Returns the first true result of `condition`. `description` states what is expected."""
    deadline = time.monotonic() + timeout_s
    while True:
        is_last_attempt = time.monotonic() >= deadline
        result = condition()
        if result:
            return result
        if is_last_attempt:
            raise TimeoutError(f"not true after {timeout_s:g} s: {description}")
        time.sleep(interval_s)
