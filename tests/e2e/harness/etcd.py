"""Direct access to the records in a local cluster's etcd, through its JSON gateway."""

import base64
import http.client
import json
from typing import Mapping, Optional

from harness.cluster import Cluster, Json

_MAX_OPERATION_COUNT = 128


def _encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


class EtcdClient:
    _KEY_RANGE = {"key": _encode(b"/shardnat/"), "range_end": _encode(b"/shardnat0")}

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._address = cluster.describe_node("etcd-0")["address"]

    def read_records(self) -> dict[str, bytes]:
        return {base64.b64decode(entry["key"]).decode(): base64.b64decode(entry["value"])
                for entry in self._post("range", self._KEY_RANGE)["kvs"]}

    def count_records(self) -> int:
        return int(self._post("range", {**self._KEY_RANGE, "count_only": True}).get("count", 0))

    def write_records(self, records: Mapping[str, bytes]) -> None:
        puts = [{"request_put": {"key": _encode(key.encode()), "value": _encode(value)}}
                for key, value in records.items()]
        for start in range(0, len(puts), _MAX_OPERATION_COUNT):
            self._post("txn", {"success": puts[start:start + _MAX_OPERATION_COUNT]})

    def delete_all_records(self) -> None:
        self._post("deleterange", self._KEY_RANGE)

    def raise_quota_alarm(self) -> None:
        """Makes etcd refuse every write, as it does when its quota is full."""
        header = self._post("range", {"key": _encode(b"/")})["header"]
        self._send_request("POST", "/v3/maintenance/alarm", json.dumps(
            {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}))

    def read_metric(self, name: str) -> float:
        """`name` includes the labels, if any."""
        lines = self._send_request("GET", "/metrics").decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(name + " "))

    def _post(self, method: str, request: Json) -> Json:
        body: Json = json.loads(self._send_request("POST", f"/v3/kv/{method}", json.dumps(request)))
        return body

    def _send_request(self, method: str, path: str, body: Optional[str] = None) -> bytes:
        with self._cluster.enter_namespace("operator"):
            connection = http.client.HTTPConnection(self._address, 2379, timeout=60)
            connection.request(method, path, body)
        with connection.getresponse() as response:
            content = response.read()
        connection.close()
        assert response.status == 200, content
        return content
