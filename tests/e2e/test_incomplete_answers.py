"""An answer is complete after a fault, or says that it may not be."""

import json
import os
import shutil
import signal
import tomllib
from pathlib import Path

from harness.admin_proxy import delay_first_response
from harness.api import Api
from harness.known_issues import check_promise, known_issue
from harness.waiting import wait_until
from test_api import remove_node
from test_session_history import open_udp_flows, wait_for_history

SHARDS = ("shard-0", "shard-1", "shard-2")


def test_events_say_that_they_may_omit_a_registered_host_without_etcd(start_cluster):
    cluster = start_cluster(shards=2, routers=1, hosts=1, tenants=1)
    api = Api(cluster)
    token = api.create_token("host-0", "--host=host-0", "--address",
                             cluster.describe_node("host-0")["address"])
    host = tomllib.loads(Path(cluster.describe_node("host-0")["config_file"]).read_text())
    address, port = host["admin"]["listen"].split(":")
    registration = {"tunnel_address": address, "admin_port": int(port),
                    "admin_token": Path(host["admin"]["token_file"]).read_text().strip()}
    for directory in (api.directory, cluster.state_directory):
        remove_node(directory / "operator.toml", "host-0")
    wait_until(lambda: api.send_request("PUT", "/v1/hosts/host-0", registration, token)[0] < 300,
               "host-0 has registered")
    wait_until(lambda: "host-0" in {event["node"] for event in
                                    cluster.run_json("events", "--limit=1000")["events"]},
               "`events` includes host-0")

    cluster.crash_node("etcd-0")
    result = cluster.run("events", "--limit=1000", "--json", check=False)
    assert "may have been omitted" in result.stderr
    assert "etcd" in json.loads(result.stdout)["errors"]


def test_deleted_count_is_marked_as_a_lower_bound_after_a_lost_response(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    open_udp_flows(cluster, 40)
    assert cluster.run_json("session", "delete", "--tenant=1") == {"deleted_count": 40}
    open_udp_flows(cluster, 40)

    def lose_response():
        raise ConnectionError

    with delay_first_response(cluster, "shard-0", "/v1/sessions/delete", lose_response):
        assert cluster.run_json("session", "delete", "--tenant=1")["is_lower_bound"]
    assert cluster.run_json("session", "list")["sessions"] == []


def kill_and_start(cluster, process_ids):
    """`process_ids` has those of the shards, so that nothing delays the signals."""
    for process_id in process_ids.values():
        os.kill(process_id, signal.SIGKILL)
    for shard in process_ids:
        wait_until(lambda: cluster.run("cluster", "start", shard, check=False).returncode == 0,
                   f"{shard} starts")
    cluster.wait_until_healthy()


def get_process_ids(cluster):
    return {shard: cluster.describe_node(shard)["pid"] for shard in SHARDS}


def test_history_has_the_sessions_that_ended_just_before_all_shards_were_killed(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    api = Api(cluster)
    endpoints = []
    for _ in range(2):
        process_ids = get_process_ids(cluster)
        endpoints += open_udp_flows(cluster, 40)
        assert api.send_request("DELETE", "/v1/sessions?tenant=1")[0] == 200
        kill_and_start(cluster, process_ids)
    history = wait_for_history(cluster, len(endpoints))
    assert sorted(row["public"] for row in history) == sorted(endpoints)


def test_session_pages_omit_nothing_after_all_shards_were_killed(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    api = Api(cluster)
    endpoints = open_udp_flows(cluster, 240)

    def read_page(query):
        status, page = api.send_request("GET", f"/v1/sessions?tenant=1&{query}")
        return page if status == 200 else None

    first_page = wait_until(lambda: read_page("limit=1"), "the first page is read")
    kill_and_start(cluster, get_process_ids(cluster))
    page = wait_until(lambda: read_page(f"limit=1000&cursor={first_page['next_cursor']}"),
                      "the rest is read")
    # The restart has renumbered the sessions, so the cursor's slice starts again.
    assert sorted(row["public"] for row in page["sessions"]) == sorted(endpoints)


def lose_two_logs(cluster):
    """Gives shard-0 a new disk, and retires shard-1."""
    open_udp_flows(cluster, 24)
    cluster.run("session", "delete", "--tenant=1")
    wait_for_history(cluster, 24)
    cluster.stop_node("shard-0")
    shutil.rmtree(cluster.state_directory / "nodes/shard-0/flow-log")
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    cluster.run("shard", "remove", "shard-1", "--force")
    cluster.stop_node("shard-1")
    remove_node(cluster.state_directory / "operator.toml", "shard-1")


def run_history(cluster):
    return cluster.run("session", "history", "--tenant=1", "--json", check=False)


def test_history_knows_of_a_retired_shards_log_without_etcd(start_cluster):
    cluster = start_cluster(hosts=1, tenants=1, map_delay="1h")
    lose_two_logs(cluster)
    cluster.crash_node("etcd-0")
    result = run_history(cluster)
    assert result.returncode == 1 and "shard-1 was removed" in result.stderr


def replace_log_directory(cluster):
    """With two shards, shard-0 continues from its tables. Returns the record of the replacement."""
    open_udp_flows(cluster, 8)
    cluster.run("session", "delete", "--tenant=1")
    wait_for_history(cluster, 8)
    directory = cluster.state_directory / "nodes/shard-0/flow-log"
    cluster.stop_node("shard-0")
    shutil.rmtree(directory)
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    return directory / "replacement-time"


def test_history_notices_the_new_disk_of_a_shard_that_has_kept_its_tables(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    replace_log_directory(cluster)
    cluster.crash_node("shard-1")
    result = run_history(cluster)
    assert result.returncode == 1 and "shard-0 has lost records" in result.stderr


def check_history_without_the_other_log(cluster, expected_count):
    cluster.crash_node("shard-1")
    result = run_history(cluster)
    row_count = len(json.loads(result.stdout)["sessions"])
    check_promise(result.returncode == 1 or row_count == expected_count,
                  f"the history has {row_count} of {expected_count} sessions, and exit code 0")


@known_issue("a shard does not know which records a power loss has taken from its page cache")
def test_history_notices_records_that_a_power_loss_took(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    open_udp_flows(cluster, 8)
    segment = wait_until(
        lambda: max(cluster.state_directory.glob("nodes/shard-0/flow-log/*.flows"), default=None),
        "shard-0 has a segment")
    synced_size = segment.stat().st_size
    cluster.run("session", "delete", "--tenant=1")
    wait_for_history(cluster, 8)
    cluster.crash_node("shard-0")
    os.truncate(segment, synced_size)
    cluster.start_node("shard-0")
    cluster.wait_until_healthy()
    check_history_without_the_other_log(cluster, 8)


@known_issue("release 0.7.0 does not record that its directory has replaced a lost one")
def test_history_notices_a_disk_that_was_replaced_under_the_previous_release(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    replace_log_directory(cluster).unlink()
    check_history_without_the_other_log(cluster, 8)
