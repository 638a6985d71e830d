"""Clients of a local cluster's API."""

import contextlib
import http.client
import json
import ssl
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any, Optional

from harness.cluster import Cluster, Json
from harness.waiting import wait_until


class Api:
    """Sends requests from the namespace `operator`, by default with the token of `cluster api`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        access = cluster.run_json("cluster", "api")
        self.url: str = access["url"]
        self.token: str = access["token"]
        self.directory = cluster.state_directory / "nodes/api-0"
        self.tls_context: Optional[ssl.SSLContext] = None

    def open_connection(self) -> http.client.HTTPConnection:
        address = urllib.parse.urlsplit(self.url).netloc
        connection = (http.client.HTTPSConnection(address, timeout=60, context=self.tls_context)
                      if self.tls_context else http.client.HTTPConnection(address, timeout=60))
        with self.cluster.enter_namespace("operator"):
            connection.connect()
        return connection

    def send_request(self, method: str, path: str, body: object = None, token: Optional[str] = None,
                     connection: Optional[http.client.HTTPConnection] = None) -> tuple[int, Any]:
        """Returns the status, and the body as JSON or text. A `body` of bytes is sent unchanged."""
        if connection is None:
            with contextlib.closing(self.open_connection()) as own_connection:
                return self.send_request(method, path, body, token, own_connection)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method, path, content,
                           {"Authorization": f"Bearer {self.token if token is None else token}"})
        with connection.getresponse() as response:
            text = response.read().decode()
        is_json = response.getheader("Content-Type", "").startswith("application/json")
        return response.status, json.loads(text) if is_json else text

    def list_items(self, name: str, query: str = "", token: Optional[str] = None,
                   key: Optional[str] = None) -> list[Json]:
        """Follows the pages of /v1/NAME, whose items are under `key` or `name`."""
        items: list[Json] = []
        cursor = ""
        while True:
            status, page = self.send_request("GET", f"/v1/{name}?{query}{cursor}", token=token)
            assert status == 200, page
            items += page[key or name]
            if page["next_cursor"] is None:
                return items
            cursor = f"&cursor={page['next_cursor']}"

    def create_token(self, name: str, *options: object) -> str:
        """Also writes it to NAME.token in `directory`."""
        path = self.directory / f"{name}.token"
        self.cluster.run("api", "token", "create", name, path, *options)
        token = path.read_text().strip()
        wait_until(lambda: self.send_request("GET", "/v1/none", token=token)[0] == 404,
                   f"the API knows the token {name}")
        return token

    def read_audit_log(self) -> list[Json]:
        lines = (self.directory / "audit.jsonl").read_text().splitlines()
        return [json.loads(line) for line in lines]


class GeneratedClient:
    """Debian's OpenAPI::Client, which knows only the API's OpenAPI file."""

    def __init__(self, api: Api) -> None:
        self.called_operations: set[str] = set()
        self._token = api.token
        self._process = api.cluster.spawn_in(
            "operator", "perl", Path(__file__).with_name("openapi_client.pl"), api.url,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def call_operation(self, operation: str, body: Optional[Json] = None,
                       token: Optional[str] = None, **parameters: object) -> tuple[int, Any]:
        """Returns the status and the body. Fails if they violate the OpenAPI file."""
        assert self._process.stdout is not None
        print(json.dumps({"operation": operation, "parameters": parameters, "body": body,
                          "token": token or self._token}), file=self._process.stdin, flush=True)
        response = json.loads(self._process.stdout.readline())
        assert response["errors"] == [], response
        if response["status"] < 300:
            self.called_operations.add(operation)
        return response["status"], response["body"]


def create_certificate(directory: Path, *addresses: str) -> tuple[Path, Path]:
    """Returns a certificate for `addresses` that is its own CA, and its key."""
    certificate, key = directory / "tls.crt", directory / "tls.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
         "-nodes", "-subj", "/CN=test", "-out", certificate, "-keyout", key, "-addext",
         "subjectAltName=" + ",".join(f"IP:{address}" for address in addresses)],
        check=True, capture_output=True)
    return certificate, key
