"""One side of one flow: sends and receives messages, and records each."""

import abc
import asyncio
import errno
import random
import socket
import time
from typing import Optional

from audit.flow_kinds import CLIENT, FLOW_KINDS, SERVER
from audit.records import Receive, Recorder, Send, SocketEvent
from audit.traffic import messages, sockets
from audit.traffic.messages import FlowDescription, Message, MessageType


async def read_stream_message(connection: socket.socket) -> Optional[Message]:
    """Returns None at the end of the stream."""
    data = bytearray()
    size = messages.PREFIX_SIZE
    while len(data) < size:
        chunk = await asyncio.get_running_loop().sock_recv(connection, size - len(data))
        if not chunk:
            return None
        data += chunk
        if len(data) == messages.PREFIX_SIZE:
            size = messages.get_message_size(data)
    return messages.decode_message(data)


class Channel(abc.ABC):
    def __init__(self, flow: FlowDescription, side: str, connection: socket.socket,
                 recorder: Recorder) -> None:
        self.flow = flow
        self.side = side
        self.connection = connection
        self._recorder = recorder
        self._next_sequence = 0
        self._public_endpoint: Optional[sockets.Address] = None
        self._send_lock = asyncio.Lock()

    async def send_message(self, message_type: MessageType) -> None:
        async with self._send_lock:
            message = Message(self.flow, message_type, self._next_sequence)
            self._next_sequence += 1
            data = messages.encode_message(
                message, random.randint(0, FLOW_KINDS[self.flow.kind].max_padding_size))
            self._recorder.write(Send(time.time(), self.flow.flow_id, self.side, message.sequence,
                                      self._format_public_endpoint()))
            await self._send_bytes(data)

    @abc.abstractmethod
    async def receive_message(self) -> Optional[Message]:
        """Returns None after the peer's FIN."""

    def record_message(self, message: Message, receive_time: float,
                       public_endpoint: Optional[sockets.Address] = None) -> None:
        """`public_endpoint` defaults to that of the previous message."""
        self._public_endpoint = public_endpoint or self._public_endpoint
        self._recorder.write(Receive(receive_time, self.flow.flow_id, self.side, message.sequence,
                                     self._format_public_endpoint(), message.flow.flow_id))

    def record_event(self, name: str) -> None:
        self._recorder.write(SocketEvent(time.time(), self.flow.flow_id, self.side, name))

    def record_error(self, error: BaseException) -> None:
        self.record_event(errno.errorcode[error.errno] if isinstance(error, OSError) else "corrupt")

    async def _send_bytes(self, data: bytes) -> None:
        await asyncio.get_running_loop().sock_sendall(self.connection, data)

    def _format_public_endpoint(self) -> Optional[str]:
        return "{}:{}".format(*self._public_endpoint) if self._public_endpoint else None


class TcpChannel(Channel):
    async def receive_message(self) -> Optional[Message]:
        message = await read_stream_message(self.connection)
        if message is None:
            self.record_event("eof")
        else:
            self.record_message(message, time.time())
        return message


class UdpClientChannel(Channel):
    def __init__(self, flow: FlowDescription, connection: socket.socket,
                 recorder: Recorder) -> None:
        super().__init__(flow, CLIENT, connection, recorder)

    async def receive_message(self) -> Message:
        data, _, receive_time = await sockets.receive_datagram(self.connection)
        message = messages.decode_message(data)
        self.record_message(message, receive_time)
        return message


class UdpServerChannel(Channel):
    """Shares its socket with other flows, and sends to the flow's latest public endpoint."""

    def __init__(self, flow: FlowDescription, connection: socket.socket,
                 recorder: Recorder) -> None:
        super().__init__(flow, SERVER, connection, recorder)
        self.received_messages: asyncio.Queue[Message] = asyncio.Queue()

    async def receive_message(self) -> Message:
        return await self.received_messages.get()

    async def _send_bytes(self, data: bytes) -> None:
        assert self._public_endpoint is not None
        self.connection.sendto(data, self._public_endpoint)
