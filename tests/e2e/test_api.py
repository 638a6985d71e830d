"""`shardnat api run`, as the node api-0 of a local cluster."""

import contextlib
import re
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.api import Api, GeneratedClient, create_certificate
from harness.cluster import SERVER_ADDRESS, run_command
from harness.etcd import EtcdClient
from harness.vms import get_vm_states
from harness.waiting import wait_until
from test_vm_commands import Guest

ATTACHMENT = {"tenant": 9, "address": "10.0.0.9", "host": "host-0", "device": "tun9"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2)


@pytest.fixture
def api(cluster):
    return Api(cluster)


def remove_node(config_path, node):
    tables = re.split(r"(?m)^(?=\s*\[)", config_path.read_text())
    config_path.write_text("".join(table for table in tables if f'"{node}"' not in table))


def test_generated_client_does_every_operation(cluster, api, traffic, cleanup):
    client = GeneratedClient(api)
    call = client.call_operation
    guest = Guest(cluster)
    guest.change_namespace("add")
    cleanup.callback(guest.change_namespace, "delete")
    attachment = ATTACHMENT | {"device": "eth0",
                               "network_namespace": guest.row["network_namespace"]}
    vm = {"id": 500, "tenant": 9, "address": "10.0.0.9", "host": "host-0"}
    assert call("putVm", attachment, id=500) == (201, vm)
    run_command("ip", "netns", "exec", guest.namespace, "ping", "-c1", "-W5", SERVER_ADDRESS)
    assert call("putVm", attachment, id=500) == call("getVm", id=500) == (200, vm)
    assert call("putVm", ATTACHMENT, id=501)[0] == 409
    assert call("putVm", attachment | {"address": "10.0.0.8"}, id=500)[0] == 409
    assert call("listVms", tenant=9) == (200, {"vms": [vm], "next_cursor": None})

    [session] = call("listSessions", tenant=9)[1]["sessions"]
    binding = call("getBinding", public=session["public"])[1]
    assert (session["vm"], binding["vm"], binding["inside_address"]) == (500, 500, "10.0.0.9")
    settings = {"session_cap": 5, "udp_timeout_s": 12.5}
    assert call("putTenant", settings, tenant=9)[1]["pending_shards"] == []
    assert (settings | {"session_count": 1}).items() <= call("getTenant", tenant=9)[1].items()
    assert settings.items() <= cluster.run_json("tenant", "show", 9).items()
    assert call("putTenant", {"new_flow_rate": 7}, tenant=9)[1]["session_cap"] is None
    assert [tenant["id"] for tenant in call("listTenants")[1]["tenants"]] == [1, 2, 9]

    assert call("getUsage", tenant=9)[1]["outbound_bytes"] == 84
    assert call("listUsage", interval_minutes=60)[1]["resume_cursor"]
    rule = {"tenant": 9, "action": "deny", "protocol": "tcp", "port": 25}
    added = rule | {"id": 1, "remote": "0.0.0.0/0"}
    change = added | {"pending_shards": []}
    assert [call("addRule", rule) for _ in range(2)] == [(201, change), (200, change)]
    assert call("addRule", rule | {"action": "allow"})[0] == 409
    assert call("listRules")[1]["rules"] == [added]
    assert call("deleteRule", id=1) == call("deleteRule", id=1) == (200, change)
    assert [call("deleteSessions", tenant=9)[1]["deleted_count"] for _ in range(2)] == [1, 0]
    [ended] = wait_until(lambda: call("listEndedSessions", tenant=9)[1]["sessions"], "it is logged")
    assert (ended["public"], ended["end_reason"]) == (session["public"], "deleted")

    assert call("deleteVm", id=500) == call("deleteVm", id=500, force=True) == (204, None)
    assert call("getVm", id=500)[0] == 404
    assert "eth0" not in run_command("ip", "-n", guest.namespace, "link").stdout
    assert call("putVm", ATTACHMENT, id=501)[0] == 201

    token = api.create_token("host-7", "--host=host-7", "--address=127.0.0.7")
    registration = {"tunnel_address": "127.0.0.7", "admin_port": 1, "admin_token": "s3cret"}
    host = call("putHost", registration, token, id="host-7")[1]
    assert host["admin"] == "127.0.0.7:1" and host in call("listHosts")[1]["hosts"]
    assert call("deleteHost", id="host-7") == (204, None)
    assert [host["id"] for host in call("listHosts")[1]["hosts"]] == ["host-0", "host-1"]

    address = {"address": "198.18.128.1"}
    assert call("putPrefix", {"kind": "dedicated"}, address="198.18.128.0", length=30)[0] == 200
    assert call("putTenantAddress", tenant=9, **address)[1]["pending_slices"] == []
    assert len(call("putTenantAddresses", {"count": 2}, tenant=9)[1]["addresses"]) == 2
    assert call("putAddress", {"drained": True}, **address)[0] == 200
    assert call("getBinding", public=address["address"])[1]["tenant"] == 9
    assert call("getAddress", **address)[1]["tenant"] == 9
    assert len(call("listAddresses", tenant=9)[1]["addresses"]) == 2
    assert call("deleteTenantAddress", tenant=9, **address)[0] == 200

    paths = api.send_request("GET", "/v1/openapi.json", token="")[1]["paths"].values()
    assert client.called_operations == {operation["operationId"]
                                        for path in paths for operation in path.values()}
    log = api.read_audit_log()
    assert "s3cret" not in str(log) and token not in str(log)
    assert [(entry["event"], entry["token"], entry.get("status")) for entry in log
            if entry.get("arguments") == attachment | {"id": 500}][:2] == [
                ("request", "local", None), ("response", "local", 201)]
    assert 'shardnat_api_requests_total{operation="putVm",status="409"} 2' in api.send_request(
        "GET", "/metrics")[1]


