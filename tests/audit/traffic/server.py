"""The process that serves every address of SERVER_ADDRESSES."""

import asyncio
import contextlib
import socket
import time

from audit.flow_kinds import SERVER
from audit.plan import SERVER_ADDRESSES, SERVER_PORT, Plan
from audit.records import UNKNOWN_FLOW_ID, Recorder, SocketEvent
from audit.traffic import sockets
from audit.traffic.channels import TcpChannel, UdpServerChannel, read_stream_message
from audit.traffic.conversation import Conversation
from audit.traffic.messages import CorruptMessageError, decode_message
from audit.traffic.timing import monitor_lag


class Server:
    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._plan = plan
        self._recorder = recorder
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        async with self._tasks:
            listeners = [self._tasks.create_task(serve((address, SERVER_PORT)))
                         for address in SERVER_ADDRESSES
                         for serve in (self._serve_tcp, self._serve_udp)]
            await monitor_lag(self._plan, self._recorder)
            for listener in listeners:
                listener.cancel()

    async def _serve_tcp(self, address: sockets.Address) -> None:
        with sockets.create_socket("tcp", address) as listener:
            listener.listen(socket.SOMAXCONN)
            while True:
                connection, source = await asyncio.get_running_loop().sock_accept(listener)
                self._tasks.create_task(self._serve_connection(connection, source))

    async def _serve_connection(self, connection: socket.socket, source: sockets.Address) -> None:
        with connection:
            sockets.enable_icmp_errors(connection)
            message = None
            # Until the first message names the flow, only the client can record a failure.
            with contextlib.suppress(OSError):
                try:
                    async with asyncio.timeout(self._plan.stop_time - time.time()):
                        message = await read_stream_message(connection)
                except CorruptMessageError:
                    self._record_corruption()
            if message is not None:
                channel = TcpChannel(message.flow, SERVER, connection, self._recorder)
                channel.record_message(message, time.time(), source)
                await Conversation(channel, self._plan).run()

    async def _serve_udp(self, address: sockets.Address) -> None:
        channels: dict[int, UdpServerChannel] = {}
        receiver = sockets.create_socket("udp", address)  # Its channels can outlive this task.
        while True:
            data, source, receive_time = await sockets.receive_datagram(receiver)
            try:
                message = decode_message(data)
            except CorruptMessageError:
                self._record_corruption()
                continue
            channel = channels.get(message.flow.flow_id)
            if channel is None:
                channel = UdpServerChannel(message.flow, receiver, self._recorder)
                channels[message.flow.flow_id] = channel
                self._tasks.create_task(Conversation(channel, self._plan).run())
            channel.record_message(message, receive_time, source)
            channel.received_messages.put_nowait(message)

    def _record_corruption(self) -> None:
        self._recorder.write(SocketEvent(time.time(), UNKNOWN_FLOW_ID, SERVER, "corrupt"))
