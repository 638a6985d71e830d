"""`KIND check` refuses a file with which the systemd unit would fail or wait without end."""

import os
import tempfile
from pathlib import Path

import pytest

from harness.cluster import BINARY, run_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, hosts=1, tenants=1)


@pytest.fixture
def check_shard(cluster, tmp_path):
    """Returns a function that runs `shard check`, with a `systemctl` that describes its unit."""
    default_file = cluster.describe_node("shard-0")["config_file"]

    def run_check(*settings, writable_paths="", unit_property="", config_file=default_file):
        program = tmp_path / "systemctl"
        program.write_text(f"""#!/bin/sh
            echo 'ExecStart={{ argv[]=shardnat shard run --config {config_file} ; }}'
            echo 'ProtectSystem=strict'
            echo '{unit_property}'
            echo 'StateDirectory=shardnat-shard'
            echo 'ReadWritePaths={cluster.state_directory} {writable_paths}'""")
        program.chmod(0o755)
        return cluster.run_in("shard-0", "env", "--unset=RUNTIME_DIRECTORY",
                              f"PATH={tmp_path}:{os.environ['PATH']}", BINARY, "shard", "check",
                              "--config", config_file, *(f"--set={text}" for text in settings),
                              check=False)

    return run_check


def test_check_refuses_a_directory_that_the_unit_cannot_write(check_shard, tmp_path):
    setting = f"flow_log.directory={tmp_path}/log/shard-0"
    assert "is read-only for shardnat-shard.service" in check_shard(setting).stderr
    assert "create it" in check_shard(setting, writable_paths=f"-{tmp_path}/log").stderr
    (tmp_path / "log").mkdir()
    assert check_shard(setting, writable_paths=f"{tmp_path}/lo").returncode == 1
    assert check_shard(setting, writable_paths=f"-{tmp_path}/log").returncode == 0
    assert check_shard("flow_log.directory=/var/lib/shardnat-shard/log").returncode == 0


def test_check_refuses_a_directory_that_the_user_of_the_unit_cannot_write(check_shard, cluster):
    config_file = Path(cluster.describe_node("shard-0")["config_file"])
    # Only root can enter pytest's directories.
    with tempfile.TemporaryDirectory() as directory:
        nodes = cluster.state_directory / "nodes"
        run_command("cp", "-a", nodes, directory)
        copy = Path(directory, config_file.relative_to(cluster.state_directory))
        copy.write_text(copy.read_text().replace(str(nodes), f"{directory}/nodes"))
        run_command("chown", "-R", "nobody", directory)
        os.mkdir(f"{directory}/log", 0o755)
        setting = f"flow_log.directory={directory}/log/shard-0"
        unit = {"writable_paths": directory, "config_file": copy,
                "unit_property": "User=nobody\nRuntimeDirectory=shardnat-shard"}
        settings = [setting, "admin.socket=/run/shardnat-shard/admin.sock"]
        assert f"cannot write to {directory}/log" in check_shard(*settings, **unit).stderr
        run_command("chown", "nobody", f"{directory}/log")
        assert check_shard(*settings, **unit).returncode == 0


def test_check_refuses_a_file_that_the_unit_cannot_read(check_shard):
    assert check_shard(unit_property="User=root").returncode == 0
    assert "the user nobody of" in check_shard(unit_property="User=nobody").stderr
    with tempfile.NamedTemporaryFile(dir="/root") as file:
        settings = ["etcd.endpoints=https://127.0.0.1:1", f"etcd.ca_file={file.name}"]
        assert check_shard(*settings, unit_property="ProtectHome=no").returncode == 0
        assert "ProtectHome hides" in check_shard(*settings, unit_property="ProtectHome=yes").stderr


def test_check_refuses_an_etcd_key_of_another_certificate(check_shard, tmp_path):
    for name in ("own", "other"):
        run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=shard",
                    "-keyout", tmp_path / f"{name}.key", "-out", tmp_path / f"{name}.crt")
    settings = ["etcd.endpoints=https://127.0.0.1:1", f"etcd.certificate_file={tmp_path}/own.crt"]
    assert check_shard(*settings, f"etcd.key_file={tmp_path}/own.key").returncode == 0
    assert "private key" in check_shard(*settings, f"etcd.key_file={tmp_path}/other.key").stderr
