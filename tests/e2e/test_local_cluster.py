"""The contract of `shardnat cluster` and `shardnat status`."""

import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY, Cluster, add_small_tables, run_command
from harness.waiting import wait_until

TABLE_OPTIONS = [f"--set={key}={value}" for key, value in add_small_tables({}).items()]


def list_processes(cluster):
    """Returns the command lines that name the cluster's state directory."""
    lines = run_command("ps", "-eww", "-o", "args").stdout.splitlines()
    return [line for line in lines if f"{cluster.state_directory}/" in line]


def list_namespaces(prefix):
    return list(Path("/run/netns").glob(f"{prefix}*"))


def is_datagram_delivered(cluster, source, destination):
    receiver = cluster.create_socket(destination, socket.SOCK_DGRAM)
    receiver.bind((cluster.describe_node(destination)["address"], 0))
    receiver.settimeout(1)
    cluster.create_socket(source, socket.SOCK_DGRAM).sendto(b"probe", receiver.getsockname())
    try:
        return receiver.recv(16) == b"probe"
    except TimeoutError:
        return False


def replace_etcd(directory, script):
    """Returns an environment whose etcd writes its namespace's name to a file and runs `script`."""
    program = directory / "etcd"
    program.write_text('#!/bin/sh\n[ "$1" = --version ] && exit\n'
                       f'ip netns identify > "$0.new"\nmv "$0.new" "$0.namespace"\n{script}\n')
    program.chmod(0o755)
    return {**os.environ, "PATH": f"{directory}:{os.environ['PATH']}"}


def assert_nothing_remains(cluster, namespace_prefix):
    assert list_processes(cluster) == []
    assert list_namespaces(namespace_prefix) == []
    assert os.listdir(cluster.state_directory) == ["logs"]


def read_namespace_prefix(directory):
    return (directory / "etcd.namespace").read_text().removesuffix("etcd-0\n")


def test_status_describes_the_requested_topology(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, routers=3, tenants=3, addresses_per_shard=2,
                            etcd_members=3, shard_workers=2)
    status = cluster.get_status()
    assert status["healthy"] is True and status["map_version"] == 1
    assert cluster.get_vm_names() == ["vm-1-0", "vm-2-0", "vm-3-0"]
    assert [row["prefix"] for row in status["slices"]] == [f"198.18.0.{n}/32" for n in range(6)]
    for row in status["slices"]:
        assert row["native_shard"] == row["owner"] != row["buddy"]
        assert row["protected"] is True and row["session_count"] == 0
    for shard in status["shards"]:
        assert shard["state"] == "active"
        assert shard["pid"] == cluster.describe_node(shard["id"])["pid"]
        assert set(shard["refused"].values()) == {0}


def test_status_succeeds_without_etcd_and_with_paused_shard(cluster):
    cluster.crash_node("etcd-0")
    status = cluster.get_status()
    assert status["etcd_error"] and status["healthy"] is True

    cluster.pause_node("shard-0")
    status = cluster.get_status()
    assert status["healthy"] is False and len(status["slices"]) == 16
    assert [shard["state"] for shard in status["shards"]] == ["down", "active", "active", "active"]
    assert "owner_down" in cluster.run("status").stdout


def test_down_removes_one_cluster_and_leaves_the_other(start_cluster):
    machine_network = run_command("ip", "route", "show", "table", "all").stdout
    first, second = start_cluster(shards=2), start_cluster(shards=2)
    assert run_command("ip", "route", "show", "table", "all").stdout == machine_network
    assert "already running" in first.run("cluster", "up", check=False).stderr
    prefix = first.description["namespace_prefix"]
    assert list_processes(first) and list_namespaces(prefix)
    guest = first.spawn_in("vm-1-0", "sh", "-c", "echo; exec sleep 600", stdout=subprocess.PIPE)
    guest.stdout.readline()
    first.pause_node("shard-1")

    first.run("cluster", "down")
    assert guest.wait(10) == -signal.SIGKILL
    assert_nothing_remains(first, prefix)
    second.run_in("vm-1-0", "ping", "-nc1", "203.0.113.1")


def test_failed_start_names_the_cause_and_leaves_nothing(tmp_path):
    cluster = Cluster(tmp_path / "state")
    environment = replace_etcd(tmp_path, "echo disk is full; exit 1")
    result = cluster.run("cluster", "up", *TABLE_OPTIONS, check=False, env=environment)
    assert result.returncode == 1
    assert "etcd-0 has exited" in result.stderr and "disk is full" in result.stderr
    assert_nothing_remains(cluster, read_namespace_prefix(tmp_path))


def test_interrupted_start_leaves_nothing(tmp_path):
    cluster = Cluster(tmp_path / "state")
    environment = replace_etcd(tmp_path, "sleep 600")
    with subprocess.Popen([*cluster.command, "cluster", "up", *TABLE_OPTIONS],
                          env=environment) as process:
        wait_until((tmp_path / "etcd.namespace").exists, "etcd has started")
        process.terminate()
    assert process.returncode == -signal.SIGTERM
    assert_nothing_remains(cluster, read_namespace_prefix(tmp_path))


