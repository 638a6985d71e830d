"""This release opens everything that earlier ones stored, and restarts without losing a flow.

write_upgrade_fixtures.py writes a directory under releases/ from a release's binary. The keys there
belong to a local cluster that no longer exists.
"""

import gzip
import json
import re
import shutil
import signal

import pytest

from harness import upgrade
from harness.cluster import BINARY, run_command
from harness.etcd import EtcdClient
from harness.tenants import TENANT_2_VMS, open_admitted_flows
from harness.waiting import wait_until

for_each_release = pytest.mark.parametrize("release", sorted(upgrade.FIXTURE_DIRECTORY.iterdir()),
                                           ids=lambda path: path.name)


def replace_stored_state(cluster, release):
    """Every node other than etcd must be stopped."""
    records = json.loads(gzip.decompress((release / "etcd.json.gz").read_bytes()))
    assert {key.split("/")[2] for key in records} == {
        "intents", "map", "registrations", "releases", "slices", "tenants",
        *([] if release.name == "0.3.0" else ["vms"])}
    etcd = EtcdClient(cluster)
    etcd.delete_all_records()
    etcd.write_records({key: bytes.fromhex(value) for key, value in records.items()})
    replace_node_files(cluster, release)


def replace_node_files(cluster, release):
    nodes_directory = cluster.state_directory / "nodes"
    for directory in nodes_directory.glob("*/flow-log"):
        shutil.rmtree(directory)
    shutil.unpack_archive(release / "nodes.tar.gz", nodes_directory)
    for path in nodes_directory.rglob("*.key"):
        path.chmod(0o600)
    for path in nodes_directory.glob("*/*-vms.toml"):
        path.write_text(path.read_text().replace(upgrade.NAMESPACE_PLACEHOLDER,
                                                 cluster.description["namespace_prefix"]))


@for_each_release
def test_cluster_starts_on_the_stored_state_of_a_release(start_cluster, start_traffic, release):
    cluster = start_cluster(settings={"timeouts.port_quarantine_same_remote": "15s"})
    expected = json.loads((release / "expected.json").read_text())
    names = upgrade.list_running_nodes(cluster)
    upgrade.stop_nodes_together(cluster, names, signal.SIGKILL)
    replace_stored_state(cluster, release)
    for name in sorted(names, key=lambda name: name.startswith("shard")):
        cluster.start_node(name)
    if release.name == "0.3.0":  # Its attachments have no tunnel keys.
        assert "shardnat vm refresh" in cluster.run("vm", "list").stderr
        cluster.run("vm", "refresh")
    cluster.wait_until_healthy(timeout_s=60)

    assert upgrade.describe_stored_state(cluster) == expected["state"]
    assert len(expected["bindings"]) == 24
    for binding in expected["bindings"]:
        answer = cluster.run_json("session", "whois", binding["public"], "--at", binding["time"])
        assert (answer["tenant"], answer["inside_port"]) == (2, binding["inside_port"])

    # Every slice was lost, so each admits flows again after its reopening and its port quarantine.
    cluster.run("slice", "reopen", "--all", "--lost-flows-ended")
    traffic = start_traffic(cluster)

    def are_flows_admitted():
        flows = traffic.open_flows(60, protocols=["tcp"], vms=TENANT_2_VMS, wait=False)
        wait_until(lambda: all(flow.is_established() or flow.error for flow in flows),
                   "each flow is established or refused", timeout_s=60)
        is_admitted = all(flow.is_established() for flow in flows)
        traffic.close_flows(flows)
        return is_admitted

    wait_until(are_flows_admitted, "all new flows are admitted", timeout_s=60)
    traffic.open_flows(100, vms=TENANT_2_VMS)
    assert len(open_admitted_flows(traffic, 30)) == upgrade.TENANT_SETTINGS[1]["session_cap"]
    traffic.audit_flows()
    cluster.run("shard", "drain", "shard-3", "--wait", "--timeout=60s")
    cluster.run("shard", "remove", "shard-3")
    traffic.audit_flows()


