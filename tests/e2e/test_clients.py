"""PostgreSQL, git and wrk keep working through a crash, a failback, a pause and a drain."""

import ipaddress
import os
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS, run_command
from harness.waiting import wait_until

VM = "vm-1-0"
POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]


def inject_faults(cluster):
    """Injects each fault into the shard that serves the VM's flows, and yields after each step."""
    sessions = wait_until(
        lambda: cluster.run_json("session", "list", "--remote", SERVER_ADDRESS)["sessions"],
        "the client has connected")
    address = ipaddress.ip_address(sessions[0]["public"].split(":")[0])
    # After a false alarm the current owner is not the shard that failback and drain concern.
    shard = next(row["native_shard"] for row in cluster.wait_until_healthy()["slices"]
                 if address in ipaddress.ip_network(row["prefix"]))
    cluster.wait_for_failback(shard)
    for name, fail, recover in [("crash", cluster.crash_node, cluster.start_node),
                                ("pause", cluster.pause_node, cluster.resume_node)]:
        fail(shard)
        cluster.wait_until_healthy(without=[shard])
        yield name
        recover(shard)
        cluster.wait_for_failback(shard)
        yield f"failback after the {name}"
    cluster.run("shard", "drain", shard)
    wait_until(lambda: cluster.get_node_status(shard)["state"] == "draining", f"{shard} drains")
    yield "drain"


@pytest.fixture
def postgres_directory():
    """Outside tmp_path, which the postgres user cannot enter."""
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, "postgres")
        yield Path(directory)


def test_postgresql_replication_never_reconnects(postgres_directory, cluster):
    primary, standby = postgres_directory / "primary", postgres_directory / "standby"

    def run_query(server, query, check=True):
        return run_command(POSTGRESQL_PROGRAMS / "psql", "-XAt", "--host", server, "--username",
                           "postgres", "--command", query, check=check).stdout.strip()

    def start_server(namespace, server):
        cluster.spawn_in(namespace, *AS_POSTGRES, POSTGRESQL_PROGRAMS / "postgres", "-F",
                         "-D", server, "-k", server, "-h", "0.0.0.0", cwd=server)
        wait_until(lambda: run_query(server, "SELECT 1", check=False), f"{server.name} answers")

    run_command(*AS_POSTGRES, POSTGRESQL_PROGRAMS / "initdb", "--no-sync", "--no-locale", primary,
                cwd=postgres_directory)
    (primary / "pg_hba.conf").write_text(
        "local all all trust\nhost replication all 198.18.0.0/16 trust\n")
    start_server("internet", primary)
    run_query(primary, "CREATE TABLE items (value text)")
    cluster.run_in(VM, *AS_POSTGRES, POSTGRESQL_PROGRAMS / "pg_basebackup", "--no-sync",
                   "--host", SERVER_ADDRESS, "--checkpoint=fast", "--write-recovery-conf",
                   "--pgdata", standby, cwd=postgres_directory)
    (standby / ".s.PGSQL.5432.lock").unlink()  # The backup has copied the primary's.
    start_server(VM, standby)
    connection_query = "SELECT pid, client_addr, client_port FROM pg_stat_replication"
    connection = wait_until(lambda: run_query(primary, connection_query), "replication starts")

    script = postgres_directory / "insert.sql"
    script.write_text("INSERT INTO items SELECT md5(random()::text) FROM generate_series(1, 10)")
    writer = cluster.spawn_in("internet", POSTGRESQL_PROGRAMS / "pgbench", "--no-vacuum",
                              "--rate=300", "--time=600", "--file", script, "--host", primary,
                              "--username", "postgres", "postgres")
    count_query = "SELECT count(*) FROM items"
    for step in inject_faults(cluster):
        row_count = int(run_query(primary, count_query))
        wait_until(lambda: int(run_query(standby, count_query)) > row_count,
                   f"the standby receives new rows after the {step}")
        assert run_query(primary, connection_query) == connection, step
    writer.kill()
    digest_query = "SELECT md5(string_agg(value, '' ORDER BY value)) FROM items"
    wait_until(lambda: run_query(standby, digest_query) == run_query(primary, digest_query),
               "the standby has the primary's rows")
    for server in (standby, primary):
        run_command(*AS_POSTGRES, POSTGRESQL_PROGRAMS / "pg_ctl", "stop", "-D", server, cwd=server)


