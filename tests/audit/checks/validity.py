"""A run proves nothing if its own processes stalled or failed, or if no flow was audited."""

from typing import Iterator

from audit.checks.violation import Violation
from audit.history import History
from audit.plan import HOST_COUNT, TENANTS
from audit.records import Exit

ENDPOINT_PROCESS_COUNT = 1 + HOST_COUNT * len(TENANTS)
_MAX_LAG_S = 1.0


def count_audited_flows(history: History) -> int:
    return sum(flow.opening.is_permanent and flow.is_live(history.plan.audit_time)
               for flow in history.flows.values())


def check_run_validity(history: History) -> Iterator[Violation]:
    exits = history.list_records(Exit)
    if len(exits) != ENDPOINT_PROCESS_COUNT:
        yield Violation(history.plan.stop_time, f"{len(exits)} of {ENDPOINT_PROCESS_COUNT} clients "
                        "and servers finished")
    for record in exits:
        if record.max_lag_s > _MAX_LAG_S:
            yield Violation(record.time, f"{record.process} itself stalled for "
                            f"{record.max_lag_s:.2f} s, so the machine is overloaded")
    if count_audited_flows(history) == 0:
        yield Violation(history.plan.audit_time, "no flow was live at the final audit")
