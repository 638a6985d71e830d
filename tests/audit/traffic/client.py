"""The process in one VM."""

import asyncio
import errno
import itertools
import time

from audit.flow_kinds import CLIENT, FLOW_KINDS
from audit.plan import HOST_COUNT, SERVER_PORT, Plan
from audit.records import Open, Recorder
from audit.traffic import sockets
from audit.traffic.channels import Channel, TcpChannel, UdpClientChannel
from audit.traffic.conversation import Conversation
from audit.traffic.messages import FlowDescription
from audit.traffic.timing import monitor_lag, sleep_until
from audit.traffic.workload import Arrival, list_arrivals

_INSIDE_PORTS = range(10000, 65536)
_FLOW_IDS_PER_VM = 10_000_000
_CONNECT_TIMEOUT_S = 3.5
_REUSED_TUPLE_LIFETIME_S = 4.0


class Client:
    def __init__(self, plan: Plan, tenant: int, host: int, recorder: Recorder) -> None:
        self._plan = plan
        self._tenant = tenant
        self._host = host
        self._recorder = recorder
        self._flow_ids = itertools.count((tenant * HOST_COUNT + host) * _FLOW_IDS_PER_VM)

    async def run(self) -> None:
        arrivals = list_arrivals(self._plan, self._tenant, self._host)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(monitor_lag(self._plan, self._recorder))
            for arrival, inside_port in zip(arrivals, itertools.cycle(_INSIDE_PORTS)):
                await sleep_until(arrival.time)
                tasks.create_task(self._run_arrival(arrival, inside_port))

    async def _run_arrival(self, arrival: Arrival, inside_port: int) -> None:
        """After its own RST, reuses the tuple for a flow that outlasts the closed timeout."""
        has_connected = await self._run_flow(arrival, inside_port)
        if has_connected and FLOW_KINDS[arrival.kind].aborting_side == CLIENT:
            end_time = time.time() + _REUSED_TUPLE_LIFETIME_S
            await self._run_flow(arrival._replace(kind="tcp_server_half_closed", end_time=end_time),
                                 inside_port)

    async def _run_flow(self, arrival: Arrival, inside_port: int) -> bool:
        """Returns whether connect() succeeded."""
        flow = FlowDescription(next(self._flow_ids), arrival.kind, arrival.end_time)
        protocol = FLOW_KINDS[flow.kind].protocol
        with sockets.create_socket(protocol, ("", inside_port)) as connection:
            sockets.enable_icmp_errors(connection)
            channel = (TcpChannel(flow, CLIENT, connection, self._recorder) if protocol == "tcp"
                       else UdpClientChannel(flow, connection, self._recorder))
            self._recorder.write(Open(
                time.time(), flow.flow_id, flow.kind, self._tenant, self._host, inside_port,
                arrival.server_address, is_permanent=flow.end_time == self._plan.close_time))
            has_connected = await _connect_channel(channel, arrival.server_address)
            if has_connected:
                await Conversation(channel, self._plan).run()
            return has_connected


async def _connect_channel(channel: Channel, server_address: str) -> bool:
    is_tcp = FLOW_KINDS[channel.flow.kind].protocol == "tcp"
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            await asyncio.get_running_loop().sock_connect(channel.connection,
                                                          (server_address, SERVER_PORT))
    except OSError as error:
        channel.record_event(errno.errorcode[error.errno or errno.ETIMEDOUT])
        if is_tcp:
            _record_syn_retransmissions(channel)
        return False
    if is_tcp:
        has_retried = _record_syn_retransmissions(channel) > 0
        channel.record_event("connected_after_retry" if has_retried else "connected")
    return True


def _record_syn_retransmissions(channel: Channel) -> int:
    count = sockets.get_retransmission_count(channel.connection)
    for _ in range(count):
        channel.record_event("syn_retransmitted")
    return count
