"""A disk that does not answer blocks no operation that does not need it."""

import contextlib
import re

import pytest

from harness.cluster import run_command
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