def test_used_prefix_of_0_6_0_closes_the_slices_that_etcd_has_lost(start_cluster):
    cluster = start_cluster(settings={"failover.lease": "2s", "timeouts.port_quarantine": "4s",
                                      "timeouts.port_quarantine_same_remote": "4s"})
    names = upgrade.list_running_nodes(cluster)
    upgrade.stop_nodes_together(cluster, names, signal.SIGKILL)
    EtcdClient(cluster).delete_all_records()
    replace_node_files(cluster, upgrade.FIXTURE_DIRECTORY / "0.6.0")
    for name in names:
        if not name.startswith("host"):  # A host would show the loss too.
            cluster.start_node(name)
    shards = [name for name in names if name.startswith("shard")]
    cluster.run("shard", "add", *shards)
    closed_seconds = [row["closed_seconds"] for row in cluster.get_status()["slices"]]
    assert len(closed_seconds) == 16
    assert min(closed_seconds) > 10_000  # The file has a tenant's timeout of 3 h.


@for_each_release
def test_example_configurations_of_a_release_need_only_the_upgrade_steps(tmp_path, release):
    shutil.copytree(release / "examples", tmp_path, dirs_exist_ok=True)
    run_command(BINARY, "key", "generate", "cluster.key", cwd=tmp_path)
    run_command(BINARY, "key", "derive", "--cluster-key=cluster.key", "--node=host-0", "host.key",
                cwd=tmp_path)
    examples = "".join(path.read_text() for path in tmp_path.glob("*.toml"))
    for name in set(re.findall(r'"([^"\n]+\.token)"', examples)):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        run_command(BINARY, "key", "generate-token", name, cwd=tmp_path)
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=test",
                "-keyout", "admin.key", "-out", "admin.crt", cwd=tmp_path)
    # The examples name other machines, so the commands get a network namespace without a route.
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
               BINARY, "--state-dir", tmp_path, "--json"]
    blocked = "".join(re.findall(r"(?ms)^blocked_destinations = .*?^]\n",
                                 (tmp_path / "router.toml").read_text()))
    for kind in ("shard", "router", "host"):
        path = tmp_path / f"{kind}.toml"
        check_command = [*command, kind, "check", "--config", path]
        errors = run_command(*check_command, check=False).stderr
        if release.name in ("0.3.0", "0.4.0"):
            assert re.search(r"unknown key '(routers\[0]\.workers|blocked_destinations)'", errors)
        elif kind == "shard":
            assert "failure_domain" in errors
        text = re.sub(r"(?m)^(endpoint = .*\n)workers = .*\n", r"\1", path.read_text())
        path.write_text(f'failure_domain = "rack-1"\n{blocked}{text}' if kind == "shard"
                        else text.replace(blocked, ""))
        assert json.loads(run_command(*check_command).stdout)["valid"]
    status = json.loads(run_command(*command, "status").stdout)
    assert [router["id"] for router in status["routers"]] == ["router-0", "router-1"]


def test_rolling_restart_keeps_every_flow(cluster, traffic):
    busy_flows = traffic.open_flows(60, interval_s=0.05)
    traffic.open_flows(100)
    for name in ("shard-0", "router-0", "shard-1", "host-0", "shard-2", "router-1", "shard-3"):
        cluster.stop_node(name)
        cluster.start_node(name)
        wait_until(lambda: cluster.get_node_status(name).get("ready"), f"{name} is ready")
        cluster.wait_until_healthy()
        busy_flows = busy_flows + traffic.open_flows(16)
        # test_host_agent.py covers the packets of a host's restart.
        traffic.audit_flows(busy_flows, allow_loss=not name.startswith("shard"))
        traffic.reset_statistics()
    traffic.audit_flows()
    for shard in cluster.get_status()["shards"]:
        assert shard["counters"]["invalid_replication_message"] == 0
