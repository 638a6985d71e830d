"""No fault changes a minute that a reader has seen, or loses a count."""

import json
import os
import shutil
import socket
import struct
import time
from pathlib import Path

from harness.api import Api
from harness.cluster import run_command
from harness.etcd import EtcdClient
from harness.known_issues import check_promise, known_issue
from harness.usage_files import get_usage_directory, write_usage_file
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1", "shard-2")


def get_current_minute():
    return int(time.time()) // 60


def wait_for_status_check(cluster):
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "`status --check` succeeds", 60)


def count_packets(cluster, *options):
    return cluster.run_json("tenant", "usage", 1, *options)["outbound_packets"]


def restart_with_file(cluster, minute, packet_count):
    """Gives shard-0 a file of an earlier process. Returns the path of its copy."""
    cluster.stop_node("shard-0")
    name = write_usage_file(get_usage_directory(cluster, "shard-0"), "shard-0", minute, 1,
                            packet_count).name
    cluster.start_node("shard-0")
    paths = [get_usage_directory(cluster, shard) / name for shard in SHARDS[1:]]
    return wait_until(lambda: next(filter(lambda path: path.exists(), paths), None),
                      "another shard has the file", 45)


def replace_disk(cluster, shard):
    cluster.stop_node(shard)
    shutil.rmtree(get_usage_directory(cluster, shard))
    cluster.start_node(shard)


def test_late_counts_reach_the_cursor_once_and_change_no_returned_minute(start_cluster):
    cluster = start_cluster(shards=3)
    api = Api(cluster)
    minute = get_current_minute() - 10
    restart_with_file(cluster, minute, 5)
    wait_for_status_check(cluster)
    cluster.stop_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    directory = get_usage_directory(cluster, "shard-0")
    write_usage_file(directory, "shard-0", minute, 2, 5 + 20)  # A version that had no copy.
    write_usage_file(directory, "shard-0", minute + 1, 1, 300)  # A minute that had none.
    write_usage_file(directory, "shard-0", minute + 600, 1, 4000)  # From a clock that was ahead.

    records = []
    query = [""]

    def follow_cursor():
        status, page = api.send_request("GET", f"/v1/usage?{query[0]}")
        assert status in (200, 503), page
        if status == 200:
            records.extend(page["records"])
            query[0] = f"cursor={page['resume_cursor']}"
        return sum(record["outbound_packets"] for record in records)

    assert wait_until(follow_cursor, "the cursor returns the copied counts") == 5
    period = ("--from", minute * 60, "--to", (minute + 2) * 60)
    assert count_packets(cluster, *period) == 5

    cluster.start_node("shard-0")
    wait_for_status_check(cluster)
    etcd = EtcdClient(cluster)
    etcd.delete_all_records()
    wait_for_status_check(cluster)
    for shard in SHARDS:
        replace_disk(cluster, shard)
        wait_for_status_check(cluster)
    assert count_packets(cluster, *period) == 5
    assert count_packets(cluster) == 4325
    assert count_packets(cluster, "--from", (minute + 2) * 60) == 4320
    wait_until(lambda: follow_cursor() == 4325, "the cursor returns the late counts", 75)
    assert [record["outbound_packets"] for record in records] == [5, 4320]
    assert api.list_items("usage", key="records") == records
    assert count_packets(cluster, "--from", records[1]["from"], "--to", records[1]["to"]) == 4320
    assert count_packets(cluster) == 4325


def test_status_check_fails_until_a_new_disk_has_every_file(start_cluster):
    cluster = start_cluster(shards=3)
    copy_path = restart_with_file(cluster, get_current_minute() - 10, 5)
    partner = copy_path.relative_to(cluster.state_directory).parts[1]
    addresses = [cluster.describe_node(shard)["address"] for shard in (partner, "shard-0")]
    cluster.run_in(partner, "nft", f"""
        table ip usage {{
          chain input {{
            type filter hook input priority 0
            ip daddr {addresses[0]} ip saddr {addresses[1]} tcp flags syn reject with tcp reset
          }}
        }}""")
    replace_disk(cluster, "shard-0")
    cluster.wait_for_failback("shard-0")
    wait_until(lambda: {row["kind"] for row in cluster.get_status()["problems"]}
               == {"usage_unprotected"}, "only the usage is unprotected", 15)
    assert cluster.run("status", "--check", check=False).returncode == 1
    cluster.run_in(partner, "nft", "delete table ip usage")
    wait_for_status_check(cluster)
    replace_disk(cluster, partner)
    wait_for_status_check(cluster)
    assert count_packets(cluster) == 5


