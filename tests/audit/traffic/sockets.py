"""Non-blocking sockets with the Linux options that make the gateway's behavior visible."""

import asyncio
import socket
import struct
from pathlib import Path

# Python 3.11 lacks these constants.
_IP_RECVERR = 11
_SO_RCVBUFFORCE = 33
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")
_TCP_INFO = struct.Struct("100xI")  # tcpi_total_retrans
_MAX_DATAGRAM_SIZE = 2048
_RECEIVE_BUFFER_SIZE = 8 << 20

Address = tuple[str, int]


def create_socket(protocol: str, local_address: Address) -> socket.socket:
    if protocol == "tcp":
        created = socket.socket(type=socket.SOCK_STREAM)
        created.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        created.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    else:
        created = socket.socket(type=socket.SOCK_DGRAM)
        created.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        created.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _RECEIVE_BUFFER_SIZE)
    created.setblocking(False)
    created.bind(local_address)
    return created


def enable_icmp_errors(connection: socket.socket) -> None:
    """Makes every ICMP error fail the next call, including those that Linux treats as soft."""
    connection.setsockopt(socket.IPPROTO_IP, _IP_RECVERR, 1)


def enable_reset_on_close(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def get_retransmission_count(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return int(_TCP_INFO.unpack(info)[0])


def count_checksum_errors() -> int:
    """Returns the packets with a wrong IP header or transport checksum in this namespace."""
    rows = [line.split() for line in Path("/proc/self/net/snmp").read_text().splitlines()]
    return sum(int(value) for names, values in zip(rows[::2], rows[1::2])
               for name, value in zip(names, values) if name in ("InHdrErrors", "InCsumErrors"))


async def receive_datagram(receiver: socket.socket) -> tuple[bytes, Address, float]:
    """Returns the payload, its source and the time at which the kernel received it."""
    while True:
        try:
            data, control, _, source = receiver.recvmsg(_MAX_DATAGRAM_SIZE,
                                                        socket.CMSG_SPACE(_TIMESPEC.size))
        except BlockingIOError:
            await _wait_until_readable(receiver)
        else:
            seconds, nanoseconds = _TIMESPEC.unpack(control[0][2])
            return data, source, seconds + nanoseconds / 1e9


async def _wait_until_readable(receiver: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    readable = asyncio.Event()
    loop.add_reader(receiver.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(receiver.fileno())