@pytest.mark.parametrize("option, expected_error", [
    ("--shards=1", "at least 2 shards"),
    ("--shards=100000", "between 2 and 256"),
    ("--addresses-per-shard=3", "power of two"),
    ("--map-delay=10", "unit"),
    ("--set=timeouts.udpp=5s", "timeouts.udpp"),
    ("--set=flowlog.directory=log", "flow_log"),
    ("--set=shard-9:log.level=info", "shard-9"),
    ("--set=timeouts.port_quarantine=1s", "max_packet_age"),
])
def test_invalid_option_is_refused(tmp_path, cleanup, option, expected_error):
    cluster = Cluster(tmp_path)
    cleanup.callback(cluster.stop)
    result = cluster.run("cluster", "up", option, check=False)
    assert result.returncode != 0 and expected_error in result.stderr


def test_start_without_root_or_tun_says_what_it_needs(tmp_path):
    # The working directory makes the copy reachable whatever the modes of its ancestors are.
    shutil.copy(BINARY, tmp_path / "shardnat")
    tmp_path.chmod(0o755)
    command = ["./shardnat", "cluster", "up", "--state-dir=state"]
    result = run_command(*command, check=False, cwd=tmp_path, user="nobody")
    assert result.returncode == 1 and "needs root" in result.stderr

    result = run_command("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/net && "$@"',
                         "sh", *command, check=False, cwd=tmp_path)
    assert result.returncode == 1 and "needs TUN" in result.stderr
    assert not (tmp_path / "state").exists()


def test_faults_and_down_without_root_say_what_they_need(cluster):
    shutil.copy(BINARY, cluster.state_directory / "shardnat")
    cluster.state_directory.chmod(0o755)
    for arguments in (["crash", "shard-0"], ["heal"], ["add-shard"], ["down"]):
        result = run_command("./shardnat", "cluster", *arguments, "--state-dir=.", check=False,
                             cwd=cluster.state_directory, user="nobody")
        assert result.returncode == 1 and "needs root" in result.stderr


def test_state_directory_may_be_long_and_contain_any_character(tmp_path, cleanup):
    cluster = Cluster(tmp_path / ("it's \"é\" $x \\ #" * 10))
    cleanup.callback(cluster.stop)
    cluster.start(add_small_tables({}), shards=2)
    environment = {**os.environ, "SHARDNAT_STATE_DIR": str(cluster.state_directory)}
    assert run_command(BINARY, "status", env=environment).stdout.startswith("Healthy")


def test_settings_reach_only_their_nodes(start_cluster):
    cluster = start_cluster(shards=2, settings={"vm_limits.flow_count": 4096,
                                                "shard-1:log.level": "error"})
    processes = set(list_processes(cluster))  # A host agent's child has the same command line.
    assert [" host run " in line for line in processes if "flow_count=4096" in line] == [True, True]
    assert ["/shard-1/" in line for line in processes if "log.level" in line] == [True]


def test_exec_passes_arguments_and_exit_code(cluster):
    arguments = ["--json", "[a,b]", "", "--", "status", "down", "a b", "-h", "{}", "%%", "++"]
    assert cluster.run_in("vm-1-0", "printf", "%s\n", *arguments).stdout.splitlines() == arguments
    assert cluster.run_in("internet", "sh", "-c", "exit 7", check=False).returncode == 7
    assert "vm-1-0 to vm-2-1" in cluster.run_in("vm-3-0", "true", check=False).stderr


def test_crash_is_silent_until_the_node_starts(cluster):
    host, port = cluster.describe_node("shard-0")["admin_url"].removeprefix("http://").split(":")
    cluster.crash_node("shard-0")
    cluster.heal_partitions()
    for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        client = cluster.create_socket("shard-1", socket_type)
        client.settimeout(1)
        with pytest.raises(TimeoutError):
            client.connect((host, int(port)))
            client.send(b"probe")
            client.recv(1)

    cluster.start_node("shard-0")
    cluster.create_socket("shard-1").connect((host, int(port)))


def test_partitions_add_up_and_respect_their_direction(cluster):
    cluster.partition_nodes(["host-0"], ["shard-0", "shard-1"], one_way=True)
    cluster.partition_nodes(["host-1"], ["shard-0"])
    assert not is_datagram_delivered(cluster, "host-0", "shard-1")
    assert is_datagram_delivered(cluster, "shard-1", "host-0")
    assert not is_datagram_delivered(cluster, "host-1", "shard-0")
    assert not is_datagram_delivered(cluster, "shard-0", "host-1")
    assert is_datagram_delivered(cluster, "host-1", "shard-1")

    cluster.heal_partitions()
    assert is_datagram_delivered(cluster, "host-0", "shard-1")
    assert is_datagram_delivered(cluster, "shard-0", "host-1")
