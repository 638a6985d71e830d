"""`shardnat dashboard` in headless Chromium."""

import re
import signal
from pathlib import Path

import pytest

from harness.dashboard import open_page
from harness.waiting import wait_until

PHONE_WIDTH = 390
# Less than the 5 s for which a read of etcd can block.
FRESHNESS_S = 4


@pytest.fixture
def page(cluster, cleanup):
    page = cleanup.enter_context(open_page(cluster))
    wait_for_state(page, "healthy")
    return page


def wait_for_state(page, state, timeout_s=30):
    wait_until(lambda: page.get_text("#health") == state, f"the state is {state}", timeout_s)


def assert_page_fits_phone(page, width=PHONE_WIDTH):
    """No element extends beyond the viewport, and none hides a part of its content."""
    page.set_viewport(width, 844)
    assert page.browser.execute_script("""
        return [...document.querySelectorAll('html, body *')]
            .filter(element => element.getBoundingClientRect().right > arguments[0] ||
                               element.scrollWidth > element.clientWidth + 1)
            .map(element => element.outerHTML.slice(0, 80))
        """, width) == []


def test_page_follows_cluster_without_reload(cluster, traffic, page):
    cluster.run("tenant", "set", 2, "--session-cap", 5000)
    traffic.open_flows(120)
    page.wait_for_text("#traffic", "Sessions\n120")
    page.wait_for_text("#tenants", "2\t60\t5,000")
    first_slice = cluster.get_status()["slices"][0]
    page.wait_for_text("#shard-0", f"{first_slice['prefix']}\tshard-0\t{first_slice['buddy']}")

    cluster.crash_node("shard-1")
    page.wait_for_text("#shard-1 .badge", "down")
    page.wait_for_text("#failovers", "takeover: 4 slices")
    wait_for_state(page, "warning")
    cluster.run("shard", "drain", "shard-2")
    page.wait_for_text("#shard-2", "left: not safe to stop")
    cluster.crash_node("host-1")
    wait_for_state(page, "critical")
    assert page.list_texts("#summary .down") == ["shard-1 down", "host-1 down"]
    assert_page_fits_phone(page)

    urls = page.browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert urls and all(url.startswith(page.browser.current_url) for url in urls)
    page.server.kill()
    wait_for_state(page, "disconnected")


def test_packet_rate_includes_the_fast_path(traffic, page):
    traffic.open_flows(20, interval_s=0.1, protocols=["udp"])  # 400 packets/s.

    def shows_rate():
        match = re.search(r"New flows/s\n0\s+Packets/s\n(\d+)\s", page.get_text("#traffic"))
        return match and 300 <= int(match[1]) <= 500

    wait_until(shows_rate, "the page shows about 400 packets/s")


def test_samples_stay_current_without_etcd_and_are_marked_stale_without_the_server(
        cluster, traffic, page):
    cluster.run("tenant", "set", 2, "--session-cap", 5000)
    cluster.pause_node("etcd-0")
    page.wait_for_text("#summary", "etcd down")
    for session_count in (40, 80):
        traffic.open_flows(40)
        page.wait_for_text("#traffic", f"Sessions\n{session_count}", FRESHNESS_S)
    page.wait_for_text("#tenants", "2\t40\t5,000", FRESHNESS_S)
    assert page.get_text("#health") == "warning" and page.get_text("#stale-notice") == ""
    cluster.resume_node("etcd-0")
    wait_for_state(page, "healthy")

    page.server.send_signal(signal.SIGSTOP)
    wait_for_state(page, "stale", timeout_s=FRESHNESS_S + 2)
    assert re.match(r"This sample is \d+ s old", page.get_text("#stale-notice"))
    page.server.send_signal(signal.SIGCONT)
    wait_for_state(page, "healthy")
    assert page.get_text("#stale-notice") == ""