def test_large_git_clone_passes_fsck(cluster, tmp_path):
    origin, clone, marker = tmp_path / "origin", tmp_path / "clone", tmp_path / "faults-ended"
    # The server sends at most 1.3 MB/s until the marker exists, so the clone spans all faults.
    hook = tmp_path / "throttle"
    hook.write_text(f"""#!/bin/sh
        "$@" | {{ until [ -e '{marker}' ]; do head -c 65536; sleep 0.05; done; cat; }}""")
    hook.chmod(0o755)
    (tmp_path / "gitconfig").write_text(
        f"[uploadpack]\npackObjectsHook={hook}\n[core]\ncompression=0\n[pack]\nwindow=0\n"
        "[user]\nname=test\nemail=test@example.com\n")
    environment = {**os.environ, "GIT_CONFIG_GLOBAL": str(tmp_path / "gitconfig")}

    def run_git(repository, *arguments):
        return run_command("git", "-C", repository, *arguments, env=environment).stdout

    def get_received_size():
        return sum(path.stat().st_size for path in clone.glob("objects/pack/*"))

    origin.mkdir()
    for index in range(200):
        (origin / str(index)).write_bytes(os.urandom(1 << 20))
    for arguments in (["init"], ["add", "."], ["commit", "--message=data"]):
        run_git(origin, *arguments)
    cluster.spawn_in("internet", "git", "daemon", "--export-all", f"--base-path={tmp_path}",
                     env=environment)
    cluster.wait_for_listener(9418)
    client = cluster.spawn_in(VM, "git", "clone", "--bare", f"git://{SERVER_ADDRESS}/origin",
                              clone, env=environment)
    for step in inject_faults(cluster):
        size = get_received_size()
        wait_until(lambda: get_received_size() > size, f"the clone continues after the {step}")
    marker.touch()
    assert client.wait(timeout=90) == 0
    run_git(clone, "fsck", "--full", "--strict")
    assert run_git(clone, "rev-parse", "HEAD") == run_git(origin, "rev-parse", "HEAD")


def test_wrk_connection_churn_has_no_error(cluster, tmp_path):
    configuration, access_log = tmp_path / "nginx.conf", tmp_path / "access.log"
    # The rate limit keeps the churn within the ports that one VM can use towards one server.
    configuration.write_text(f"""
        daemon off; master_process off; pid {tmp_path}/nginx.pid; events {{}}
        http {{
          access_log {access_log};
          limit_req_zone $server_port zone=all:1m rate=2000r/s;
          server {{ listen 80; location / {{ limit_req zone=all burst=1000; empty_gif; }} }}
        }}""")
    cluster.spawn_in("internet", "nginx", "-e", "stderr", "-c", configuration)
    cluster.wait_for_listener(80)
    client = cluster.spawn_in(VM, "wrk", "--threads=1", "--connections=32", "--duration=600s",
                              "--timeout=5s", "--header", "Connection: close",
                              f"http://{SERVER_ADDRESS}/", stdout=subprocess.PIPE)

    def get_request_count():
        return access_log.read_bytes().count(b"\n")

    for step in inject_faults(cluster):
        request_count = get_request_count()
        wait_until(lambda: get_request_count() > request_count + 2000,
                   f"new connections succeed after the {step}")
    client.send_signal(signal.SIGINT)
    report = client.communicate(timeout=30)[0]
    assert "requests in" in report, report
    assert not re.search("Socket errors|Non-2xx", report), report
