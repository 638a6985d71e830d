"""All records of a run, indexed for the checks."""

import collections
import functools
import ipaddress
import itertools
from typing import Iterable, Optional, TypeVar, cast

from audit.flows import Flow, Loss
from audit.plan import Plan
from audit.records import Action, Effect, Open, Receive, Record, Send, SocketEvent, Status

RECOVERY_LIMIT_S = 3.0
# A fault can drop a packet that was sent earlier and is still queued in the gateway.
_TRANSIT_S = 0.25
_DETACH_DELAY_S = 1.0  # From the command until the sessions end.
_BUDDY_REPLACEMENT_DELAY_S = 1.0  # From the buddy's fault.

RecordType = TypeVar("RecordType", bound=Record)
Interval = tuple[float, float]


class History:
    def __init__(self, plan: Plan, records: Iterable[Record]) -> None:
        self.plan = plan
        self._records: dict[type, list[Record]] = collections.defaultdict(list)
        for record in sorted(records, key=lambda record: record.time):
            self._records[type(record)].append(record)
        self.flows = {opening.flow_id: Flow(opening, plan) for opening in self.list_records(Open)}
        for send in self.list_records(Send):
            self.flows[send.flow_id].add_send(send)
        for receive in self.list_records(Receive):
            if receive.flow_id == receive.message_flow_id:
                self.flows[receive.flow_id].add_receive(receive)
        for event in self.list_records(SocketEvent):
            if event.flow_id in self.flows:
                self.flows[event.flow_id].events.append(event)
        self._add_losses()

    def list_records(self, record_type: type[RecordType]) -> list[RecordType]:
        """Sorted by time."""
        return cast(list[RecordType], self._records[record_type])

    def list_tenant_flows(self, tenant: int) -> list[Flow]:
        return [flow for flow in self.flows.values() if flow.opening.tenant == tenant]

    def list_actions(self, name: str) -> list[Action]:
        return [action for action in self.list_records(Action) if action.name == name]

    def list_fault_windows(self, host: Optional[int], *effects: Effect) -> list[Interval]:
        """Returns when one of `effects` is permitted on `host` (None: any), sorted by start."""
        return [(action.time - _TRANSIT_S, action.end_time + RECOVERY_LIMIT_S)
                for action in self.list_records(Action)
                if action.effect in effects and (host is None or action.host in (None, host))]

    def find_slice(self, public_endpoint: str) -> Optional[str]:
        """Returns the prefix of the slice that contains `public_endpoint`."""
        return self._slices_by_address.get(public_endpoint.partition(":")[0])

    def has_changed_owner(self, flow: Flow, start_time: float, end_time: float) -> bool:
        """Whether the flow's slice has different epochs in the samples around the interval."""
        prefix = self.find_slice(flow.bindings[0].public_endpoint)
        return any(before.slices[prefix]["epoch"] != after.slices[prefix]["epoch"]
                   for before, after in self.list_sample_pairs(start_time, end_time)
                   if prefix in before.slices and prefix in after.slices)

    def list_owners(self, flow: Flow, start_time: float, end_time: float) -> set[str]:
        """Returns the owners of the flow's slice in the samples around the interval."""
        prefix = self.find_slice(flow.bindings[0].public_endpoint)
        return {status.slices[prefix]["owner"]
                for pair in self.list_sample_pairs(start_time, end_time) for status in pair
                if prefix in status.slices}

    def list_sample_pairs(self, start_time: float, end_time: float) -> list[tuple[Status, Status]]:
        """Returns each two consecutive samples that enclose a part of the interval."""
        return [(before, after) for before, after in itertools.pairwise(self.list_records(Status))
                if start_time < after.end_time and before.time < end_time]

    def has_lost_buddy(self, prefix: str, before: Status, after: Status) -> bool:
        """Whether a fault of the slice's buddy has replaced or restarted it between the samples."""
        buddy = before.slices[prefix]["buddy"]
        old_pid, new_pid = (status.shards.get(buddy, {}).get("pid") for status in (before, after))
        if after.slices.get(prefix, {}).get("buddy") == buddy and old_pid == new_pid:
            return False
        return any(action.effect != Effect.NONE and action.name != "resume"
                   and buddy in action.target.replace(",", " ").split()
                   and action.time < after.end_time
                   and before.time < action.end_time + _BUDDY_REPLACEMENT_DELAY_S
                   for action in self.list_records(Action))

    def list_lost_prefixes(self) -> list[tuple[Action, str]]:
        return [(action, prefix) for action in self.list_actions("replica_loss")
                for prefix in action.target.split(",") if prefix]

    def _add_losses(self) -> None:
        slice_losses = [Loss(action.time - _TRANSIT_S, action.end_time + _TRANSIT_S,
                             ipaddress.IPv4Network(prefix))
                        for action, prefix in self.list_lost_prefixes()]
        detaches = self.list_actions("detach")
        for flow in self.flows.values():
            vm = f"vm-{flow.opening.tenant}-{flow.opening.host}"
            # A flow that starts while the VM is being attached again is not lost.
            flow.losses = slice_losses + [
                Loss(action.time - _TRANSIT_S, action.time + _DETACH_DELAY_S, None)
                for action in detaches if action.target == vm]

    @functools.cached_property
    def native_shards(self) -> dict[Optional[str], str]:
        """By slice prefix."""
        return {prefix: row["native_shard"] for status in self.list_records(Status)
                for prefix, row in status.slices.items()}

    @functools.cached_property
    def _slices_by_address(self) -> dict[str, Optional[str]]:
        return {str(address): prefix for prefix in self.native_shards
                for address in ipaddress.IPv4Network(prefix)}


def is_in_any_interval(time: float, intervals: Iterable[Interval]) -> bool:
    return any(start_time <= time <= end_time for start_time, end_time in intervals)
