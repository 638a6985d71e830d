"""HTTP downloads with curl from a server in `internet`."""

import hashlib
import os
import subprocess
import sys
from pathlib import Path

from harness.cluster import SERVER_ADDRESS, Cluster

_HTTP_PORT = 80


def compute_checksum(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def serve_random_file(cluster: Cluster, path: Path, byte_count: int) -> str:
    """Creates `path`, serves its directory and returns its URL."""
    path.write_bytes(os.urandom(byte_count))
    cluster.spawn_in("internet", sys.executable, "-m", "http.server", "--bind", "0.0.0.0",
                     "--directory", path.parent, _HTTP_PORT,
                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.wait_for_listener(_HTTP_PORT)
    return f"http://{SERVER_ADDRESS}/{path.name}"


def get_curl_command(url: str, output_path: Path) -> list[str]:
    return ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*",
            "--output", str(output_path), url]
