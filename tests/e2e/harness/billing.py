"""A billing system, which follows the usage cursor while faults occur."""

import collections
import datetime
import functools
import http.client
import threading
from typing import Iterable, Optional

from harness.api import Api
from harness.cluster import Json
from harness.waiting import wait_until

FIELDS = ("outbound_bytes", "inbound_bytes", "outbound_packets", "inbound_packets")
_POLL_INTERVAL_S = 0.25


def sum_records(records: Iterable[Json]) -> dict[str, int]:
    records = list(records)
    return {field: sum(record[field] for record in records) for field in FIELDS}


class BillingClient:
    def __init__(self, api: Api, page_size: int = 1000) -> None:
        self.records: list[Json] = []
        self.status_counts: collections.Counter[int] = collections.Counter()
        self._api = api
        self._page_size = page_size
        self._cursor = ""
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._follow_cursor, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stop_event.set()
        self._thread.join()

    def get_position(self) -> int:
        """Returns the start of the cursor's interval in Unix seconds."""
        return 60 * int(self._cursor.split(".")[1]) if self._cursor else 0

    def list_violations(self, tenants: Iterable[int]) -> list[str]:
        """Stops, and compares the records with later queries. Needs all shards, and no traffic."""
        self.stop()
        wait_until(lambda: self._read_page() == (200, None), "the cursor has no further page")
        violations = []
        if set(self.status_counts) - {0, 200, 503}:
            violations.append(f"the cursor's responses had the statuses {self.status_counts}")
        keys = [(record["from"], record["tenant"], record["vm"]) for record in self.records]
        if keys != sorted(set(keys)):
            violations.append("the cursor repeated a record, or returned one out of order")
        position = datetime.datetime.fromtimestamp(self.get_position(), datetime.timezone.utc)
        if self.records != [record for record in self._api.list_items("usage", key="records")
                            if datetime.datetime.fromisoformat(record["from"]) < position]:
            violations.append("a second cursor returned other records")
        for tenant in tenants:
            billed, rest, total = wait_until(functools.partial(self._query_sums, tenant),
                                             f"tenant {tenant} has no traffic")
            records = sum_records(record for record in self.records if record["tenant"] == tenant)
            if records != billed or sum_records([records, rest]) != total:
                violations.append(f"tenant {tenant} has {records} in the cursor's records, {billed}"
                                  f" before the cursor, {rest} after it and {total} in all")
        return violations

    def _query_sums(self, tenant: int) -> Optional[list[dict[str, int]]]:
        """Returns the sums before the cursor, after it and in all, unless the last has grown."""
        position = self.get_position()
        periods: list[list[str]] = [[], [f"--to={position}"], [f"--from={position}"], []]
        sums = [sum_records([self._api.cluster.run_json("tenant", "usage", tenant, *period)])
                for period in periods]
        return sums[1:] if sums[0] == sums[-1] else None

    def _read_page(self) -> tuple[int, object]:
        """Returns the status, which is 0 without a response, and `next_cursor`."""
        query = f"limit={self._page_size}" + (f"&cursor={self._cursor}" if self._cursor else "")
        try:
            status, page = self._api.send_request("GET", f"/v1/usage?{query}")
        except (OSError, http.client.HTTPException):
            status = 0
        self.status_counts[status] += 1
        if status != 200:
            return status, None
        self.records += page["records"]
        self._cursor = page["resume_cursor"]
        return status, page["next_cursor"]

    def _follow_cursor(self) -> None:
        while not self._stop_event.wait(_POLL_INTERVAL_S):
            self._read_page()
