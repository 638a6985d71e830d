"""Builds synthetic records. The run starts at time 0, and a message takes TRANSIT_S."""

import itertools
from typing import Any, Optional

from audit.checks.registry import CHECKS
from audit.checks.validity import ENDPOINT_PROCESS_COUNT
from audit.flow_kinds import CLIENT, SERVER
from audit.history import History
from audit.plan import DEFAULT_TENANT, Plan
from audit.records import Action, Effect, Exit, Open, Receive, Record, Send, SocketEvent, Status

PLAN = Plan(seed=0, start_time=0, duration_s=100, has_short_lease=True)
TRANSIT_S = 0.001
ENDPOINT = "198.18.0.0:1"


class RecordBuilder:
    """Starts as a valid run with one permanent flow."""

    def __init__(self) -> None:
        self.records: list[Record] = [Exit(PLAN.stop_time, "vm", 0)] * ENDPOINT_PROCESS_COUNT
        self._flow_ids = itertools.count(1)
        self._endpoints: dict[int, str] = {}
        self._send_counts: dict[tuple[int, str], int] = {}
        self.add_status(0)
        self.add_status(PLAN.refill_time - 1)
        permanent = self.add_flow(0, "tcp_silent", is_permanent=True)
        self.add_message(permanent, SERVER, PLAN.audit_time)
        self.add_message(permanent, CLIENT, PLAN.audit_time + TRANSIT_S)

    def add_flow(self, time: float, kind: str = "udp_busy", tenant: int = DEFAULT_TENANT,
                 endpoint: Optional[str] = None, server_address: str = "203.0.113.10",
                 is_permanent: bool = False, is_admitted: bool = True) -> int:
        """Adds a flow with its first message. Returns its id, which is also its inside port."""
        flow_id = next(self._flow_ids)
        self._endpoints[flow_id] = endpoint or f"198.18.0.0:{1000 + flow_id}"
        self.records.append(Open(time, flow_id, kind, tenant, 0, flow_id, server_address,
                                 is_permanent))
        if kind.startswith("tcp") and is_admitted:
            self.add_event(flow_id, CLIENT, time, "connected")
        if kind.startswith("udp") or is_admitted:
            self.add_message(flow_id, CLIENT, time, TRANSIT_S if is_admitted else None)
        return flow_id

    def add_message(self, flow_id: int, side: str, time: float,
                    delay_s: Optional[float] = TRANSIT_S, endpoint: Optional[str] = None,
                    recipient_id: Optional[int] = None) -> None:
        """With a `delay_s` of None the message is lost."""
        endpoint = endpoint or self._endpoints[flow_id]
        sequence = self._send_counts.get((flow_id, side), 0)
        self._send_counts[flow_id, side] = sequence + 1
        is_inbound = side == SERVER
        self.records.append(Send(time, flow_id, side, sequence, endpoint if is_inbound else None))
        if delay_s is not None:
            self.records.append(Receive(
                time + delay_s, recipient_id or flow_id, CLIENT if is_inbound else SERVER,
                sequence, None if is_inbound else endpoint, flow_id))

    def add_event(self, flow_id: int, side: str, time: float, name: str) -> None:
        self.records.append(SocketEvent(time, flow_id, side, name))

    def add_action(self, time: float, end_time: float, name: str, effect: Effect,
                   target: str = "shard-0", host: Optional[int] = None) -> None:
        self.records.append(Action(time, end_time, name, target, effect, host))

    def add_status(self, time: float, state: str = "active", refusal_count: int = 0,
                   reason: str = "buddy_unreachable", pid: int = 1, **slice_fields: Any) -> None:
        row = {"native_shard": "shard-0", "owner": "shard-0", "buddy": "shard-1", "epoch": 1,
               "problem": None, "session_count": 0, "reset_count": 0,
               "ports": {"total": 512, "free": 512, "restricted": 0}}
        shard = {"state": state, "pid": pid,
                 "refused": {"buddy_unreachable": 0, reason: refusal_count}}
        self.records.append(Status(time, time, True, {"shard-0": shard},
                                   {"198.18.0.0/32": row | slice_fields}))

    def list_failed_checks(self, plan: Plan = PLAN) -> list[str]:
        history = History(plan, self.records)
        return [check.__name__.removeprefix("check_") for _, check in CHECKS if any(check(history))]
