"""Prints what a run covered and which checks failed."""

import collections

from audit.checks.delivery import count_stranded_datagrams, list_longest_stalls
from audit.checks.ports import list_reuses
from audit.checks.registry import CHECKS
from audit.checks.validity import count_audited_flows
from audit.checks.violation import Violation
from audit.history import History
from audit.records import Action, Bill, Coverage, Exit, Send, Status, Whois

_MAX_EXAMPLE_COUNT = 5


def print_report(history: History) -> int:
    """Returns the number of violations."""
    for name, value in _measure_coverage(history).items():
        print(f"{name}: {value}")
    violation_count = 0
    for promise, check in CHECKS:
        violations = sorted(check(history), key=lambda violation: violation.time)
        violation_count += len(violations)
        result = f"FAILED ({len(violations)})" if violations else "ok"
        print(f"{promise:4}{check.__name__.removeprefix('check_'):28}{result}")
        for violation in violations[:_MAX_EXAMPLE_COUNT]:
            print(_format_violation(violation, history.plan.start_time))
    return violation_count


def _measure_coverage(history: History) -> dict[str, object]:
    stalls = list(list_longest_stalls(history))
    coverage: dict[str, object] = {
        "seed": history.plan.seed,
        "actions": dict(collections.Counter(row.name for row in history.list_records(Action))),
        "flows": len(history.flows),
        "flows that lost their first packet, by tenant": dict(collections.Counter(
            flow.opening.tenant for flow in history.flows.values() if flow.has_lost_first_packet)),
        "early datagrams lost with their shard": count_stranded_datagrams(history),
        "flows in the final audit": count_audited_flows(history),
        "flows on a reused port": len({reuse.flow for reuse in list_reuses(history)}),
        "most referrals at once": max(
            (sum(row.get("referral_count") or 0 for row in status.slices.values())
             for status in history.list_records(Status)), default=0),
        "messages": len(history.list_records(Send)),
        "whois": dict(collections.Counter(row.result for row in history.list_records(Whois))),
        "usage records": sum(bill.record_count for bill in history.list_records(Bill)),
    }
    states = history.list_records(Coverage)
    for name in sorted({row.name for row in states}):
        coverage[name] = sum(row.occurrence_count for row in states if row.name == name)
    for protocol in ("udp", "tcp"):
        duration_s, offset_s = max(
            ((stall.duration_s, stall.start_time - history.plan.start_time) for stall in stalls
             if stall.flow.kind.protocol == protocol), default=(0, 0))
        coverage[f"longest {protocol} stall"] = f"{duration_s:.3f} s at {offset_s:.2f} s"
    lag_s = max((row.max_lag_s for row in history.list_records(Exit)), default=0)
    return coverage | {"longest stall of a client or server process": f"{lag_s:.3f} s"}


def _format_violation(violation: Violation, start_time: float) -> str:
    text = f"    {violation.time - start_time:8.3f} s  {violation.message}"
    if violation.flow is None:
        return text
    opening = violation.flow.opening
    endpoints = " ".join(binding.public_endpoint for binding in violation.flow.bindings)
    return (f"{text}: flow {opening.flow_id}, {opening.kind}, vm-{opening.tenant}-{opening.host}:"
            f"{opening.inside_port} to {opening.server_address} as [{endpoints}]")
