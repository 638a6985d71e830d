"""The thread that plays both endpoints of every flow, on kernel sockets."""

import collections
import errno
import functools
import heapq
import select
import socket
import threading
import time
from dataclasses import dataclass
from typing import Callable, Optional, Protocol

from harness.flow import MESSAGE_SIZE, Endpoint, Flow, decode_message, encode_message

SERVER_PORT = 7007
_SERVER_COUNT = 250
_FIRST_INSIDE_PORT = 10_000  # Below the kernel's ephemeral ports.
_UDP_RETRY_INTERVAL_S = 1.0  # As for a SYN.
_POLL_TIMEOUT_S = 0.002
_SOCKET_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}


def _send_reply(server_socket: socket.socket, message: bytes, endpoint: Endpoint) -> None:
    """Repeats once, because a lookup that races with the kernel's replacement of a route fails."""
    try:
        server_socket.sendto(message, endpoint)
    except OSError as error:
        if error.errno != errno.ENETUNREACH:
            raise
        server_socket.sendto(message, endpoint)


class Network(Protocol):
    """The namespaces of VMs, and the namespace `internet`, with a NAT between them."""

    def get_vm_names(self) -> list[str]:
        ...

    def create_socket(self, namespace: str, socket_type: int) -> socket.socket:
        ...


@dataclass
class _Stream:
    """One endpoint of a TCP connection. The server learns the flow from the first message."""
    connection: socket.socket
    flow: Optional[Flow] = None
    buffer: bytes = b""