def test_pages_have_each_item_once_and_a_move_keeps_connections(cluster, api, traffic):
    traffic.open_flows(60)
    expected = sorted(row["public"] for row in cluster.run_json("session", "list")["sessions"])
    for limit in (1, 7, 1000):
        sessions = api.list_items("sessions", f"limit={limit}")
        assert sorted(session["public"] for session in sessions) == expected
    assert len(api.send_request("GET", "/v1/sessions?limit=7")[1]["sessions"]) == 7
    assert [vm["id"] for vm in api.list_items("vms", "limit=1")] == [1000, 1001, 2000, 2001]

    namespace = f"/run/netns/{cluster.description['namespace_prefix']}vm-1-0"
    assert api.send_request("PUT", "/v1/vms/1000", {
        "tenant": 1, "address": "10.0.0.2", "host": "host-1", "device": "eth0",
        "network_namespace": namespace})[0] == 200
    assert get_vm_states(cluster, 1000) == {"host-1": "accepted"}
    assert [vm["id"] for vm in api.list_items("vms", "host=host-0")] == [2000]
    traffic.audit_flows()

    cluster.pause_node("etcd-0")
    cluster.crash_node("shard-0")
    assert api.send_request("GET", "/v1/sessions?limit=1000")[0] == 503
    assert api.send_request("GET", "/v1/tenants/1")[1]["session_count"] is None


def test_token_permits_only_its_scopes_and_its_tenant(cluster, api, traffic):
    traffic.open_flows(16)
    token = api.create_token("tenant-1", "--tenant=1", "--scope=vms:read,tenants:read",
                             "--scope=sessions:read")
    for name, key in (("vms", "tenant"), ("tenants", "id"), ("sessions", "tenant")):
        assert {item[key] for item in api.list_items(name, token=token)} == {1}
        assert api.send_request("GET", f"/v1/{name}?tenant=2", token=token)[0] == 403
    other_endpoint = api.list_items("sessions", "tenant=2")[0]["public"]
    assert api.list_items("sessions", f"public={other_endpoint}", token) == []
    assert api.send_request("GET", "/v1/vms/2000", token=token) == (
        404, {"code": 5, "error": "VM 2000 is not attached"})
    assert api.send_request("GET", "/v1/vms/1000", token=token)[0] == 200
    for method, path in (("GET", "/v1/tenants/2"), ("PUT", "/v1/tenants/1"), ("GET", "/metrics"),
                         ("GET", f"/v1/whois?public={other_endpoint}"), ("GET", "/v1/hosts"),
                         ("DELETE", "/v1/vms/1000"), ("PUT", "/v1/hosts/host-0")):
        assert api.send_request(method, path, {}, token)[0] == 403, path
    assert api.read_audit_log()[-1]["status"] == 403
    with contextlib.closing(api.open_connection()) as connection:
        assert [api.send_request("GET", "/v1/vms/2000", None, caller, connection)[0]
                for caller in (api.token, token, "")] == [200, 404, 401]

    for options in (["--tenant=1", "--scope=vms:write"], ["--scope=vms"], []):
        result = cluster.run("api", "token", "create", "x", api.directory / "x", *options,
                             check=False)
        assert result.returncode == 1 and "vms:read" in result.stderr
    for wrong_token in ("", "tenant-1.", token[:-1], "local." + token.partition(".")[2]):
        assert api.send_request("GET", "/v1/vms", token=wrong_token)[0] == 401

    etcd = EtcdClient(cluster)
    backup = etcd.read_records()
    assert token.partition(".")[2].encode() not in b"".join(backup.values())
    cluster.run("api", "token", "revoke", "tenant-1")
    wait_until(lambda: api.send_request("GET", "/v1/vms", token=token)[0] == 401, "it is refused")
    etcd.write_records({key: value for key, value in backup.items() if "/tokens/" in key})
    wait_until(lambda: [row["name"] for row in cluster.run_json("api", "token", "list")["tokens"]]
               == ["local"], "the shards have restored the revocation")


