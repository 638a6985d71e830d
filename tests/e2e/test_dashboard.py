"""`shardnat dashboard` in headless Chromium."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.waiting import wait_until


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for flag in ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                 "--disable-background-networking", "--disable-component-update", "--disable-sync",
                 "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def dashboard(cluster, browser, cleanup):
    """The dashboard's process, with its page open in the browser."""
    process = cleanup.enter_context(subprocess.Popen(
        [*cluster.command, "dashboard", "--listen=127.0.0.1:0", "--json"], stdout=subprocess.PIPE))
    cleanup.callback(process.kill)
    browser.get(json.loads(process.stdout.read1())["url"])
    return process


def wait_for_text(browser, selector, expected):
    script = "return document.querySelector(arguments[0])?.innerText ?? ''"
    wait_until(lambda: expected in browser.execute_script(script, selector),
               f"{selector} contains {expected!r}")


def test_page_follows_cluster_without_reload(cluster, traffic, browser, dashboard):
    wait_for_text(browser, "#health.ok", "healthy")
    cluster.run("tenant", "set", 2, "--session-cap", 5000)
    traffic.open_flows(120)
    wait_for_text(browser, "#totals", "Sessions\n120")
    wait_for_text(browser, "#tenants", "2\t60\t5,000")
    first_slice = cluster.get_status()["slices"][0]
    wait_for_text(browser, "#shard-0", f"{first_slice['prefix']}\tshard-0\t{first_slice['buddy']}")

    cluster.crash_node("shard-1")
    wait_for_text(browser, "#shard-1 .badge", "down")
    wait_for_text(browser, "#owner-changes", "takeover")
    cluster.run("shard", "drain", "shard-2")
    wait_for_text(browser, "#shard-2", "sessions left")

    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert urls and all(url.startswith(browser.current_url) for url in urls)
    dashboard.kill()
    wait_for_text(browser, "#health", "disconnected")


def test_configured_text_is_not_parsed_as_markup(cluster, browser, dashboard):
    config_path = Path(cluster.describe_node("shard-0")["config_file"])
    lines = [line for line in config_path.read_text().splitlines() if "failure_domain" not in line]
    config_path.write_text("\n".join(['failure_domain = "<b>rack</b>"', *lines]))
    cluster.stop_node("shard-0")
    cluster.start_node("shard-0")
    wait_for_text(browser, "#shard-0", "domain <b>rack</b>")


def test_address_other_than_loopback_requires_token(cluster):
    result = cluster.run_in("operator", *cluster.command, "dashboard", "--listen=0.0.0.0:7080",
                            check=False)
    assert result.returncode == 1
    assert "token" in result.stderr
