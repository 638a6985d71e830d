"""The payload. Each message describes its flow, so the server can start from any of them."""

import enum
import random
import struct
import zlib
from typing import NamedTuple

_PREFIX = struct.Struct("!II")  # The size and CRC-32 of the remainder.
_HEADER = struct.Struct("!Q24sdBI")
PREFIX_SIZE = _PREFIX.size
MAX_SIZE = 16 << 20
# Each padding starts at a random offset. Generating megabytes would stall the event loop.
_PADDING_POOL = random.randbytes(MAX_SIZE)


class CorruptMessageError(Exception):
    pass


class MessageType(enum.IntEnum):
    DATA = 0
    REQUEST = 1
    RESPONSE = 2


class FlowDescription(NamedTuple):
    flow_id: int
    kind: str
    end_time: float


class Message(NamedTuple):
    flow: FlowDescription
    type: MessageType
    sequence: int


def encode_message(message: Message, padding_size: int) -> bytes:
    flow = message.flow
    offset = random.randint(0, MAX_SIZE - padding_size)
    body = _HEADER.pack(flow.flow_id, flow.kind.encode(), flow.end_time, message.type,
                        message.sequence) + _PADDING_POOL[offset:offset + padding_size]
    return _PREFIX.pack(len(body), zlib.crc32(body)) + body


def get_message_size(data: bytes) -> int:
    """Returns the size of the message that starts `data`, which has at least PREFIX_SIZE bytes."""
    size: int = PREFIX_SIZE + _PREFIX.unpack_from(data)[0]
    if size > MAX_SIZE:
        raise CorruptMessageError(f"size {size} exceeds {MAX_SIZE}")
    return size


def decode_message(data: bytes) -> Message:
    body = data[PREFIX_SIZE:]
    if len(body) < _HEADER.size or _PREFIX.unpack_from(data) != (len(body), zlib.crc32(body)):
        raise CorruptMessageError(f"wrong size or checksum in a message of {len(data)} bytes")
    flow_id, kind, end_time, message_type, sequence = _HEADER.unpack_from(body)
    return Message(FlowDescription(flow_id, kind.rstrip(b"\0").decode(), end_time),
                   MessageType(message_type), sequence)