def test_damaged_copy_is_restored_without_a_query(start_cluster):
    cluster = start_cluster(shards=3)
    copy_path = restart_with_file(cluster, get_current_minute() - 10, 5)
    content = copy_path.read_bytes()
    for damaged_content in (b"", b"\0" + content[1:]):
        copy_path.write_bytes(damaged_content)
        wait_until(lambda: copy_path.read_bytes() == content, "the copy is restored", 40)
    copy_path.unlink()
    wait_until(copy_path.exists, "the deleted copy is restored", 40)


def test_returned_counts_are_on_two_disks(start_cluster):
    cluster = start_cluster(shards=3)
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 7000))
    for round_number in range(1, 4):
        for index in range(40):
            client.sendto(b"x", (f"203.0.113.{10 + index}", 7000))
            server.recv(1)
        assert count_packets(cluster) == 40 * round_number
        names = [path.name for shard in SHARDS
                 for path in get_usage_directory(cluster, shard).glob("*.usage")]
        names.sort(key=lambda name: int(name.split(".")[4]))
        latest_names = {name.rsplit(".", 2)[0]: name for name in names}.values()
        assert names and all(names.count(name) >= 2 for name in latest_names)
    for shard in SHARDS:
        cluster.run("cluster", "kill", shard)
    for shard in SHARDS:
        cluster.start_node(shard)
    wait_until(lambda: cluster.run("tenant", "usage", 1, check=False).returncode == 0,
               "every shard answers")
    assert count_packets(cluster) == 120


def test_sum_with_a_silent_shard_is_an_error_unless_its_period_has_ended(start_cluster):
    cluster = start_cluster(shards=3)
    api = Api(cluster)
    minute = get_current_minute() - 10
    restart_with_file(cluster, minute, 5)
    wait_for_status_check(cluster)
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    result = cluster.run("tenant", "usage", 1, "--json", check=False)
    assert result.returncode == 1 and "shard-0" in result.stderr
    assert json.loads(result.stdout)["outbound_packets"] == 5
    assert api.send_request("GET", "/v1/tenants/1/usage")[0] == 503
    status, usage = api.send_request("GET", f"/v1/tenants/1/usage?to={(minute + 5) * 60}")
    assert status == 200 and usage["outbound_packets"] == 5


def crash_source_of_file(cluster, minute):
    """Returns the path of the remaining copy of a file with 5 packets."""
    copy_path = restart_with_file(cluster, minute, 5)
    wait_for_status_check(cluster)
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    return copy_path


def test_minute_is_sealed_although_the_only_holder_of_its_file_cannot_write(start_cluster):
    cluster = start_cluster(shards=3)
    minute = get_current_minute() - 10
    copy_path = crash_source_of_file(cluster, minute)
    pinned_path = copy_path.with_suffix(".pinned")
    for path in (pinned_path, copy_path.with_name("ledger")):
        path.mkdir()  # A rename to it fails.
    assert count_packets(cluster, "--to", (minute + 5) * 60) == 5
    assert any((get_usage_directory(cluster, shard) / pinned_path.name).is_file()
               for shard in SHARDS)


def test_minute_is_sealed_although_all_disks_are_full(start_cluster, tmp_path, cleanup):
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "--types=tmpfs", "--options=size=1m", "tmpfs", disk)
    cleanup.callback(run_command, "umount", "--lazy", disk)
    minute = get_current_minute() - 10
    (disk / "shard-0").mkdir()
    write_usage_file(disk / "shard-0", "shard-0", minute, 1, 5)  # The seal must pin it.
    cluster = start_cluster(shards=3, hosts=1, tenants=1,
                            settings={f"{shard}:usage.directory": disk / shard for shard in SHARDS})
    wait_for_status_check(cluster)
    run_command("dd", "if=/dev/zero", f"of={disk / 'filler'}", check=False)
    assert count_packets(cluster, "--to", (minute + 5) * 60) == 5
    records = Api(cluster).list_items("usage", key="records")
    assert [record["outbound_packets"] for record in records] == [5]
    assert not list(disk.glob("*/ledger"))
    (disk / "filler").unlink()
    wait_until(lambda: len(list(disk.glob("*/ledger"))) == len(SHARDS), "each ledger is saved")


