"""The result of a failed check."""

from typing import NamedTuple, Optional

from audit.flows import Flow


class Violation(NamedTuple):
    time: float
    message: str
    flow: Optional[Flow] = None
