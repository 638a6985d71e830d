"""The numbers in the API's responses, and its audit log."""

import contextlib
import http.client
import json

import pytest

from harness.api import Api
from harness.cluster import SERVER_ADDRESS, run_command
from harness.taps import add_tap_guest
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, routers=1, hosts=1, tenants=1)


def test_vm_number_above_the_signed_range_is_unchanged(cluster, cleanup):
    api = Api(cluster)
    number = 2**64 - 7
    guest = add_tap_guest(cluster, cleanup, 7)
    status, vm = api.send_request("PUT", f"/v1/vms/{number}", {
        "tenant": 9, "address": "10.0.0.7", "host": "host-0", "tap": "tap7"})
    assert (status, vm["id"]) == (201, number)
    with cluster.enter_namespace(guest):
        run_command("ping", "-c1", "-w5", SERVER_ADDRESS)
    [session] = api.list_items("sessions", "tenant=9")
    binding = api.send_request("GET", f"/v1/whois?public={session['public']}")[1]
    assert (session["vm"], binding["vm"]) == (number, number)
    assert number in cluster.get_node_status("host-0")["vms"]
    wait_until(lambda: str(number) in cluster.run("tenant", "usage", 9, "--by=vm", "--json").stdout,
               "the usage names the VM")


def test_audit_log_has_responses_outside_the_operations(cluster):
    api = Api(cluster)
    token = api.create_token("tenant", "--tenant=1", "--scope=vms:read")
    line_count = len(api.read_audit_log())
    api.send_request("GET", "/metrics")
    api.send_request("GET", "/metrics", token=token)
    api.send_request("POST", "/v1/vms/7", {})
    api.send_request("PUT", "/v1/tenants/1", b" " * 20_000)
    api.send_request("GET", "/v1/none", token="invalid")
    assert [(entry["token"], entry["operation"], entry["status"])
            for entry in api.read_audit_log()[line_count:]] == [
                ("local", "GET /metrics", 200), ("tenant", "GET /metrics", 403),
                ("local", "POST /v1/vms/7", 404), ("local", "putTenant", 413)]


def test_absolute_target_and_keep_alive_of_http_1_0(cluster):
    api = Api(cluster)
    with contextlib.closing(api.open_connection()) as connection:
        assert api.send_request("GET", f"{api.url}/v1/vms?limit=1", connection=connection)[0] == 200
        connection.sock.sendall(b"GET /healthz HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
        response = http.client.HTTPResponse(connection.sock)
        response.begin()
        assert (response.status, response.getheader("Connection")) == (200, "keep-alive")


def test_audit_log_joins_no_entry_to_a_partial_line(cluster, tmp_path, cleanup):
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "--types=tmpfs", "--options=size=64k", "tmpfs", disk)
    cleanup.callback(run_command, "umount", "--lazy", disk)
    api = Api(cluster)
    log = disk / "audit.jsonl"
    log.write_text("{}" + " " * 4080 + "\n")  # The next line does not fit into this page.
    (api.directory / "audit.jsonl").unlink()
    (api.directory / "audit.jsonl").symlink_to(log)
    run_command("dd", "if=/dev/zero", f"of={disk / 'filler'}", check=False)
    assert api.send_request("GET", "/v1/vms")[0] == 503
    assert api.send_request("GET", "/metrics")[0] == 200
    (disk / "filler").unlink()
    assert api.send_request("GET", "/v1/vms")[0] == 200
    assert [entry.get("status") for entry in api.read_audit_log()] == [None, 200]

    log.write_text('{"arg')  # As after a power loss.
    assert api.send_request("GET", "/v1/vms")[0] == 200
    assert json.loads(log.read_text().splitlines()[-1])["status"] == 200
