"""An attach reserves the address in etcd and calls only its host. A detach undoes it."""

import select
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.etcd import EtcdClient
from harness.vms import configure_vms, get_vm_states, list_vms
from harness.waiting import wait_until

RESERVATION_PREFIX = "/shardnat/vm_addresses/"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, tenants=1)


def attach_vm(cluster, vm_id, host="host-0", address="10.0.0.9", *options, check=False):
    return cluster.run("vm", "attach", vm_id, "--tenant=1", "--address", address, "--host", host,
                       f"--device=tun{vm_id}", *options, check=check)


def has_device(cluster, host, name):
    return cluster.run_in(host, "ip", "link", "show", name, check=False).returncode == 0


def test_one_of_several_concurrent_attaches_gets_an_address(cluster):
    for index in range(5):
        address, vm_ids = f"10.0.1.{index}", range(4 * index + 1, 4 * index + 5)
        with ThreadPoolExecutor(4) as pool:
            results = list(pool.map(
                lambda vm_id: attach_vm(cluster, vm_id, f"host-{vm_id % 2}", address), vm_ids))
        assert sorted(result.returncode for result in results) == [0, 1, 1, 1]
        [winner] = [vm["id"] for vm in list_vms(cluster) if vm["address"] == address]
        assert sum(f"VM {winner} is attached" in result.stderr for result in results) == 3


def test_attach_and_detach_call_no_other_host(cluster):
    listener = cluster.create_socket("host-1")
    listener.bind(("", 7500))
    listener.listen()
    with (cluster.state_directory / "operator.toml").open("a") as config:
        address = cluster.describe_node("host-1")["address"]
        config.write(f'\n[[nodes]]\nid = "host-9"\nadmin = "{address}:7500"\n')
    attach_vm(cluster, 1, check=True)
    attach_vm(cluster, 1, check=True)
    cluster.run("vm", "detach", 1)
    assert select.select([listener], [], [], 0)[0] == []
    cluster.run("status")
    assert select.select([listener], [], [], 0)[0] == [listener]


def test_detach_and_move_delete_only_a_device_that_the_agent_has_created(cluster):
    cluster.run_in("host-0", "ip", "tuntap", "add", "tun2", "mode", "tun", "vnet_hdr")
    attach_vm(cluster, 2, address="10.0.0.8", check=True)
    attach_vm(cluster, 1, check=True)
    cluster.stop_node("host-0")
    cluster.start_node("host-0")
    cluster.run("vm", "move", 1, "--host=host-1")
    assert not has_device(cluster, "host-0", "tun1") and has_device(cluster, "host-1", "tun1")
    for vm_id in (1, 2):
        cluster.run("vm", "detach", vm_id)
    assert not has_device(cluster, "host-1", "tun1") and has_device(cluster, "host-0", "tun2")
    attach_vm(cluster, 3, check=True)


def test_failed_attach_frees_its_address_and_ends_no_configured_vm(cluster, tmp_path):
    missing_namespace = f"--network-namespace={tmp_path / 'missing'}"
    assert "missing" in attach_vm(cluster, 1, "host-0", "10.0.0.9", missing_namespace).stderr
    attach_vm(cluster, 2, "host-1", check=True)

    configure_vms(cluster, "host-0", [{"id": 3, "tenant": 1, "address": "10.0.0.7",
                                       "device": "tun3", "network_namespace": ""}])
    assert "VM 3 is attached" in attach_vm(cluster, 4, address="10.0.0.7").stderr
    assert "missing" in attach_vm(cluster, 3, "host-0", "10.0.0.7", missing_namespace).stderr
    cluster.stop_node("host-0")
    cluster.start_node("host-0")
    wait_until(lambda: get_vm_states(cluster, 3) == {"host-0": "accepted"}, "VM 3 is accepted", 10)


def test_addresses_are_protected_after_an_upgrade_and_after_a_loss_of_data(cluster):
    """Release 0.6.0 wrote the same records, without reservations."""
    etcd = EtcdClient(cluster)
    records = etcd.read_records()
    etcd.delete_all_records()
    wait_until(lambda: etcd.count_records() == len(records), "the shards have restored the records")
    assert "VM 1001 is attached" in attach_vm(cluster, 1, address="10.0.0.3").stderr

    for shard in ("shard-0", "shard-1"):
        cluster.crash_node(shard)
    etcd.delete_all_records()
    etcd.write_records({key: value for key, value in records.items()
                        if not key.startswith(RESERVATION_PREFIX)})
    assert "VM 1001 is attached" in attach_vm(cluster, 1, address="10.0.0.3").stderr


def test_attach_without_etcd_changes_nothing(cluster):
    cluster.crash_node("etcd-0")
    assert "an attach needs etcd" in attach_vm(cluster, 1).stderr
    assert not has_device(cluster, "host-0", "tun1")
