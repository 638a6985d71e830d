"""Clusters of the previous release, upgraded under traffic by the steps of CHANGELOG.md.

scripts/test-upgrade builds that release and runs these tests.
"""

import contextlib
import os
import re
import signal
import socket
from pathlib import Path

import pytest

from harness import taps
from harness.api import Api
from harness.churn import assert_delivery
from harness.cluster import BINARY, SERVER_ADDRESS, Cluster, add_small_tables
from harness.tenants import TENANT_1_VMS
from harness.traffic import Traffic
from harness.waiting import wait_until

RELEASED_BINARY = Path(os.environ["SHARDNAT_RELEASED_BINARY"])
SHARDS = [f"shard-{index}" for index in range(4)]
BILLED_TENANT = 8
DEDICATED_ADDRESS = "198.18.128.1"


class BillingClient:
    """Sends one tenant's datagrams, and follows the usage cursor with a token of that tenant."""

    def __init__(self, cluster, cleanup, api):
        self.sent_count = self.billed_count = 0
        self._api = api
        self._token = api.create_token("billing", f"--tenant={BILLED_TENANT}", "--scope=usage:read")
        self._query = ""
        guest = taps.add_tap_guest(cluster, cleanup, BILLED_TENANT)
        taps.attach_guest(cluster, BILLED_TENANT)
        self._client = cluster.create_socket(guest, socket.SOCK_DGRAM)
        self._servers = [cluster.create_socket("internet", socket.SOCK_DGRAM) for _ in range(40)]
        for index, server in enumerate(self._servers):
            server.bind((f"203.0.113.{10 + index}", 7100))

    def send_datagrams(self):
        for server in self._servers:
            self._client.sendto(b"x", server.getsockname())
            assert server.recv(1) == b"x"
            self.sent_count += 1

    def read_page(self):
        """Returns whether every datagram has been billed."""
        status, page = self._api.send_request("GET", f"/v1/usage{self._query}", token=self._token)
        assert status in (200, 503), page
        if status == 200:
            self._query = f"?cursor={page['resume_cursor']}"
            self.billed_count += sum(record["outbound_packets"] for record in page["records"])
        assert self.billed_count <= self.sent_count
        return self.billed_count == self.sent_count


def describe_records(cluster):
    return (cluster.run_json("policy", "list"),
            cluster.run_json("api", "token", "list"),
            cluster.run_json("tenant", "show", 2)["session_cap"],
            [(vm["id"], vm["host"], vm["state"]) for vm in cluster.run_json("vm", "list")["vms"]])


def name_host_tokens(cluster):
    """The hosts of a local cluster have the shards' token."""
    for path in cluster.state_directory.rglob("operator.toml"):
        path.write_text(re.sub(r"^admin_token_file.*\n", r"\g<0>host_\g<0>", path.read_text(),
                               flags=re.MULTILINE))


def restart_nodes(cluster, names, signal_number):
    for name in names:
        os.kill(cluster.describe_node(name)["pid"], signal_number)
    wait_until(lambda: all(cluster.describe_node(name)["state"] != "running" for name in names),
               f"{names} have exited", timeout_s=60)
    for name in names:
        cluster.start_node(name)
        assert Path(f"/proc/{cluster.describe_node(name)['pid']}/exe").samefile(BINARY)
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "`status --check` succeeds", timeout_s=60)


@pytest.mark.parametrize("fabric, steps, signal_number", [
    ("router", [[name] for name in (*SHARDS, "router-0", "router-1", "host-0", "host-1", "api-0")],
     signal.SIGTERM),
    ("bgp", [[name] for name in ("api-0", "host-0", *SHARDS, "host-1")], signal.SIGTERM),
    # Only here must the new processes continue from the old ones' tables.
    ("router", [SHARDS, ["host-0", "host-1"], ["router-0"], ["router-1"], ["api-0"]],
     signal.SIGKILL),
], ids=["shards-first", "shards-last-on-bgp", "shards-at-once"])
def test_upgrade_keeps_connections_records_and_usage(tmp_path, fabric, steps, signal_number):
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(tmp_path / "cluster", RELEASED_BINARY)
        cleanup.callback(cluster.stop)
        cluster.start(add_small_tables({}, fabric), fabric=fabric)
        billing = BillingClient(cluster, cleanup, Api(cluster))
        billing.send_datagrams()
        cluster.run("policy", "add", "--default", "deny", "tcp", "--port=25")
        cluster.run("tenant", "set", 2, "--session-cap=1000")
        cluster.run("address", "add", "198.18.128.0/28", "--dedicated", "--wait")
        cluster.run("address", "allocate", "--tenant=1", f"--address={DEDICATED_ADDRESS}", "--wait")
        guest = taps.add_tap_guest(cluster, cleanup, 7)
        taps.attach_guest(cluster, 7)
        guest_client, guest_server = taps.connect_pair(cluster, guest)
        traffic = Traffic(cluster)
        cleanup.callback(traffic.stop)
        busy_flows = traffic.open_flows(60, interval_s=0.1)
        traffic.open_flows(100)
        records = describe_records(cluster)
        wait_until(billing.read_page, "the first minute is billed", timeout_s=90)

        cluster.command[0] = str(BINARY)
        name_host_tokens(cluster)
        for names in steps:
            restart_nodes(cluster, names, signal_number)
            traffic.open_flows(16)
            traffic.audit_flows(busy_flows, max_gap_s=3 if len(names) == 1 else 60)
            traffic.reset_statistics()
            billing.send_datagrams()
            billing.read_page()

        traffic.audit_flows()
        assert_delivery(guest_server, guest_client)
        assert_delivery(guest_client, guest_server)
        cluster.run("vm", "refresh")
        assert describe_records(cluster) == records
        assert {flow.public_endpoint[0] for flow in traffic.open_flows(8, vms=TENANT_1_VMS)} == {
            DEDICATED_ADDRESS}
        with pytest.raises(OSError, match="No route to host"):
            cluster.create_socket(guest).connect((SERVER_ADDRESS, 25))
        wait_until(billing.read_page, "every datagram is billed", timeout_s=150)
        usage = cluster.run_json("tenant", "usage", BILLED_TENANT)
        assert usage["outbound_packets"] == billing.sent_count
