"""Unmodified clients work from a VM to servers in `internet`."""

import json

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.downloads import compute_checksum, get_curl_command, serve_random_file


def test_curl_downloads_from_every_vm(cluster, tmp_path):
    url = serve_random_file(cluster, tmp_path / "original", 8 << 20)
    for vm in cluster.get_vm_names():
        cluster.run_in(vm, *get_curl_command(url, tmp_path / vm))
        assert compute_checksum(tmp_path / vm) == compute_checksum(tmp_path / "original")


@pytest.mark.parametrize("mode", ["--parallel=2", "--reverse", "--udp"])
def test_iperf3_transfers_data(cluster, mode):
    cluster.spawn_in("internet", "iperf3", "--server", "--bind", SERVER_ADDRESS)
    cluster.wait_for_listener(5201)
    output = cluster.run_in("vm-1-0", "iperf3", "--client", SERVER_ADDRESS, "--time=2", "--json",
                            "--bitrate=20M", mode).stdout
    assert json.loads(output)["end"]["sum_received"]["bytes"] > 100_000


def test_first_ping_is_answered_on_every_vm(cluster):
    for vm, address in zip(cluster.get_vm_names(), (0, 1, 128, 255)):
        assert " 1 received" in cluster.run_in(vm, "ping", "-nc1", f"203.0.113.{address}").stdout


@pytest.mark.parametrize("transport", ["+notcp", "+tcp"])
def test_dig_resolves_name(cluster, transport):
    cluster.spawn_in("internet", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv",
                     "--host-record=server.test,192.0.2.7")
    cluster.wait_for_listener(53)
    result = cluster.run_in("vm-2-1", "dig", f"@{SERVER_ADDRESS}", "server.test", "+short",
                            "+tries=1", transport)
    assert result.stdout == "192.0.2.7\n"
