"""Runs one side of a flow as its FlowKind prescribes."""

import asyncio
import socket
import time

from audit.flow_kinds import CLIENT, FLOW_KINDS, SERVER
from audit.plan import Plan
from audit.traffic import sockets
from audit.traffic.channels import Channel
from audit.traffic.messages import CorruptMessageError, MessageType
from audit.traffic.timing import sleep_until

_REQUEST_RETRY_INTERVAL_S = 0.2
_SILENCE_BEFORE_AUDIT_S = 1.0
# How long a side keeps receiving after the flow's end time.
_LINGER_S = {"udp": 4.0, "tcp": 40.0}


class Conversation:
    def __init__(self, channel: Channel, plan: Plan) -> None:
        self._channel = channel
        self._plan = plan
        self._kind = FLOW_KINDS[channel.flow.kind]
        self._is_response_pending = False

    async def run(self) -> None:
        """Returns when the flow has ended or failed. The caller then closes the socket."""
        deadline = min(self._channel.flow.end_time + _LINGER_S[self._kind.protocol],
                       self._plan.stop_time)
        tasks = [asyncio.create_task(self._send_messages()),
                 asyncio.create_task(self._receive_messages())]
        is_aborting = self._kind.aborting_side == self._channel.side
        _, pending = await asyncio.wait(
            tasks, timeout=deadline - time.time(),
            return_when=asyncio.FIRST_COMPLETED if is_aborting else asyncio.FIRST_EXCEPTION)
        for task in pending:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, (OSError, CorruptMessageError)):
                self._channel.record_error(result)
            elif isinstance(result, Exception):
                raise result
        if pending and self._kind.protocol == "tcp":
            self._channel.record_event("abort")
            sockets.enable_reset_on_close(self._channel.connection)

    async def _receive_messages(self) -> None:
        while message := await self._channel.receive_message():
            if message.type == MessageType.RESPONSE:
                self._is_response_pending = False
            elif message.type == MessageType.REQUEST and self._can_respond():
                await self._channel.send_message(MessageType.RESPONSE)

    def _can_respond(self) -> bool:
        return self._kind.half_closing_side != CLIENT and time.time() < self._channel.flow.end_time

    async def _send_messages(self) -> None:
        channel = self._channel
        await channel.send_message(MessageType.DATA)
        if self._kind.half_closing_side != channel.side:
            await self._send_periodically(
                min(channel.flow.end_time, self._plan.audit_time - _SILENCE_BEFORE_AUDIT_S))
            if channel.flow.end_time == self._plan.close_time:
                await self._send_audit_message()
            await sleep_until(channel.flow.end_time)
        if self._kind.protocol == "tcp" and self._kind.aborting_side is None:
            channel.record_event("fin")
            channel.connection.shutdown(socket.SHUT_WR)

    async def _send_periodically(self, end_time: float) -> None:
        """Shortens the last interval, so that no silence before the audit exceeds a timeout."""
        if self._channel.side in self._kind.streaming_sides:
            while time.time() < end_time:
                await sleep_until(min(time.time() + self._kind.interval_s, end_time))
                await self._channel.send_message(MessageType.DATA)
        elif self._channel.side == SERVER and self._kind.idle_s is not None:
            while time.time() < end_time:
                await sleep_until(min(time.time() + self._kind.idle_s, end_time))
                await self._send_request()

    async def _send_audit_message(self) -> None:
        await sleep_until(self._plan.audit_time)
        if self._channel.side == SERVER:
            await self._send_request()
        elif self._kind.half_closing_side == SERVER:
            await self._channel.send_message(MessageType.DATA)

    async def _send_request(self) -> None:
        """Over UDP, repeats the request until the response arrives or the flow ends."""
        self._is_response_pending = True
        while self._is_response_pending and time.time() < self._channel.flow.end_time:
            await self._channel.send_message(MessageType.REQUEST)
            if self._kind.protocol == "tcp":
                return
            await asyncio.sleep(_REQUEST_RETRY_INTERVAL_S)
