"""Joins the records of a flow's two sides, and derives when the flow was live."""

import dataclasses
import functools
import ipaddress
import math
from typing import NamedTuple, Optional

from audit.flow_kinds import CLIENT, FLOW_KINDS, SERVER, SIDES
from audit.plan import Plan
from audit.records import Open, Receive, Send, SocketEvent

_SYN_TIMEOUT_S = 0.95


@dataclasses.dataclass(slots=True)
class Transmission:
    """One message. `receive_time` is that of its first copy, or infinite if it was lost."""
    send_time: float
    public_endpoint: Optional[str]
    receive_time: float = math.inf

    @property
    def is_delivered(self) -> bool:
        return self.receive_time < math.inf


class Binding(NamedTuple):
    """An interval throughout which a correct gateway binds `public_endpoint` to the flow."""
    start_time: float
    end_time: float
    public_endpoint: str


class Loss(NamedTuple):
    """The sessions that existed between the two times have ended: on `prefix`, or else all."""
    start_time: float
    end_time: float
    prefix: Optional[ipaddress.IPv4Network]

    def truncate_binding(self, binding: Binding) -> Binding:
        address = binding.public_endpoint.partition(":")[0]
        if binding.start_time > self.end_time or (
                self.prefix and address and ipaddress.IPv4Address(address) not in self.prefix):
            return binding
        return binding._replace(
            end_time=min(binding.end_time, max(binding.start_time, self.start_time)))


class Flow:
    """Add all sends, then all other records, and only then read the properties."""

    def __init__(self, opening: Open, plan: Plan) -> None:
        self.opening = opening
        self.kind = FLOW_KINDS[opening.kind]
        self.events: list[SocketEvent] = []
        self.losses: list[Loss] = []
        # By sending side, indexed by sequence number.
        self.transmissions: dict[str, list[Transmission]] = {side: [] for side in SIDES}
        self._plan = plan
        self._deliveries: list[Transmission] = []  # Duplicates included.

    def add_send(self, send: Send) -> None:
        assert send.sequence == len(self.transmissions[send.side]), send
        self.transmissions[send.side].append(Transmission(send.time, send.public_endpoint))

    def add_receive(self, receive: Receive) -> None:
        sent = self.get_transmission(receive)
        sent.receive_time = min(sent.receive_time, receive.time)
        self._deliveries.append(Transmission(
            sent.send_time, receive.public_endpoint or sent.public_endpoint, receive.time))

    def get_transmission(self, receive: Receive) -> Transmission:
        return self.transmissions[CLIENT if receive.side == SERVER else SERVER][receive.sequence]

    def get_event_time(self, name: str, side: str) -> float:
        """Returns infinity if there is no such event."""
        return min((event.time for event in self.events
                    if (event.name, event.side) == (name, side)), default=math.inf)

    def get_live_end_time(self, time: float) -> Optional[float]:
        """Returns the end of the live interval that contains `time`, or None if there is none."""
        return max((end_time for start_time, end_time in self._live_intervals
                    if start_time <= time < end_time), default=None)

    def is_live(self, time: float) -> bool:
        return self.get_live_end_time(time) is not None

    @property
    def inside_tuple(self) -> tuple[int, int, str, int, str]:
        opening = self.opening
        return (opening.tenant, opening.host, self.kind.protocol, opening.inside_port,
                opening.server_address)

    @property
    def has_lost_first_packet(self) -> bool:
        if self.kind.protocol == "tcp":
            # A server in TIME_WAIT answers a SYN with an ACK, which causes an earlier retry.
            retry_s = self.get_event_time("connected_after_retry", CLIENT) - self.opening.time
            return self.get_event_time("connected", CLIENT) == math.inf and retry_s > _SYN_TIMEOUT_S
        return not any(sent.is_delivered for sent in self.transmissions[CLIENT][:1])

    @property
    def is_refused_by_icmp(self) -> bool:
        return not self.bindings and self.get_event_time("EHOSTUNREACH", CLIENT) < math.inf

    @property
    def activity_times(self) -> list[float]:
        """When either side may have sent a packet."""
        return ([self.opening.time] + [event.time for event in self.events]
                + [sent.send_time for side in SIDES for sent in self.transmissions[side]])

    @functools.cached_property
    def close_time(self) -> float:
        """When an endpoint sent a RST or received the second FIN. Infinite if neither happened."""
        fin_times = [self.get_event_time(name, side) for name in ("fin", "eof") for side in SIDES]
        return min(max(fin_times), *(self.get_event_time("abort", side) for side in SIDES))

    @functools.cached_property
    def bindings(self) -> list[Binding]:
        """The reservations, until their sessions were lost."""
        return [_truncate_binding(binding, self.losses) for binding in self.reservations]

    @functools.cached_property
    def reservations(self) -> list[Binding]:
        """When no other flow may have the endpoint, even if its slice is lost. Sorted by time.

        The gateway translated each delivered message between its send and receive times. So the
        binding lasts at least from the receive time to the send time plus the idle timeout.
        """
        by_endpoint: dict[str, list[Binding]] = {}
        for delivery in sorted(self._deliveries, key=lambda delivery: delivery.receive_time):
            assert delivery.public_endpoint is not None
            start_time = delivery.receive_time
            end_time = self._get_earliest_end_time(delivery.send_time)
            merged = by_endpoint.setdefault(delivery.public_endpoint, [])
            if merged and start_time <= merged[-1].end_time:
                previous = merged.pop()
                start_time, end_time = previous.start_time, max(previous.end_time, end_time)
            if start_time < end_time:
                merged.append(Binding(start_time, end_time, delivery.public_endpoint))
        detaches = [loss for loss in self.losses if loss.prefix is None]
        return sorted(_truncate_binding(binding, detaches)
                      for merged in by_endpoint.values() for binding in merged)

    @functools.cached_property
    def _live_intervals(self) -> list[tuple[float, float]]:
        """The bindings, and the time after a handshake, whose public endpoint is not recorded."""
        # A refusal closes the client's socket, although a later datagram may then be admitted.
        if (self.kind.protocol == "udp" and self.bindings
                and self.get_event_time("EHOSTUNREACH", CLIENT) < self.bindings[0].start_time):
            return []
        public_endpoint = self.bindings[0].public_endpoint if self.bindings else ""
        end_time = self._get_earliest_end_time(self.opening.time)
        handshakes = [_truncate_binding(Binding(event.time, end_time, public_endpoint), self.losses)
                      for event in self.events if event.name.startswith("connected")]
        return [(binding.start_time, binding.end_time) for binding in handshakes + self.bindings]

    def _get_earliest_end_time(self, send_time: float) -> float:
        """Returns until when a delivered packet that was sent at `send_time` keeps it live."""
        plan = self._plan
        end_time = send_time + plan.get_idle_timeout_s(self.opening.tenant, self.kind.protocol,
                                                       send_time)
        if send_time < plan.expiry_time:
            end_time = min(end_time, plan.expiry_time)
        return min(end_time, self.close_time) - plan.clock_error_s


def _truncate_binding(binding: Binding, losses: list[Loss]) -> Binding:
    for loss in losses:
        binding = loss.truncate_binding(binding)
    return binding
