"""`KIND check` refuses what `KIND run` would refuse, and no input crashes a TOML reader."""

import os
import signal
from pathlib import Path

from harness.cluster import BINARY, run_command
from harness.waiting import wait_until

# See SMALL_TABLE_SETTINGS.
TABLE_SETTINGS = {"shard": "fast_path.session_capacity=65536", "host": "flow_capacity=65536",
                  "router": "fast_path.copy_ring_bytes=8388608"}


def make_deep_value(line_count):
    """Returns a TOML array that is nested 4,000 levels deep on each line."""
    return "[\n" + f"{{{'.'.join('a' * 4000)} = [\n" * line_count + "]}\n" * line_count + "]"


def run_on_machine(cluster, node, command, setting):
    kind = node["name"].split("-")[0]
    return cluster.run_in(node["name"], BINARY, kind, command, "--config", node["config_file"],
                          f"--set={TABLE_SETTINGS[kind]}", f"--set={setting}", check=False,
                          timeout_s=20)


def test_check_and_run_refuse_the_same_configurations(start_cluster, tmp_path):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    nodes = {name: cluster.describe_node(name) for name in ("shard-0", "router-0", "host-0")}
    for name, node in nodes.items():
        result = run_on_machine(cluster, node, "check", "log.level=info")
        assert result.stdout == f"The configuration of {name} is valid.\n"
    cluster.stop_node("shard-0")  # Only a shard that can bind its ports asks etcd.
    (tmp_path / "host-0-vms.toml").write_text("version = 9\n")
    for name, setting, message in [
            ("shard-0", "prefix=198.18.9.0/28", "drain and remove it before changing its prefix"),
            ("shard-0", "etcd.endpoints=127.0.0.1:2379", "must start with http"),
            ("shard-0", f"flow_log.directory={tmp_path}/host-0-vms.toml/log", "Not a directory"),
            ("shard-0", "admin.listen=192.0.2.1:7399", "not an address of this machine"),
            ("router-0", "process.cpus=[1023]", "process.cpus"),
            ("host-0", f"state_directory={tmp_path}", "format version 9")]:
        for command in ("check", "run"):
            result = run_on_machine(cluster, nodes[name], command, setting)
            assert result.returncode == 1 and message in result.stderr, (command, setting)


def test_check_names_what_it_cannot_verify(start_cluster, tmp_path):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    node = cluster.describe_node("shard-0")
    output = run_command(BINARY, "--state-dir", tmp_path, "shard", "check", "--config",
                         node["config_file"]).stdout
    assert "is not an address of this machine" in output and "no operator.toml" in output
    result = run_on_machine(cluster, node, "check", "etcd.endpoints=http://127.0.0.1:1")
    assert result.returncode == 0 and "Not checked: whether the prefix" in result.stdout


def test_deeply_nested_keys_are_refused_by_every_reader(start_cluster, tmp_path):
    deep_file = tmp_path / "operator.toml"
    deep_file.write_text(f"a = {make_deep_value(120)}\n")
    for command in (["shard", "check", "--config", deep_file], ["load", deep_file], ["status"],
                    ["shard", "check", f"--set=a={make_deep_value(16)}"]):
        result = run_command(BINARY, "--state-dir", tmp_path, *command, check=False)
        assert result.returncode == 1 and "unknown key 'a[0].a.a" in result.stderr, command[:2]

    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    node = cluster.describe_node("shard-0")
    Path(node["config_file"]).write_text(deep_file.read_text())
    assert "unknown key" in cluster.run("reload", "shard-0", check=False).stdout
    os.kill(node["pid"], signal.SIGHUP)
    wait_until(lambda: Path(node["log_file"]).read_text().count("unknown key") == 2,
               "the shard has logged both failed reloads")
    assert cluster.get_node_status("shard-0")["ready"]