class FlowDriver:
    """Callers hold `lock` for every method but stop()."""

    def __init__(self, network: Network) -> None:
        self.lock = threading.Lock()
        self.flows: list[Flow] = []  # Indexed by id.
        self.errors: list[str] = []  # Those that cannot be attributed to a flow.
        self._network = network
        self._flow_counts: collections.Counter[str] = collections.Counter()
        self._servers: set[tuple[str, Endpoint]] = set()
        self._timers: list[tuple[float, int]] = []  # A heap of send times and flow ids.
        self._poller = select.epoll()
        self._handlers: dict[int, Callable[[], object]] = {}
        self._is_stopping = False
        self._thread = threading.Thread(target=self._run_loop, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._is_stopping = True
        self._thread.join()
        self._poller.close()

    def open_flow(self, vm: str, protocol: str, interval_s: Optional[float],
                  server_address: Optional[str]) -> Flow:
        """The Nth flows of all VMs have the same ports and server, so tenants' 5-tuples collide."""
        index = self._flow_counts[vm]
        self._flow_counts[vm] += 1
        server = (server_address or f"203.0.113.{1 + index % _SERVER_COUNT}", SERVER_PORT)
        self._start_server(protocol, server)
        port = _FIRST_INSIDE_PORT + index
        flow = Flow(len(self.flows), vm, protocol, port, server, interval_s,
                    self._bind_socket(vm, protocol, ("", port)))
        self.flows.append(flow)
        flow.vm_socket.connect_ex(server)
        self._watch_socket(flow.vm_socket, lambda: self._finish_connect(flow), select.EPOLLOUT)
        return flow

    def close_flow(self, flow: Flow) -> None:
        self._unwatch_socket(flow.vm_socket)
        flow.vm_socket.close()

    def send_message(self, flow: Flow, from_server: bool) -> None:
        direction = flow.inbound if from_server else flow.outbound
        message = encode_message(flow.id, direction.sent_count)
        direction.record_send()
        try:
            if from_server:
                assert flow.server_socket is not None and flow.public_endpoint is not None
                _send_reply(flow.server_socket, message, flow.public_endpoint)
            else:
                flow.vm_socket.send(message)
        except OSError as error:
            flow.record_error(f"{'server' if from_server else 'VM'} cannot send: {error}")

    def _run_loop(self) -> None:
        while not self._is_stopping:
            self._poller.poll(_POLL_TIMEOUT_S, 1)
            with self.lock:
                try:
                    self._read_sockets()
                    self._run_timers()
                except Exception as error:
                    self.errors.append(repr(error))

    def _read_sockets(self) -> None:
        for descriptor, _ in self._poller.poll(0):
            self._handlers[descriptor]()

    def _run_timers(self) -> None:
        now = time.monotonic()
        while self._timers and self._timers[0][0] <= now:
            flow = self.flows[heapq.heappop(self._timers)[1]]
            if flow.error or flow.is_closed():
                continue
            if flow.is_established():
                if flow.interval_s is None:
                    continue
                self.send_message(flow, from_server=False)
                self.send_message(flow, from_server=True)
            elif (flow.protocol == "udp"
                  and now >= flow.start_time + flow.outbound.sent_count * _UDP_RETRY_INTERVAL_S):
                self.send_message(flow, from_server=False)
            self._start_timer(flow)
            self._read_sockets()  # Otherwise the remaining timers would count as delay.

    def _start_timer(self, flow: Flow) -> None:
        deadline = time.monotonic() + (flow.interval_s or _UDP_RETRY_INTERVAL_S)
        heapq.heappush(self._timers, (deadline, flow.id))

    def _bind_socket(self, namespace: str, protocol: str, endpoint: Endpoint) -> socket.socket:
        created = self._network.create_socket(namespace, _SOCKET_TYPES[protocol])
        created.setblocking(False)
        if protocol == "tcp":
            created.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        created.bind(endpoint)
        return created

    def _watch_socket(self, watched: socket.socket, handler: Callable[[], object],
                      events: int = select.EPOLLIN) -> None:
        self._unwatch_socket(watched)
        self._handlers[watched.fileno()] = handler
        self._poller.register(watched, events)

    def _unwatch_socket(self, watched: socket.socket) -> None:
        if self._handlers.pop(watched.fileno(), None):
            self._poller.unregister(watched)

    def _start_server(self, protocol: str, endpoint: Endpoint) -> None:
        if (protocol, endpoint) in self._servers:
            return
        self._servers.add((protocol, endpoint))
        server = self._bind_socket("internet", protocol, endpoint)
        if protocol == "tcp":
            server.listen(socket.SOMAXCONN)
            self._watch_socket(server, lambda: self._accept_connection(server))
        else:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            self._watch_socket(server, lambda: self._receive_at_server(server,
                                                                       *server.recvfrom(65_535)))

    def _accept_connection(self, server: socket.socket) -> None:
        connection, _ = server.accept()
        connection.setblocking(False)
        self._watch_socket(connection, functools.partial(self._read_stream, _Stream(connection)))

    def _finish_connect(self, flow: Flow) -> None:
        if flow.protocol == "tcp":
            stream = _Stream(flow.vm_socket, flow)
            self._watch_socket(flow.vm_socket, lambda: self._read_stream(stream))
        else:
            self._watch_socket(flow.vm_socket, lambda: self._read_vm_datagram(flow))
        self.send_message(flow, from_server=False)
        self._start_timer(flow)

    def _read_vm_datagram(self, flow: Flow) -> None:
        try:
            self._receive_at_vm(flow, flow.vm_socket.recv(65_535))
        except OSError as error:
            flow.record_error(f"VM cannot receive: {error}")

    def _read_stream(self, stream: _Stream) -> None:
        try:
            data = stream.connection.recv(65_536)
            if not data:
                raise ConnectionError("unexpected end of stream")
        except OSError as error:
            if stream.flow and not stream.flow.is_closed():
                stream.flow.record_error(f"cannot receive: {error}")
            self._unwatch_socket(stream.connection)
            stream.connection.close()
            return
        stream.buffer += data
        while len(stream.buffer) >= MESSAGE_SIZE:
            message, stream.buffer = stream.buffer[:MESSAGE_SIZE], stream.buffer[MESSAGE_SIZE:]
            if stream.flow is None:
                stream.flow = self._receive_at_server(stream.connection, message,
                                                      stream.connection.getpeername())
            elif stream.connection is stream.flow.vm_socket:
                self._receive_at_vm(stream.flow, message)
            else:
                self._receive_at_server(stream.connection, message, stream.flow.public_endpoint)

    def _receive_at_vm(self, flow: Flow, message: bytes) -> None:
        flow_id, sequence_number = decode_message(message)
        if flow_id == flow.id:
            flow.inbound.record_receive(sequence_number)
        else:
            flow.record_error(f"VM received a message of {self.flows[flow_id]}")

    def _receive_at_server(self, server: socket.socket, message: bytes,
                           source: Optional[Endpoint]) -> Flow:
        flow_id, sequence_number = decode_message(message)
        flow = self.flows[flow_id]
        flow.outbound.record_receive(sequence_number)
        if not flow.is_established():
            flow.server_socket = server
            flow.connect_time_s = time.monotonic() - flow.start_time
            flow.outbound.max_gap_s = 0.0  # Gaps are those of an established flow.
            flow.public_endpoint = source
        elif source != flow.public_endpoint:
            flow.record_error(f"public endpoint changed to {source}")
        return flow
