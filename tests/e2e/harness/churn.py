"""Connections between kernel sockets that end in every way, and the comparison of what remains."""

import collections
import concurrent.futures
import contextlib
import errno
import itertools
import random
import socket
import struct
import threading
import time
from typing import Callable

from harness.cluster import Cluster, run_command

TIMEOUT_S = 60
FIRST_SERVER_PORT = 7000
TCP_FASTOPEN_CONNECT = 30

PortPair = tuple[int, int]  # The client's port and the server's.
Ending = Callable[[socket.socket, socket.socket], None]


def add_namespace(cluster: Cluster, cleanup: contextlib.ExitStack, name: str, parent: str,
                  parent_address: str, address: str) -> None:
    """Adds the namespace `name`, whose only link leads to `parent`."""
    full_name = cluster.description["namespace_prefix"] + name
    run_command("ip", "netns", "add", full_name)
    cleanup.callback(run_command, "ip", "netns", "delete", full_name, check=False)
    cluster.run_in(parent, "sh", "-ec", f"""
        ip link add {name} type veth peer eth0 netns {full_name}
        ip address add {parent_address}/30 dev {name}
        ip link set {name} up
        sysctl net.ipv4.ip_forward=1
        ip -n {full_name} address add {address}/30 dev eth0
        ip -n {full_name} link set eth0 up mtu 1400 gso_max_segs 1
        ip -n {full_name} route add default via {parent_address}""")


