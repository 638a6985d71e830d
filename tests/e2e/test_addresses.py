"""Dedicated, added and drained addresses, with the procedures of docs/operations.md."""

import math
import re
import time

import pytest

from harness.api import Api
from harness.cluster import REPOSITORY, SERVER_ADDRESS
from harness.waiting import wait_until

# Sessions of closed connections end after this long.
SHORT_CLOSE = {"timeouts.tcp_closed": "2s"}


def run_procedure(cluster, heading):
    """Yields the JSON result of each `shardnat` command in that section of the manual."""
    section = (REPOSITORY / "docs/operations.md").read_text().split(f"## {heading}\n")[1]
    for command in re.findall(r"^shardnat (.*?) *(?:#.*)?$", section.split("\n## ")[0], re.M):
        yield cluster.run_json(*command.split())


def open_tcp_flows(traffic, tenant, count=20):
    return traffic.open_flows(count, protocols=["tcp"], vms=[f"vm-{tenant}-0"])


def get_addresses(flows):
    return {flow.public_endpoint[0] for flow in flows}


def describe_address(cluster, address):
    rows = cluster.run_json("address", "list")["addresses"]
    return next(row for row in rows if row["address"] == address)


def test_allowlist_a_tenant_and_retire_its_address(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=7, settings=SHORT_CLOSE)
    traffic = start_traffic(cluster)
    shared_flows = open_tcp_flows(traffic, 7)
    _, allocation, listing = run_procedure(cluster, "Allowlist a tenant")
    [address] = allocation["addresses"]
    assert [(row["address"], row["tenant"], row["state"]) for row in listing["addresses"]] == [
        (address, 7, "active")]
    flows = open_tcp_flows(traffic, 7)
    assert get_addresses(flows) == {address}
    assert address not in get_addresses(shared_flows + open_tcp_flows(traffic, 1))
    assert describe_address(cluster, address)["session_count"] == len(flows)
    trace = cluster.run_json("trace", "--tenant", 7, "tcp", "10.0.0.2:1", f"{SERVER_ADDRESS}:1")
    assert (trace["result"], trace["slice"]) == ("admitted", listing["addresses"][0]["slice"])
    use_time = time.time()
    assert cluster.run_json("session", "whois", address)["tenant"] == 7
    assert "only drained" in cluster.run("address", "drain", address, check=False).stderr

    steps = run_procedure(cluster, "Retire an address")
    [replacement] = next(steps)["addresses"]
    assert next(steps)["state"] == "draining"
    assert get_addresses(open_tcp_flows(traffic, 7)) == {replacement}
    result = cluster.run("address", "drain", address, "--wait", "--timeout=300ms", check=False)
    assert result.returncode == 1 and f"{len(flows)} sessions remain" in result.stderr
    traffic.audit_flows()
    traffic.close_flows(flows)
    [release] = steps
    assert (release["address"], release["state"], release["tenant"]) == (address, "drained", None)
    assert cluster.run_json("session", "whois", address)["result"] == "unbound"
    assert cluster.run_json("session", "whois", address, "--at", f"{use_time:.3f}")["tenant"] == 7


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_addresses_survive_a_crash_and_the_removal_of_their_shard(start_cluster, start_traffic,
                                                                  fabric):
    cluster = start_cluster(fabric=fabric, hosts=1, map_delay="1h", settings=SHORT_CLOSE)
    traffic = start_traffic(cluster)
    # The second prefix joins the groups of the first.
    for prefix in ("198.18.128.0/28", "198.18.200.0/30"):
        cluster.run("address", "add", prefix, "--dedicated", "--wait")
    assert sum(row["kind"] == "dedicated" for row in cluster.get_status()["slices"]) == 4
    address = "198.18.200.2"
    cluster.run("address", "allocate", "--tenant", 1, "--address", address, "--wait")
    owner = describe_address(cluster, address)["owner"]
    cluster.run("shard", "drain", owner, "--wait")
    flows = traffic.open_flows(40, interval_s=0.05, vms=["vm-1-0"])
    open_second = math.ceil(time.time())
    wait_until(lambda: time.time() > open_second + 1, "a whole second of the flow has passed")
    cluster.run("shard", "remove", owner, "--wait")
    cluster.stop_node(owner)

    successor = describe_address(cluster, address)["owner"]
    cluster.crash_node(successor)
    cluster.wait_until_healthy(without=[successor])
    flows += traffic.open_flows(40, vms=["vm-1-0"])
    traffic.audit_flows()
    assert get_addresses(flows) == {address}
    endpoint = "{}:{}".format(*flows[0].public_endpoint)
    for options in ([], ["--at", open_second], ["--at", int(time.time()) - 1]):
        assert cluster.run_json("session", "whois", endpoint, *options)["vm"] == 1000


