"""Two VMs never get one address, and no VM stays on a deleted host."""

import shutil
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.api import Api
from harness.known_issues import check_promise, known_issue
from harness.vms import configure_vms

SHARDS = ("shard-0", "shard-1")


def attach_vm(cluster, vm_id, address):
    return cluster.run("vm", "attach", vm_id, "--tenant=1", "--address", address, "--host=host-1",
                       f"--device=tun{vm_id}", check=False)


def test_signed_attachment_reserves_its_address_until_a_detach(start_cluster):
    cluster = start_cluster(shards=2, tenants=1)
    configure_vms(cluster, "host-0", [{"id": 3, "tenant": 1, "address": "10.0.0.7",
                                       "device": "tun3", "network_namespace": ""}])
    assert "to VM 3" in attach_vm(cluster, 4, "10.0.0.7").stderr
    signing = ("vm", "sign", 5, "--host=host-1", "--tenant=1", "--address")
    assert "to VM 3" in cluster.run(*signing, "10.0.0.7", check=False).stderr

    cluster.run(*signing, "10.0.0.8")
    assert "vm detach 5 --force" in attach_vm(cluster, 4, "10.0.0.8").stderr
    cluster.run("vm", "detach", 5, "--force")
    assert attach_vm(cluster, 4, "10.0.0.8").returncode == 0


def test_attach_is_refused_until_etcd_is_repaired(start_cluster):
    cluster = start_cluster(shards=2, tenants=1)
    cluster.partition_nodes(SHARDS, ["etcd-0"])
    cluster.crash_node("etcd-0")
    shutil.rmtree(cluster.state_directory / "nodes/etcd-0/data")
    cluster.start_node("etcd-0")
    result = attach_vm(cluster, 4, "10.0.0.2")  # That of VM 1000 on host-0.
    assert result.returncode == 1 and "etcd has lost data" in result.stderr


@known_issue("only stopped nodes know the VM record that the restore has lost")
def test_attach_after_a_restore_with_stopped_shards_takes_no_used_address(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, tenants=1)
    data_directory = cluster.state_directory / "nodes/etcd-0/data"
    cluster.stop_node("etcd-0")
    shutil.copytree(data_directory, tmp_path / "backup")
    cluster.start_node("etcd-0")
    cluster.wait_until_healthy()
    cluster.run("vm", "attach", 3, "--tenant=1", "--address=10.0.0.7", "--host=host-0",
                "--device=tun3")
    cluster.run("cluster", "kill", "host-0")  # Its agent would report VM 3.
    assert "VM 3" in attach_vm(cluster, 4, "10.0.0.7").stderr

    for shard in SHARDS:
        cluster.run("cluster", "kill", shard)
    cluster.crash_node("etcd-0")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    cluster.start_node("etcd-0")
    result = attach_vm(cluster, 4, "10.0.0.7")
    assert result.returncode == 1  # No shard can accept the attachment.
    check_promise("host-1 has VM 4" not in result.stderr, "VMs 3 and 4 have one address")


def test_host_is_not_deleted_during_an_attach(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    api = Api(cluster)
    cluster.run("vm", "detach", 1000)
    address = cluster.describe_node("host-0")["address"]
    token = api.create_token("host-0", "--host=host-0", "--address", address)
    admin = tomllib.loads(Path(cluster.describe_node("host-0")["config_file"]).read_text())["admin"]
    registration = {"tunnel_address": address, "admin_port": int(admin["listen"].split(":")[1]),
                    "admin_token": Path(admin["token_file"]).read_text().strip()}
    cluster.stop_node("api-0")
    config_path = api.directory / "operator.toml"
    tables = config_path.read_text().split("[[nodes]]")
    config_path.write_text("[[nodes]]".join(table for table in tables if '"host-0"' not in table))
    cluster.start_node("api-0")

    attachment = {"tenant": 5, "address": "10.5.0.2", "host": "host-0", "device": "vm0"}
    with ThreadPoolExecutor(1) as pool:
        for vm in range(1, 21):
            assert api.send_request("PUT", "/v1/hosts/host-0", registration, token)[0] == 200
            attach = pool.submit(api.send_request, "PUT", f"/v1/vms/{vm}", attachment)
            time.sleep(vm % 10 * 0.001)
            deletion_status = api.send_request("DELETE", "/v1/hosts/host-0")[0]
            attach.result()
            assert deletion_status == 409 or (deletion_status, api.list_items("vms")) == (204, [])
            assert api.send_request("DELETE", f"/v1/vms/{vm}")[0] == 204
