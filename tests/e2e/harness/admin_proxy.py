"""A proxy between the command line and one node's admin socket, which orders concurrent events."""

import contextlib
import socket
import socketserver
import tempfile
import threading
from pathlib import Path
from typing import Callable, Iterator

from harness.cluster import Cluster


@contextlib.contextmanager
def delay_first_response(cluster: Cluster, node: str, path: str,
                         action: Callable[[], object]) -> Iterator[None]:
    """Runs `action` after `node` has answered the first request for `path`, before it arrives."""
    actions = [action]

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            received = bytearray()

            def forward_requests() -> None:
                with contextlib.suppress(OSError):
                    while data := self.request.recv(65536):
                        received.extend(data)
                        upstream.sendall(data)
                    upstream.shutdown(socket.SHUT_RDWR)

            with socket.socket(socket.AF_UNIX) as upstream, contextlib.suppress(OSError):
                upstream.connect(f"{directory}/node/admin.sock")
                threading.Thread(target=forward_requests, daemon=True).start()
                while response := upstream.recv(65536):
                    if actions and f" {path} ".encode() in received:
                        actions.pop()()
                    self.request.sendall(response)

    node_directory = cluster.state_directory / "nodes" / node
    config_path = cluster.state_directory / "operator.toml"
    config = config_path.read_text()
    # The path of a socket has at most 107 bytes.
    with (tempfile.TemporaryDirectory() as directory,
          socketserver.ThreadingUnixStreamServer(f"{directory}/proxy.sock", Handler) as server):
        Path(directory, "node").symlink_to(node_directory)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config_path.write_text(config.replace(f"{node_directory}/admin.sock",
                                              f"{directory}/proxy.sock"))
        try:
            yield
        finally:
            config_path.write_text(config)
            server.shutdown()
    assert not actions, f"{node} got no request for {path}"