def test_blocked_drain_is_unfinished_and_not_safe_to_stop(start_cluster, cleanup):
    cluster = start_cluster(shards=3)
    page = cleanup.enter_context(open_page(cluster))
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    cluster.run("shard", "drain", "shard-1")
    page.wait_for_text("#problems", "cannot finish until two other shards are active")
    assert re.search(r"0 sessions and \d+ replicas left: not safe", page.get_text("#shard-1"))
    assert page.browser.execute_script(
        "const bar = document.querySelector('#shard-1 .progress .bar');"
        "return bar.firstChild.offsetWidth / bar.offsetWidth") < 0.9

    cluster.start_node("shard-0")
    wait_until(lambda: page.get_text("#shard-1 .badge") == "drained", "the drain has finished")
    assert page.get_text("#shard-1").endswith("\nsafe to stop")


def test_handoffs_do_not_displace_a_crash_and_an_evacuation_ends(start_cluster, cleanup):
    cluster = start_cluster(shards=8)
    page = cleanup.enter_context(open_page(cluster))
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    page.wait_for_text("#failovers", "shard-0 is silent")
    for index in range(1, 6):
        cluster.run("shard", "evacuate", f"shard-{index}", "--wait")
    wait_until(lambda: page.get_text("#shard-5 .badge") == "evacuated", "the evacuation has ended")
    assert page.get_text("#shard-5").endswith("\nsafe to stop")
    page.wait_for_text("#handoffs", "shard-5 has handed")
    assert "shard-0 is silent" in page.get_text("#failovers")


def test_refused_tenant_is_listed_before_the_ten_largest(start_cluster, start_traffic, cleanup):
    cluster = start_cluster(shards=2, hosts=1, tenants=12)
    page = cleanup.enter_context(open_page(cluster))
    traffic = start_traffic(cluster)
    cluster.run("tenant", "set", 12, "--session-cap", 1)
    traffic.open_flows(44, vms=[f"vm-{tenant}-0" for tenant in range(1, 12)])

    def is_listed_as_refused():
        traffic.open_flows(1, vms=["vm-12-0"], wait=False)
        return re.search(r"Refused\n12\t1\t1\t\d+ session_cap \(now\)", page.get_text("#tenants"))

    wait_until(is_listed_as_refused, "tenant 12 is in the first row", interval_s=0.3)
    assert len(page.list_texts("#tenants tr")) == 12
    assert_page_fits_phone(page)


def test_failures_among_64_shards_are_grouped_on_the_first_screen(start_cluster, cleanup):
    # Rare heartbeats and long timeouts let 64 idle shards share two CPUs.
    cluster = start_cluster(shards=64, addresses_per_shard=4, settings={
        "failover.shard_heartbeat_interval": "125ms", "failover.shard_heartbeat_misses": 7,
        "failover.ack_timeout": "2s", "process.nice": 0})
    page = cleanup.enter_context(open_page(cluster))
    cluster.pause_node("shard-61")
    cluster.partition_nodes(["router-1"], [f"shard-{index}" for index in range(64)])
    page.wait_for_text("#problems", "router-1: no packets pass between it and "
                                    "shard-0, shard-1, shard-2 and 60 more")
    wait_for_state(page, "warning")
    assert "shard-61 down" in page.list_texts("#summary .down")
    assert len(page.list_texts("#shards article")) == 64
    assert_page_fits_phone(page)
    assert page.browser.execute_script(
        "return document.querySelector('#problems').getBoundingClientRect().bottom < innerHeight")


def test_configured_text_is_not_parsed_as_markup(cluster, page):
    config_path = Path(cluster.describe_node("shard-0")["config_file"])
    lines = [line for line in config_path.read_text().splitlines() if "failure_domain" not in line]
    config_path.write_text("\n".join(['failure_domain = "<b>rack</b>"', *lines]))
    cluster.stop_node("shard-0")
    cluster.start_node("shard-0")
    page.wait_for_text("#shard-0", "domain <b>rack</b>")


def test_address_other_than_loopback_requires_token(cluster):
    result = cluster.run_in("operator", *cluster.command, "dashboard", "--listen=0.0.0.0:7080",
                            check=False)
    assert result.returncode == 1
    assert "token" in result.stderr