def test_forward_step_of_all_clocks_seals_no_future_minute(start_cluster, tmp_path, monkeypatch):
    step_s = 30 * 86400
    library, offset_path = tmp_path / "clock_offset.so", tmp_path / "offset"
    run_command("cc", "-shared", "-fPIC", Path(__file__).parent / "harness/clock_offset.c", "-o",
                library)
    offset_path.write_bytes(bytes(8))

    def set_clock_offset(offset_s):
        with offset_path.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", offset_s), 0)

    monkeypatch.setenv("CLOCK_OFFSET_PATH", str(offset_path))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    api = Api(cluster)
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("", 7000))

    def send_packet():
        client.sendto(b"x", ("203.0.113.10", 7000))
        server.recv(1)

    start_s = get_current_minute() * 60
    set_clock_offset(step_s)
    send_packet()
    assert count_packets(cluster) == 1
    result = cluster.run("tenant", "usage", 1, "--to", start_s + step_s - 60, check=False)
    status, page = api.send_request("GET", f"/v1/usage?from={start_s}")
    assert status == 200 and int(page["resume_cursor"].split(".")[1]) <= get_current_minute()
    assert result.returncode == 1 and "stepped forward" in result.stderr
    set_clock_offset(0)
    send_packet()
    period = ("--from", start_s, "--to", start_s + 3600)
    # The shards notice the correction at their next collection.
    wait_until(lambda: count_packets(cluster, *period) == 2, "both packets are in the next hour")


@known_issue("a restarted shard cannot confirm that it has all files of a silent one")
def test_minute_is_sealed_after_a_restart_beside_a_silent_shard(start_cluster):
    cluster = start_cluster(shards=3)
    minute = get_current_minute() - 10
    partner = crash_source_of_file(cluster, minute).relative_to(cluster.state_directory).parts[1]
    cluster.stop_node(partner)
    cluster.start_node(partner)
    cluster.wait_until_healthy(without=["shard-0"])
    result = cluster.run("tenant", "usage", 1, "--to", (minute + 5) * 60, "--json", check=False)
    assert result.returncode == 0 or "all counts of shard-0" in result.stderr
    check_promise(result.returncode == 0, result.stderr)
    assert json.loads(result.stdout)["outbound_packets"] == 5


def test_sum_fails_without_the_only_shard_that_ran_in_its_period(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    minute = get_current_minute() - 10
    wait_for_status_check(cluster)
    time.sleep(2)  # For anything that the shards save once they have caught up.
    for shard in SHARDS:
        cluster.crash_node(shard)
    write_usage_file(get_usage_directory(cluster, "shard-0"), "shard-0", minute, 1, 5)
    for shard in SHARDS[1:]:
        cluster.start_node(shard)

    def query_started_shards():
        result = cluster.run("tenant", "usage", 1, "--to", (minute + 5) * 60, "--json", check=False)
        return json.loads(result.stdout or "{}").get("silent_shards") == ["shard-0"] and result

    result = wait_until(query_started_shards, "the other shards answer")
    assert result.returncode == 1 and "all counts of shard-0" in result.stderr


def test_loss_of_both_copies_fails_only_the_queries_of_their_minute(start_cluster):
    cluster = start_cluster(shards=3)
    api = Api(cluster)
    minute = get_current_minute() - 10
    cluster.stop_node("shard-0")
    directory = get_usage_directory(cluster, "shard-0")
    names = [write_usage_file(directory, "shard-0", minute + index, 1, index + 1).name
             for index in range(3)]
    cluster.start_node("shard-0")
    wait_for_status_check(cluster)
    records = api.list_items("usage", key="records")
    assert [record["outbound_packets"] for record in records] == [1, 2, 3]
    for shard in SHARDS:
        cluster.pause_node(shard)
    for path in cluster.state_directory.glob(f"nodes/*/flow-log/usage/{Path(names[1]).stem}.*"):
        path.unlink()
    for shard in SHARDS:
        cluster.resume_node(shard)

    def read_first_page():
        status, page = api.send_request("GET", f"/v1/usage?from={minute * 60}")
        return page if status == 200 else None

    page = wait_until(read_first_page, "the first minute can be read")
    assert page["records"] == records[:1]
    status, error = api.send_request("GET", f"/v1/usage?cursor={page['next_cursor']}")
    assert status == 503 and names[1] in error["error"]
    assert cluster.run("tenant", "usage", 1, check=False).returncode == 1
    assert count_packets(cluster, "--from", (minute + 2) * 60) == 3
