"""The dashboard marks partial figures, and shows counts where they belong."""

import re
import socket

from harness.cluster import SERVER_ADDRESS
from harness.dashboard import open_page
from harness.waiting import wait_until
from test_dashboard import assert_page_fits_phone


def test_figures_that_omit_a_silent_shard_are_marked(start_cluster, start_traffic, cleanup):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    start_traffic(cluster).open_flows(24, interval_s=0.1, protocols=["udp"])
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    page = cleanup.enter_context(open_page(cluster))
    page.wait_for_text("#tenants", "none\tunknown")
    page.wait_for_text("#tenants", "refusals of silent shards may be missing")
    cluster.crash_node("etcd-0")
    cluster.crash_node("shard-1")
    page.wait_for_text("#billed-traffic", "≥")


def test_restarted_shard_has_no_rate_from_its_predecessors_counts(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    sender = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 7000))
    server.settimeout(10)
    sender.sendto(b"x", (SERVER_ADDRESS, 7000))
    server.recv(1)
    cluster.pause_node("etcd-0")
    for shard in ("shard-0", "shard-1"):
        cluster.run("cluster", "kill", shard)
    for _ in range(20):
        sender.sendto(bytes(1000), (SERVER_ADDRESS, 7000))
        server.recv(1000)
    cluster.resume_node("etcd-0")
    for shard in ("shard-0", "shard-1"):
        cluster.start_node(shard)
    rates = []

    def has_rates():
        reports = [cluster.get_node_status(shard) for shard in ("shard-0", "shard-1")]
        rates.extend(row for report in reports for row in report.get("busiest_tenants", []))
        return rates or all(report.get("has_tenant_rates") for report in reports)

    wait_until(has_rates, "the shards have measured their rates")
    assert rates == []


def test_added_addresses_and_a_stopped_drained_shard(start_cluster, start_traffic, cleanup):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    page = cleanup.enter_context(open_page(cluster))
    for prefix in ("198.18.128.0/32", "198.18.129.0/32"):
        cluster.run("address", "add", prefix, "--dedicated")
    cluster.run("address", "allocate", "--tenant=1", "--address=198.18.129.0", "--wait")
    # Earlier flows are referred by their homes, and a home's drain waits until they end.
    wait_until(lambda: any(shard["counters"]["tenant_homed"]
                           for shard in cluster.get_status()["shards"]),
               "the address's group admits the tenant's flows alone")
    start_traffic(cluster).open_flows(6)
    wait_until(lambda: re.search(r"198\.18\.129\.0/32\s+shard-\d\s+shard-\d\s+6\s",
                                 page.get_text("#addresses")), "the sessions are beside the prefix")
    page.wait_for_text("#shards", "· 6 sessions")
    cluster.run("shard", "drain", "shard-2", "--wait")
    cluster.stop_node("shard-2")
    page.wait_for_text("#shard-2", "stopped")
    assert page.get_text("#shard-2 .badge") == "drained"
    assert page.list_texts("#summary .down") == []
    for width in (320, 360):
        assert_page_fits_phone(page, width)
