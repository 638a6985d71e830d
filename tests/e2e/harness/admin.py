"""HTTP requests to a node's admin API over the underlay."""

import http.client
from pathlib import Path
from typing import Optional

from harness.cluster import Cluster


def read_admin_token(cluster: Cluster) -> str:
    return Path(cluster.description["admin_token_file"]).read_text().strip()


def send_admin_request(cluster: Cluster, node: str, path: str, token: Optional[str],
                       body: Optional[str] = None) -> tuple[int, str]:
    """Uses POST if there is a `body`. Returns the HTTP status and the response body."""
    headers = {"Content-Type": "application/json"}
    if token is not None:
        headers["Authorization"] = f"Bearer {token}"
    authority = cluster.describe_node(node)["admin_url"].removeprefix("http://")
    with cluster.enter_namespace("operator"):
        connection = http.client.HTTPConnection(authority, timeout=10)
        connection.request("GET" if body is None else "POST", path, body, headers)
    with connection.getresponse() as response:
        return response.status, response.read().decode()
