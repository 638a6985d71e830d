"""Sockets in other network namespaces."""

import contextlib
import ctypes
import os
import socket
from typing import Iterator

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _set_namespace(descriptor: int) -> None:
    if _libc.setns(descriptor, _CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def enter_namespace(path: str) -> Iterator[None]:
    """Keeps the calling thread in the network namespace whose file is `path`."""
    with open("/proc/thread-self/ns/net") as original, open(path) as target:
        _set_namespace(target.fileno())
        try:
            yield
        finally:
            _set_namespace(original.fileno())


def create_socket(path: str, socket_type: int, protocol: int = 0) -> socket.socket:
    with enter_namespace(path):
        return socket.socket(socket.AF_INET, socket_type, protocol)
