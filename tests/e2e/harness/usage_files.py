"""Writes usage files in the format of 0.7.0, so that a test need not wait for minutes to pass."""

import struct
import zlib
from pathlib import Path

from harness.cluster import Cluster


def get_usage_directory(cluster: Cluster, shard: str) -> Path:
    return cluster.state_directory / "nodes" / shard / "flow-log/usage"


def _encode_varint(value: int) -> bytes:
    if value < 128:
        return bytes([value])
    return bytes([value & 127 | 128]) + _encode_varint(value >> 7)


def _encode_message(*fields: int | bytes) -> bytes:
    """The fields are numbered from 1."""
    return b"".join(
        bytes([number << 3]) + _encode_varint(field) if isinstance(field, int)
        else bytes([number << 3 | 2]) + _encode_varint(len(field)) + field
        for number, field in enumerate(fields, 1))


def _encode_extent(offset: int, data: bytes) -> bytes:
    return _encode_message(offset, len(data)) + b"\x1d" + struct.pack("<I", zlib.crc32(data))


def write_usage_file(directory: Path, source: str, minute: int, version: int,
                     packet_count: int) -> Path:
    """Writes outbound packets of 100 bytes of VM 1000 of tenant 1, as an ended process."""
    rows = _encode_message(1, 1000, 100 * packet_count, 0, packet_count, 0)
    table_index = _encode_message(_encode_message(1, 1000, _encode_extent(0, rows)))
    file_index = _encode_message(
        _encode_message(minute, minute + 1, _encode_extent(len(rows), table_index)))
    trailer = struct.pack(">II", len(file_index), zlib.crc32(file_index)) + b"SNATUSG1"
    path = directory / f"{source}.1.{minute}.minute.{version}.usage"
    path.write_bytes(rows + table_index + file_index + trailer)
    return path