def test_host_registers_over_tls_with_the_identity_of_its_token(cluster, api):
    address = cluster.describe_node("host-1")["address"]
    token = api.create_token("host-1", "--host=host-1", "--address", address)
    registration = {"tunnel_address": address, "admin_port": 1, "admin_token": "x"}
    assert api.send_request("PUT", "/v1/hosts/host-0", registration, token)[0] == 403
    assert api.send_request("PUT", "/v1/hosts/host-1",
                            registration | {"tunnel_address": "100.64.9.9"}, token)[0] == 403
    assert api.send_request("PUT", "/v1/hosts/host-1", registration)[0] == 403
    assert api.send_request("GET", "/v1/vms", token=token)[0] == 403

    api_address = cluster.describe_node("api-0")["address"]
    certificate, key = create_certificate(api.directory, api_address)
    host_token = api.directory / "host-admin.token"
    cluster.run("key", "generate-token", host_token)
    for directory in (api.directory, cluster.state_directory):
        remove_node(directory / "operator.toml", "host-1")
    for node in ("api-0", "host-1"):
        cluster.stop_node(node)
    cluster.run("cluster", "start", "host-1", f"--set=api.endpoints={api_address}:7390",
                f"--set=api.token_file={api.directory / 'host-1.token'}",
                f"--set=api.ca_file={certificate}", f"--set=admin.token_file={host_token}")
    cluster.run("cluster", "start", "api-0", f"--set=certificate_file={certificate}",
                f"--set=key_file={key}")
    api.tls_context = ssl.create_default_context(cafile=certificate)
    wait_until(lambda: len(api.list_items("hosts")) == 2, "host-1 has registered")
    assert api.send_request("PUT", "/v1/vms/1", ATTACHMENT | {"host": "host-1"})[0] == 201
    assert get_vm_states(cluster, 1) == {"host-1": "accepted"}
    assert cluster.get_node_status("host-1")["state"] == "up"
    assert api.send_request("DELETE", "/v1/hosts/host-1")[0] == 409


def test_bad_request_changes_nothing_and_names_its_cause(api):
    for path, body, cause in (
            ("/v1/vms/x", ATTACHMENT, "id must be"), ("/v1/vms/1", b"{", "not JSON"),
            ("/v1/vms/1", b"[" * 8000 + b"]" * 8000, "JSON object"),
            ("/v1/vms/1", ATTACHMENT | {"tenant": 2**32 + 9}, "tenant must be"),
            ("/v1/vms/1", ATTACHMENT | {"tenant": None}, "tenant is required"),
            ("/v1/vms/1", ATTACHMENT | {"adress": ""}, "adress"),
            ("/v1/vms/1", ATTACHMENT | {"address": "10.0.0"}, "address: "),
            ("/v1/vms/1", ATTACHMENT | {"host": "host-9"}, "host-9 has not registered"),
            ("/v1/vms/1", ATTACHMENT | {"device": "a b"}, "device name"),
            ("/v1/vms/1", ATTACHMENT | {"network_namespace": "/run/netns/none"}, "netns/none"),
            ("/v1/tenants/1", {"udp_timeout_s": 0.5}, "udp_timeout_s must be"),
            ("/v1/vms?limit=1001", None, "limit must be"), ("/v1/vms?cursor=x", None, "cursor"),
            ("/v1/sessions?cursor=1-2", None, "cursor")):
        status, error = api.send_request("PUT" if body else "GET", path, body)
        assert status == 400 and cause in error["error"], error
    assert api.list_items("vms", "tenant=9") == []

    (api.directory / "audit.jsonl").unlink()
    (api.directory / "audit.jsonl").mkdir()
    assert api.send_request("PUT", "/v1/vms/1", ATTACHMENT)[0] == 503
    (api.directory / "audit.jsonl").rmdir()
    assert api.send_request("PUT", "/v1/vms/1", ATTACHMENT)[0] == 201


def test_silent_host_and_lost_api_leave_no_wrong_state(cluster, api):
    cluster.crash_node("host-1")
    with ThreadPoolExecutor(8) as pool:
        silent = pool.submit(api.send_request, "PUT", "/v1/vms/9", ATTACHMENT | {"host": "host-1"})
        statuses = pool.map(lambda vm_id: api.send_request(
            "PUT", f"/v1/vms/{vm_id}", ATTACHMENT | {"device": f"tun{vm_id}"})[0], range(1, 7))
        assert sorted(statuses) == [201] + 5 * [409]
        assert silent.result()[0] == 503
    vms = api.list_items("vms", "tenant=9")
    assert [vm["host"] for vm in vms] == ["host-0"]
    assert api.send_request("DELETE", "/v1/vms/1001?force=true")[0] == 204

    cluster.crash_node("api-0")
    cluster.start_node("api-0")
    assert api.list_items("vms", "tenant=9") == vms
    cluster.partition_nodes(["api-0"], ["etcd-0"])
    wait_until(lambda: api.send_request("GET", "/readyz")[0] == 503, "the API is not ready")
    assert api.send_request("GET", "/v1/vms")[0] == 503
    cluster.heal_partitions()
    wait_until(lambda: api.send_request("GET", "/v1/vms")[0] == 200, "the API serves again")
