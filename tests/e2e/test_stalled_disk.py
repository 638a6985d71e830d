"""A disk that does not answer blocks no operation that does not need it."""

import contextlib
import os
import re
import signal
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS, run_command
from harness.known_issues import check_promise, known_issue
from harness.waiting import wait_until


@pytest.fixture
def disk(tmp_path):
    """Returns the mount point of a file system that `fsfreeze` supports."""
    path = tmp_path / "disk"
    path.mkdir()
    run_command("mkfs.ext4", "-q", tmp_path / "disk.img", "16M")
    run_command("mount", "--options=loop", tmp_path / "disk.img", path)
    yield path
    run_command("umount", "--lazy", path)


@contextlib.contextmanager
def freeze_disk(path):
    run_command("fsfreeze", "--freeze", path)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", path)


def get_move_counter(cluster, vm):
    path, = cluster.state_directory.glob("nodes/**/host-1-vms.toml")
    return int(re.search(rf"v2:{vm}:(?:[^:]+:){{3}}(\d+):", path.read_text())[1])


def test_shard_with_a_stalled_disk_follows_etcd(disk, start_cluster, start_traffic):
    cluster = start_cluster(shards=3, settings={"shard-0:flow_log.directory": disk / "log"})
    traffic = start_traffic(cluster)
    traffic.open_flows(20)
    with freeze_disk(disk):
        cluster.add_shard()
        cluster.run("shard", "evacuate", "shard-0", "--wait", "--timeout=20s")
        wait_until(lambda: "shard-0: cannot write the flow log" in cluster.run("status").stdout,
                   "status reports the disk")
        traffic.audit_flows()


def test_shard_retries_a_failed_write_of_its_prefix_history(start_cluster):
    cluster = start_cluster(shards=2, hosts=1)
    path, = cluster.state_directory.glob("nodes/shard-0/**/used-prefix")

    def has_recorded_timeout(hour_count):
        return path.is_file() and f"_ns {hour_count * 3600 * 10**9}\n" in path.read_text()

    cluster.run("tenant", "set", 1, "--udp-timeout=9h")
    wait_until(lambda: has_recorded_timeout(9), "shard-0 has no pending write")
    path.unlink()
    path.mkdir()  # rename() cannot replace it with a file.
    cluster.run("tenant", "set", 1, "--udp-timeout=10h")
    wait_until(lambda: "cannot_record_prefix_use" in cluster.run("events", "--limit=1000").stdout,
               "the write has failed")
    path.rmdir()
    wait_until(lambda: has_recorded_timeout(10), "shard-0 has retried the write", timeout_s=10)


def test_vms_move_away_from_a_host_with_a_stalled_disk(disk, start_cluster, start_traffic):
    cluster = start_cluster(shards=2, settings={"host-0:state_directory": disk / "state"})
    traffic = start_traffic(cluster)
    traffic.open_flows(20, protocols=["tcp"])
    path, = disk.glob("state/*.toml")
    assert "detached = false" in path.read_text()
    with freeze_disk(disk):
        for vm in (1000, 2000):
            cluster.run("vm", "move", vm, "--host", "host-1")
        assert "host_down" not in [problem["kind"] for problem in cluster.get_status()["problems"]]
        move_counter = get_move_counter(cluster, 1001)
        result = cluster.run("vm", "move", 1001, "--host=host-0", "--device=moved0", check=False)
        assert result.returncode == 1 and "the disk has not answered" in result.stderr
        # The disk may yet save the failed attachment, which must then be obsolete.
        assert get_move_counter(cluster, 1001) > move_counter + 1
        traffic.audit_flows()
    wait_until(lambda: "detached = false" not in path.read_text(), "host-0 has saved no attachment")


def test_stopping_agent_forwards_until_its_disk_answers(disk, start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1, settings={"host-0:state_directory": disk / "state"})
    traffic = start_traffic(cluster)
    traffic.open_flows(10)
    node = cluster.describe_node("host-0")
    log_path = cluster.state_directory / "logs/host-0.log"
    with freeze_disk(disk):
        wait_until(lambda: "send_clock_not_saved" in log_path.read_text(), "a write has stalled")
        check = cluster.run("status", "--check", check=False)
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: "shutting down" in log_path.read_text(), "the agent has the signal")
        traffic.open_flows(10)
        traffic.audit_flows()
    assert check.returncode == 1 and "host-0: cannot write to state_directory" in check.stdout
    wait_until(lambda: "the shutdown is complete" in log_path.read_text(), "the agent has stopped")


@known_issue("the thread in the stalled write keeps the killed agent's descriptors open")
def test_killed_agent_has_a_successor_before_its_disk_answers(disk, start_cluster):
    cluster = start_cluster(shards=2, hosts=1, settings={"host-0:state_directory": disk / "state"})
    pid = cluster.describe_node("host-0")["pid"]
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
    environment = f"RUNTIME_DIRECTORY=/run/{cluster.description['namespace_prefix']}runtime"
    log_path = cluster.state_directory / "logs/host-0.log"

    def try_successor():
        # `cluster start` would start none while `pid` exists.
        cluster.spawn_in("host-0", "env", environment, *command)
        # Only an agent sends fragments.
        return cluster.run_in("vm-1-0", "ping", "-nc1", "-w3", "-s3000", SERVER_ADDRESS,
                              check=False).returncode == 0

    with freeze_disk(disk):
        wait_until(lambda: "send_clock_not_saved" in log_path.read_text(), "a write has stalled")
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: len(os.listdir(f"/proc/{pid}/task")) <= 2,
                   "only the writer and the exited main thread remain")
        has_successor = try_successor()
    wait_until(try_successor, "a successor forwards once the disk answers")
    check_promise(has_successor, "no agent forwarded while the disk was stalled")