def test_shared_addresses_are_added_and_drained_and_a_full_one_refuses(start_cluster,
                                                                       start_traffic):
    cluster = start_cluster(shards=2, hosts=1, addresses_per_shard=2,
                            settings={"ports.first": 2000, "ports.last": 2049})
    traffic = start_traffic(cluster)
    [drained, *_] = get_addresses(open_tcp_flows(traffic, 1))
    cluster.run("address", "add", "198.18.128.0/30", "--shared", "--wait")
    assert cluster.run_json("address", "drain", drained)["state"] == "draining"
    addresses = get_addresses(open_tcp_flows(traffic, 1, 100))
    assert drained not in addresses and any(row.startswith("198.18.128.") for row in addresses)
    assert cluster.run_json("address", "undrain", drained, "--wait")["state"] == "active"
    assert "is shared" in cluster.run("address", "release", drained, check=False).stderr
    assert "give a port" in cluster.run("session", "whois", drained, check=False).stderr

    cluster.run("address", "add", "198.18.129.0/32", "--dedicated")
    cluster.run("address", "allocate", "--tenant", 2, "--wait")
    assert get_addresses(open_tcp_flows(traffic, 2, 50)) == {"198.18.129.0"}
    with pytest.raises(OSError, match="No route to host"):
        cluster.create_socket("vm-2-0").connect((SERVER_ADDRESS, 80))
    assert cluster.run_json("tenant", "show", 2)["refused"]["dedicated_ports_exhausted"] == 1
    trace = cluster.run_json("trace", "--tenant", 2, "tcp", "10.0.0.2:1", f"{SERVER_ADDRESS}:1")
    assert (trace["result"], trace["reason"]) == ("refused", "dedicated_ports_exhausted")
    assert [row["slices"] for row in cluster.get_status()["problems"]
            if row["kind"] == "ports_low"] == [["198.18.129.0/32"]]
    traffic.audit_flows()


def test_api_repeats_writes_and_shows_a_tenant_only_its_addresses(start_cluster):
    api = Api(start_cluster(shards=2, hosts=1))
    for _ in range(2):
        assert api.send_request("PUT", "/v1/prefixes/198.18.128.0/29",
                                {"kind": "dedicated"})[0] == 200
        changes = [api.send_request("PUT", f"/v1/tenants/{tenant}/addresses", {"count": 3})[1]
                   for tenant in (1, 2)]
        assert [(len(row["addresses"]), row["pending_slices"]) for row in changes] == [(3, [])] * 2
    assert api.send_request("PUT", "/v1/prefixes/198.18.128.0/28", {"kind": "shared"})[0] == 409
    assert api.send_request("PUT", "/v1/tenants/3/addresses", {"count": 3})[0] == 409
    assert len(api.list_items("addresses", "limit=7")) == 2 * 16 + 8

    own, foreign = (change["addresses"][0]["address"] for change in changes)
    token = api.create_token("tenant-1", "--tenant=1", "--scope=addresses:read")
    assert api.list_items("addresses", "limit=2", token) == changes[0]["addresses"]
    assert [api.send_request("GET", f"/v1/addresses/{address}", token=token)[0]
            for address in (own, foreign, "198.18.0.1", "192.0.2.1")] == [200, 404, 404, 404]
    assert api.send_request("GET", "/v1/addresses?tenant=2", token=token)[0] == 403
    assert api.send_request("DELETE", f"/v1/tenants/1/addresses/{own}", token=token)[0] == 403

    for address in (own, foreign, own):
        assert api.send_request("DELETE", f"/v1/tenants/1/addresses/{address}")[0] == 200
    wait_until(lambda: api.send_request("GET", f"/v1/addresses/{own}")[1]["state"] == "free",
               "the release has ended")
    assert api.send_request("GET", f"/v1/whois?public={foreign}")[1]["tenant"] == 2
