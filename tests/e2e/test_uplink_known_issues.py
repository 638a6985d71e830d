"""Expected failures of shards whose gateway does not answer their pings."""

import json
import time

import pytest

from harness.cluster import XDP_OPTIONS
from harness.known_issues import check_promise, known_issue
from harness.waiting import wait_until


def drop_pings(cluster, shard, period):
    """The border router ignores one in `period` of the shard's echo requests."""
    match = f"ip saddr {cluster.describe_node(shard)['address']} icmp type echo-request"
    cluster.run_in("border-0", "nft", f"""add table ip fault
        add chain ip fault input {{ type filter hook input priority 0; }}
        add rule ip fault input {match} numgen inc mod {period} 0 drop""")
    wait_until(lambda: cluster.get_node_status(shard).get("uplink_problem"),
               f"{shard} reports its uplink")


@known_issue("an owner that must leave still refuses to hand over to an impaired buddy")
def test_shard_is_evacuated_to_shards_that_lose_pings(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    for shard in ("shard-1", "shard-2"):
        drop_pings(cluster, shard, period=3)
    result = cluster.run("shard", "evacuate", "shard-0", "--wait", "--timeout=5s", check=False)
    check_promise(result.returncode == 0, result.stderr)


@pytest.mark.skipif(bool(XDP_OPTIONS), reason="the BGP fabric requires XDP")
@known_issue("the demoted owner exports the same metric as its buddy")
def test_buddy_outranks_an_owner_without_an_uplink_while_etcd_is_down(start_cluster):
    cluster = start_cluster(fabric="bgp", shards=2, hosts=1, tenants=1)
    row = cluster.wait_until_healthy()["slices"][0]

    def get_metric(shard):
        output = cluster.run_in(shard, "ip", "-json", "route", "show", "table", 74, row["prefix"])
        return min(route["metric"] for route in json.loads(output.stdout))

    cluster.crash_node("etcd-0")
    drop_pings(cluster, row["owner"], period=1)
    wait_until(lambda: get_metric(row["owner"]) >= get_metric(row["buddy"]),
               "the owner has lowered its preference")
    time.sleep(1)
    check_promise(get_metric(row["owner"]) > get_metric(row["buddy"]), "the metrics are equal")
