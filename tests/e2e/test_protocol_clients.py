"""Debian's own clients that depend on ICMP errors, fragments or one public address."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS, run_command
from harness.downloads import compute_checksum
from harness.waiting import wait_until

VM = "vm-1-0"
BORDER_ADDRESS = "192.0.2.1"
INTERNET_ADDRESS = "203.0.113.1"
HOP_ADDRESS = "198.51.100.2"
DISTANT_ADDRESS = "198.51.100.6"
NO_OUTPUT = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def create_namespace(cluster):
    """Returns the pid of a process in a new network namespace, which ends with the cluster."""
    process = cluster.spawn_in("internet", "unshare", "--net", "sleep", "infinity")
    wait_until(lambda: Path(f"/proc/{process.pid}/comm").read_text() == "sleep\n",
               "the namespace exists")
    return process.pid


@pytest.fixture
def distant_server(cluster):
    """Builds internet -(MTU 1280)- hop - server. Returns the server's command prefix."""
    hop_pid, server_pid = create_namespace(cluster), create_namespace(cluster)
    in_internet = [*cluster.command, "cluster", "exec", "internet", "--"]
    in_hop, in_server = (["nsenter", "--net", f"--target={pid}"] for pid in (hop_pid, server_pid))
    for prefix, commands in [
        (in_internet, f"""link add next mtu 1280 type veth peer previous mtu 1280 netns {hop_pid}
                          address add 198.51.100.1/30 dev next
                          link set next up
                          route add {DISTANT_ADDRESS} via {HOP_ADDRESS}"""),
        (in_hop, f"""link add next type veth peer previous netns {server_pid}
                     address add {HOP_ADDRESS}/30 dev previous
                     address add 198.51.100.5/30 dev next
                     link set previous up
                     link set next up
                     route add default via 198.51.100.1"""),
        (in_server, f"""address add {DISTANT_ADDRESS}/30 dev previous
                        link set previous up
                        route add default via 198.51.100.5"""),
    ]:
        run_command(*prefix, "ip", "-batch", "-", input=commands)
        run_command(*prefix, "sysctl", "net.ipv4.ip_forward=1", "net.ipv4.icmp_ratemask=0")
    return in_server


@pytest.fixture
def original(tmp_path):
    """A random file, alone in its directory."""
    path = tmp_path / "served/original"
    path.parent.mkdir()
    path.write_bytes(os.urandom(4 << 20))
    return path


@pytest.mark.parametrize("method", ["default", "icmp", "tcp"])
def test_traceroute_shows_gateway_and_each_hop(cluster, distant_server, method):
    output = cluster.run_in(VM, "traceroute", "-n", "-q1", "-m8", f"--module={method}",
                            "--wait=5", DISTANT_ADDRESS).stdout
    hops = [line.split()[1] for line in output.splitlines()[1:]]
    assert hops[1:] == [BORDER_ADDRESS, INTERNET_ADDRESS, HOP_ADDRESS, DISTANT_ADDRESS], output
    assert hops[0].startswith("198.18."), output


def test_tracepath_discovers_path_mtu(cluster, distant_server):
    assert "pmtu 1280 hops 5" in cluster.run_in(VM, "tracepath", "-n", DISTANT_ADDRESS).stdout


def test_passive_ftp_downloads_and_uploads_over_small_hop(cluster, distant_server, original):
    # The server refuses a data connection from another address than the control connection's.
    cluster.spawn_in("internet", *distant_server, sys.executable, "-m", "pyftpdlib", "--write",
                     "--interface", DISTANT_ADDRESS, "--port=21", "--directory", original.parent,
                     **NO_OUTPUT)
    wait_until(lambda: run_command(*distant_server, "ss", "-Hlnt").stdout, "FTP is listening")
    curl = ["curl", "--silent", "--show-error", "--noproxy", "*", "--max-time", "20"]
    for vm in cluster.get_vm_names():
        downloaded, uploaded = (original.with_name(f"{vm}.{end}") for end in ("down", "up"))
        cluster.run_in(vm, *curl, "--upload-file", original,
                       f"ftp://{DISTANT_ADDRESS}/{uploaded.name}")
        cluster.run_in(vm, *curl, "--output", downloaded, f"ftp://{DISTANT_ADDRESS}/original")
        assert compute_checksum(downloaded) == compute_checksum(original)
        assert compute_checksum(uploaded) == compute_checksum(original)
        assert "mtu 1280" in cluster.run_in(vm, "ip", "route", "get", DISTANT_ADDRESS).stdout


@pytest.mark.parametrize("size", [1373, 4000, 65507])
def test_fragmented_ping_crosses_small_hop(cluster, distant_server, size):
    for address in (SERVER_ADDRESS, DISTANT_ADDRESS):
        result = cluster.run_in(VM, "ping", "-nc1", "-Mdont", f"-s{size}", address)
        assert f"{size + 8} bytes from {address}" in result.stdout


def test_dig_receives_fragmented_response(cluster):
    texts = [f"{index:0200}" for index in range(15)]
    cluster.spawn_in("internet", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv",
                     "--edns-packet-max=4096",
                     *(f"--txt-record=large.test,{text}" for text in texts))
    cluster.wait_for_listener(53)
    for vm in cluster.get_vm_names():
        result = cluster.run_in(vm, "dig", f"@{SERVER_ADDRESS}", "large.test", "TXT", "+short",
                                "+bufsize=4096", "+notcp", "+ignore", "+tries=1")
        assert sorted(re.findall(r"\d+", result.stdout)) == texts


def test_quic_downloads_file(cluster, original, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test",
                "-keyout", key, "-out", certificate)
    cluster.spawn_in("internet", "/usr/sbin/gtlsserver", "--quiet", "--htdocs", original.parent,
                     SERVER_ADDRESS, 443, key, certificate)
    cluster.wait_for_listener(443)
    cluster.run_in(VM, "gtlsclient", "--quiet", "--exit-on-all-streams-close", "--download",
                   tmp_path, SERVER_ADDRESS, 443, f"https://{SERVER_ADDRESS}/original")
    assert compute_checksum(tmp_path / "original") == compute_checksum(original)
