"""The bytes and packets that the shards count, against those that the endpoints count."""

import json
import shutil
import socket
import time

import pytest

from harness.api import Api
from harness.cluster import SERVER_ADDRESS
from harness.flow import MESSAGE_SIZE
from harness.waiting import wait_until

FIELDS = ("outbound_bytes", "inbound_bytes", "outbound_packets", "inbound_packets")
HEADER_SIZE = 28  # IP and UDP.


class Echo:
    """UDP flows of one VM to many servers, with the counts that the shards must have."""

    def __init__(self, cluster, vm, port):
        self.expected = dict.fromkeys(FIELDS, 0)
        self._client = cluster.create_socket(vm, socket.SOCK_DGRAM)
        self._servers = [cluster.create_socket("internet", socket.SOCK_DGRAM) for _ in range(40)]
        for index, server in enumerate(self._servers):
            server.bind((f"203.0.113.{10 + index}", port))

    def exchange_datagrams(self, round_count=5):
        for server in self._servers * round_count:
            self._client.sendto(bytes(300), server.getsockname())
            server.sendto(bytes(1000), server.recvfrom(2000)[1])
            self._client.recv(2000)
            for field, count in zip(FIELDS, (300 + HEADER_SIZE, 1000 + HEADER_SIZE, 1, 1)):
                self.expected[field] += count


def select_counts(usage):
    return {field: usage[field] for field in FIELDS}


def read_usage(cluster, tenant, *options):
    return select_counts(cluster.run_json("tenant", "usage", tenant, *options))


def read_incomplete_usage(cluster, silent_shard):
    """Returns the counts of tenant 1 until now, which cannot be known to be complete."""
    result = cluster.run("tenant", "usage", 1, "--json", check=False)
    assert result.returncode == 1 and "the usage may be incomplete" in result.stderr
    usage = json.loads(result.stdout)
    assert usage["silent_shards"] == [silent_shard]
    return select_counts(usage)


def read_server_counts(cluster):
    """Returns the totals of the counters `outbound` and `inbound` in the namespace `internet`."""
    objects = json.loads(cluster.run_in("internet", "nft", "--json", "list", "counters").stdout)
    return {f"{counter['name']}_{unit}": counter[unit]
            for entry in objects["nftables"] if (counter := entry.get("counter"))
            for unit in ("bytes", "packets")}


def test_counts_equal_those_of_the_server(cluster):
    cluster.run_in("internet", "nft", """
        table ip usage {
          counter outbound {}
          counter inbound {}
          chain arrivals {
            type filter hook prerouting priority -500; ip saddr 198.18.0.0/16 counter name outbound
          }
          chain departures {
            type filter hook postrouting priority 500; ip daddr 198.18.0.0/16 counter name inbound
          }
        }""")
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 7000))
    listener.listen()
    client = cluster.create_socket("vm-1-0")
    client.connect((SERVER_ADDRESS, 7000))
    server = listener.accept()[0]
    for _ in range(500):
        for sender, receiver, size in ((client, server, 100), (server, client, 1200)):
            sender.sendall(bytes(size))
            receiver.recv(size, socket.MSG_WAITALL)
    echo = Echo(cluster, "vm-1-1", 7000)
    echo.exchange_datagrams()
    cluster.run_in("vm-1-0", "ping", "-c3", "-i0.01", SERVER_ADDRESS)
    cluster.run("policy", "add", "--default", "deny", "udp", "--port=9")
    cluster.create_socket("vm-1-0", socket.SOCK_DGRAM).sendto(b"refused", (SERVER_ADDRESS, 9))
    wait_until(lambda: read_usage(cluster, 1) == read_server_counts(cluster), "the counts agree", 5)

    vms = cluster.run_json("tenant", "usage", 1, "--by=vm")["vms"]
    assert [vm["vm"] for vm in vms] == [1000, 1001] and select_counts(vms[1]) == echo.expected
    nothing = dict.fromkeys(FIELDS, 0)
    assert read_usage(cluster, 2) == read_usage(cluster, 1, "--to", time.time() - 300) == nothing
    assert read_usage(cluster, 1, "--from", time.time() + 60) == nothing
    result = cluster.run("tenant", "usage", 1, "--from", time.time() - 200 * 86400, check=False)
    assert result.returncode == 1 and "usage.retention_days" in result.stderr
    cluster.run("vm", "detach", 1001)
    assert cluster.run_json("tenant", "usage", 1, "--by=vm")["vms"][1] == vms[1]


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_counts_survive_a_stop_and_the_loss_of_every_disk_in_turn(start_cluster, fabric):
    cluster = start_cluster(shards=3, fabric=fabric)
    echo = Echo(cluster, "vm-1-0", 7000)
    echo.exchange_datagrams()
    cluster.stop_node("shard-2")
    assert read_incomplete_usage(cluster, "shard-2") == echo.expected
    cluster.start_node("shard-2")
    cluster.wait_until_healthy()
    echo.exchange_datagrams()
    time.sleep(6)  # A crash may lose up to 10 s.
    for shard in ("shard-0", "shard-1", "shard-2"):
        cluster.crash_node(shard)
        shutil.rmtree(cluster.state_directory / f"nodes/{shard}/flow-log")
        assert read_incomplete_usage(cluster, shard) == echo.expected
        cluster.start_node(shard)
        wait_until(lambda: cluster.get_status()["state"] == "healthy", "it has caught up")
    for shard in ("shard-0", "shard-1"):
        cluster.crash_node(shard)
    result = cluster.run("tenant", "usage", 1, check=False)
    assert result.returncode == 1 and "the usage may be incomplete" in result.stderr


