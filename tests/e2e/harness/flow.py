"""What the two endpoints of one flow have sent and received."""

import collections
import ipaddress
import socket
import struct
import time
from dataclasses import dataclass, field
from typing import Optional

Endpoint = tuple[str, int]

_HEADER = struct.Struct("!QQ")  # Flow id and sequence number.
_HEADER_REPEAT_COUNT = 4
MESSAGE_SIZE = _HEADER.size * _HEADER_REPEAT_COUNT


def encode_message(flow_id: int, sequence_number: int) -> bytes:
    return _HEADER.pack(flow_id, sequence_number) * _HEADER_REPEAT_COUNT


def decode_message(message: bytes) -> tuple[int, int]:
    """Returns the flow id and the sequence number. Raises ValueError for a corrupt message."""
    flow_id, sequence_number = _HEADER.unpack_from(message.ljust(_HEADER.size))
    if message != encode_message(flow_id, sequence_number):
        raise ValueError(f"corrupt message {message.hex()}")
    return flow_id, sequence_number


class Direction:
    """The numbered messages from one endpoint of a flow to the other.

    A gap runs from the transmission of a message until that message or a later one arrives, so time
    in which the sender sent nothing does not count.
    """

    def __init__(self) -> None:
        self.sent_count = 0
        self.duplicate_count = 0
        self.max_gap_s = 0.0
        self.missing: set[int] = set()  # Sequence numbers that are lost or in transit.
        self._send_times: collections.deque[float] = collections.deque()

    def get_next_expected(self) -> int:
        """Returns the sequence number after the highest one received."""
        return self.sent_count - len(self._send_times)

    def record_send(self) -> None:
        self.missing.add(self.sent_count)
        self._send_times.append(time.monotonic())
        self.sent_count += 1

    def record_receive(self, sequence_number: int) -> None:
        if sequence_number not in self.missing:
            self.duplicate_count += 1
        self.missing.discard(sequence_number)
        while self.get_next_expected() <= sequence_number:
            self.max_gap_s = max(self.max_gap_s, time.monotonic() - self._send_times.popleft())

    def reset_statistics(self) -> None:
        self.duplicate_count = 0
        self.max_gap_s = 0.0
        self.missing = set(range(self.get_next_expected(), self.sent_count))


@dataclass(eq=False)
class Flow:
    id: int
    vm: str
    protocol: str  # "tcp" or "udp"
    inside_port: int
    server_endpoint: Endpoint
    interval_s: Optional[float]  # Between the messages of each endpoint. None for an idle flow.
    vm_socket: socket.socket = field(repr=False)
    server_socket: Optional[socket.socket] = field(default=None, repr=False)
    public_endpoint: Optional[Endpoint] = None  # Known once the server has the first message.
    start_time: float = field(default_factory=time.monotonic, repr=False)
    connect_time_s: Optional[float] = None
    error: Optional[str] = None  # The first one. The flow then sends no more.
    outbound: Direction = field(default_factory=Direction, repr=False)
    inbound: Direction = field(default_factory=Direction, repr=False)

    def is_established(self) -> bool:
        return self.public_endpoint is not None

    def is_closed(self) -> bool:
        return self.vm_socket.fileno() < 0

    def is_in_prefix(self, prefix: str) -> bool:
        """Whether the flow's public address is in `prefix`."""
        assert self.public_endpoint is not None
        return ipaddress.ip_address(self.public_endpoint[0]) in ipaddress.ip_network(prefix)

    def get_max_gap_s(self) -> float:
        return max(self.outbound.max_gap_s, self.inbound.max_gap_s)

    def record_error(self, error: str) -> None:
        self.error = self.error or error