def abort_connection(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def assert_delivery(sender: socket.socket, receiver: socket.socket) -> None:
    sender.sendall(b"x")
    assert receiver.recv(1) == b"x"


def _close_in_turn(first: socket.socket, second: socket.socket) -> None:
    first.sendall(bytes(5000))
    first.close()
    while second.recv(65536):
        pass
    second.close()


def _close_both(first: socket.socket, second: socket.socket) -> None:
    first.close()
    second.close()


def _abort_idle(first: socket.socket, _second: socket.socket) -> None:
    abort_connection(first)


def _abort_after_data(first: socket.socket, _second: socket.socket) -> None:
    first.sendall(bytes(10_000))
    abort_connection(first)


def _send_to_closed_socket(first: socket.socket, second: socket.socket) -> None:
    first.close()
    with contextlib.suppress(ConnectionError):
        second.sendall(bytes(31))
    second.close()


ENDINGS: list[Ending] = [_close_in_turn, _close_both, _abort_idle, _abort_after_data,
                         _send_to_closed_socket]


class Churn:
    """Each thread connects to a listener of its own, and leaves some connections open."""

    half_closed_fraction = 0.5  # Of those.

    def __init__(self, cluster: Cluster, client_namespace: str, server_namespace: str,
                 server_address: str, uses_fast_open: bool = False) -> None:
        self._cluster = cluster
        self._client_namespace = client_namespace
        self._server_namespace = server_namespace
        self._server_address = server_address
        self._uses_fast_open = uses_fast_open
        self._stop_event = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(max_workers=256)
        self._futures: list[concurrent.futures.Future[int]] = []
        # Each with its senders and receivers, in the order in which they are checked.
        self._live_directions: list[tuple[socket.socket, socket.socket]] = []
        self._kept_sockets: list[socket.socket] = []

    def start(self, thread_count: int) -> None:
        self._futures = [self._executor.submit(self._run_thread, index)
                         for index in range(thread_count)]

    def stop(self) -> int:
        """Returns the number of connections. Raises the error of any that failed."""
        self._stop_event.set()
        return sum(future.result() for future in self._futures)

    def close(self) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        for connection in itertools.chain(self._kept_sockets, *self._live_directions):
            connection.close()

    def list_dead_sessions(self) -> set[PortPair]:
        """Those for which the client has no socket."""
        return set(self._map_dead_sessions())

    def list_half_open_sessions(self) -> set[PortPair]:
        """The dead ones whose server still has an established socket."""
        dead_sessions = self._map_dead_sessions()
        server_sockets = {(peer, _get_port(local)) for local, peer
                          in self._list_sockets(self._server_namespace, "state", "established")}
        return {pair for pair, public in dead_sessions.items()
                if (public, pair[1]) in server_sockets}

    def audit_live_connections(self) -> int:
        """Returns the number of directions, each of which has delivered a byte."""
        for batch in (self._live_directions[0::2], self._live_directions[1::2]):
            list(self._executor.map(lambda pair: assert_delivery(*pair), batch))
        return len(self._live_directions)

    def run_connection(self, listener: socket.socket, count: int,
                       generator: random.Random) -> list[socket.socket]:
        """Returns the sockets that the caller must close."""
        client, server = self._connect(listener, count)
        if count % 8 == 0 and count < 64:
            self._keep_connection(client, server, generator)
            return []
        generator.choice(ENDINGS)(*generator.sample([client, server], 2))
        return [client, server]

    def _list_sockets(self, namespace: str, *conditions: str) -> list[list[str]]:
        """Returns the local and the remote endpoint of each."""
        with self._cluster.enter_namespace(namespace):
            lines = run_command("ss", "-Htn", *conditions).stdout.splitlines()
        return [line.split()[-2:] for line in lines]

    def _map_dead_sessions(self) -> dict[PortPair, str]:
        """Returns their public endpoints."""
        open_pairs = {(_get_port(local), _get_port(peer)) for local, peer
                      in self._list_sockets(self._client_namespace, "exclude", "time-wait")}
        sessions = {(_get_port(session["inside"]), _get_port(session["remote"])): session["public"]
                    for session in self._cluster.run_json("session", "list")["sessions"]
                    if session["remote"].startswith(f"{self._server_address}:")}
        return {pair: public for pair, public in sessions.items() if pair not in open_pairs}

    def _run_thread(self, index: int) -> int:
        generator = random.Random(index)
        listener = self._cluster.create_socket(self._server_namespace)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 16)
        listener.bind((self._server_address, FIRST_SERVER_PORT + index))
        listener.listen()
        listener.settimeout(TIMEOUT_S)
        recent_sockets: collections.deque[socket.socket] = collections.deque()
        with self._cluster.enter_namespace(self._client_namespace):
            for count in itertools.count():
                if self._stop_event.is_set():
                    break
                # The peer of an aborted socket stays open for a while, and sends nothing.
                recent_sockets.extend(self.run_connection(listener, count, generator))
                while len(recent_sockets) > 32:
                    recent_sockets.popleft().close()
        listener.close()  # Resets what a failed connection has left in its queue.
        self._kept_sockets.extend(recent_sockets)
        return count

    def _keep_connection(self, client: socket.socket, server: socket.socket,
                         generator: random.Random) -> None:
        directions = [(server, client), (client, server)]
        if generator.random() < self.half_closed_fraction:
            first, second = generator.sample([client, server], 2)
            first.shutdown(socket.SHUT_WR)
            directions = [(second, first)] * 2
        self._live_directions.extend(directions)

    def _connect(self, listener: socket.socket, count: int) -> tuple[socket.socket, socket.socket]:
        request = struct.pack("I", count)
        client = socket.socket()
        client.settimeout(TIMEOUT_S)
        client.setsockopt(socket.IPPROTO_TCP, TCP_FASTOPEN_CONNECT, self._uses_fast_open)
        while (error := client.connect_ex(listener.getsockname())) == errno.EADDRNOTAVAIL:
            time.sleep(0.05)  # Every port is in use, or in TIME-WAIT.
        assert error == 0, errno.errorcode[error]
        client.sendall(request)
        while True:
            # With SYN cookies, a retransmitted segment of an earlier connection opens another.
            server = listener.accept()[0]
            server.settimeout(TIMEOUT_S)
            with contextlib.suppress(ConnectionError):
                if server.recv(len(request)) == request:
                    break
            abort_connection(server)
        assert_delivery(server, client)
        return client, server


def _get_port(endpoint: str) -> int:
    return int(endpoint.rsplit(":", 1)[1])
