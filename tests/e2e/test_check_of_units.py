"""`KIND check` refuses a file with which the systemd unit would fail or wait without end."""

import os
import tempfile

import pytest

from harness.cluster import BINARY, run_command


@pytest.fixture
def check_shard(start_cluster, tmp_path):
    """Returns a function that runs `shard check`, with a `systemctl` that describes its unit."""
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    config_file = cluster.describe_node("shard-0")["config_file"]

    def run_check(*settings, writable_paths="", unit_property=""):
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
    assert check_shard(setting, writable_paths=f"{tmp_path}/lo").returncode == 1
    assert check_shard(setting, writable_paths=f"-{tmp_path}/log").returncode == 0
    assert check_shard("flow_log.directory=/var/lib/shardnat-shard/log").returncode == 0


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