def test_removal_waits_until_another_shard_has_the_counts(start_cluster):
    cluster = start_cluster(shards=4)
    echo = Echo(cluster, "vm-1-0", 7000)
    echo.exchange_datagrams(1)
    cluster.run("vm", "detach", 1000)
    assert read_usage(cluster, 1) == echo.expected

    def find_partner():
        files = cluster.state_directory.glob("nodes/shard-[012]/flow-log/**/shard-3.*")
        return next((file.relative_to(cluster.state_directory).parts[1] for file in files), None)

    partner = wait_until(find_partner, "shard-3 has copied its counts")
    for shard in ("shard-3", partner):
        cluster.run("shard", "drain", shard, "--wait")
    cluster.partition_nodes([partner], list({"shard-0", "shard-1", "shard-2"} - {partner}))
    cluster.run("shard", "remove", "shard-3")
    cluster.crash_node("shard-3")
    result = cluster.run("shard", "remove", partner, check=False)
    assert result.returncode == 1 and "could lose usage counts" in result.stderr
    cluster.heal_partitions()
    cluster.run("shard", "drain", partner, "--wait")  # It is the only spare buddy.
    cluster.run("shard", "remove", partner)
    cluster.crash_node(partner)
    assert read_usage(cluster, 1) == echo.expected


def test_replay_adds_nothing(start_cluster, start_traffic):
    cluster = start_cluster(shards=3)
    traffic = start_traffic(cluster)
    flows = traffic.open_flows(24, 0.02, vms=["vm-1-0"], protocols=["udp"])
    for node in ("shard-0", "router-0"):
        cluster.pause_node(node)
        cluster.partition_nodes([node], [other for other in (
            "shard-0", "shard-1", "shard-2", "router-0", "router-1", "host-0") if other != node])
        time.sleep(1)
        cluster.heal_partitions()
        cluster.resume_node(node)
        cluster.wait_until_healthy()
    traffic.stop()
    usage = read_usage(cluster, 1)
    status = cluster.wait_until_healthy()
    replay_count = sum(node["counters"]["frames_replayed"]
                       for role in ("hosts", "routers", "shards") for node in status[role])
    assert replay_count > 0
    copied_bytes = sum(sum(shard["copied_bytes"].values()) for shard in status["shards"])
    # A delivered packet goes unbilled only if a copy has replaced it.
    copy_counts = {"outbound": copied_bytes // (MESSAGE_SIZE + HEADER_SIZE),
                   "inbound": replay_count}
    for direction, copy_count in copy_counts.items():
        sent_count = sum(getattr(flow, direction).sent_count for flow in flows)
        # The replies that the stopped router loses reach no shard.
        lost_count = sum(len(getattr(flow, direction).missing) for flow in flows)
        assert lost_count < sent_count / 2
        min_count = sent_count - lost_count - min(copy_count, replay_count)
        assert min_count <= usage[f"{direction}_packets"] <= sent_count
        # This bound does not depend on the gateway's own counters.
        assert usage[f"{direction}_packets"] > 0.9 * (sent_count - lost_count)


def test_cursor_returns_each_complete_minute_once(start_cluster):
    cluster = start_cluster(shards=3)
    api = Api(cluster)
    token = api.create_token("tenant-2", "--tenant=2", "--scope=usage:read")
    echoes = {vm: Echo(cluster, f"vm-{vm // 1000}-{vm % 1000}", vm) for vm in (1000, 1001, 2000)}
    for echo in echoes.values():
        echo.exchange_datagrams(1)
    totals = {vm: dict.fromkeys(FIELDS, 0) for vm in echoes}
    query = ["limit=1"]

    def read_next_page():
        status, page = api.send_request("GET", f"/v1/usage?{query[0]}")
        assert status == 200, page
        query[0] = f"limit=1&cursor={page['resume_cursor']}"
        for record in page["records"]:
            for field in FIELDS:
                totals[record["vm"]][field] += record[field]
        return page

    expected = {vm: echo.expected for vm, echo in echoes.items()}
    wait_until(lambda: read_next_page() and totals == expected, "the minute is complete", 75)
    assert read_next_page()["next_cursor"] is None and totals == expected
    all_records = api.send_request("GET", "/v1/usage")[1]["records"]
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    assert api.send_request("GET", "/v1/usage")[1]["records"] == all_records

    own_records = [record for record in all_records if record["tenant"] == 2]
    assert api.send_request("GET", "/v1/usage", token=token)[1]["records"] == own_records
    own_usage = api.send_request("GET", f"/v1/tenants/2/usage?to={all_records[-1]['to']}",
                                 token=token)[1]
    assert select_counts(own_usage) == expected[2000]
    for path in ("/v1/usage?tenant=1", "/v1/tenants/1/usage"):
        assert api.send_request("GET", path, token=token)[0] == 403
    for cursor, cause in (("0.0.0.0", "cursor is not"), ("1.60.0.0", "usage.retention_days")):
        status, error = api.send_request("GET", f"/v1/usage?cursor={cursor}")
        assert status == 400 and cause in error["error"]
