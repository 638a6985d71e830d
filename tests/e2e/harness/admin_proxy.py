"""A proxy between the command line and one node's admin socket, which orders concurrent events."""

import contextlib
import re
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

    config_path = cluster.state_directory / "operator.toml"
    config = config_path.read_text()
    # That of the node, or of an enclosing proxy.
    [socket_path] = re.findall(rf"/[^\"']*{node}/admin\.sock", config)
    # The path of a socket has at most 107 bytes.
    with (tempfile.TemporaryDirectory(suffix=node) as directory,
          socketserver.ThreadingUnixStreamServer(f"{directory}/admin.sock", Handler) as server):
        Path(directory, "node").symlink_to(Path(socket_path).parent)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config_path.write_text(config.replace(socket_path, f"{directory}/admin.sock"))
        try:
            yield
        finally:
            config_path.write_text(config)
            server.shutdown()
    assert not actions, f"{node} got no request for {path}"
