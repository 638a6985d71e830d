"""A VM command that fails or overlaps another one neither cuts the VM off nor undoes the other."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.admin_proxy import delay_first_response
from harness.churn import abort_connection, assert_delivery
from harness.cluster import SERVER_ADDRESS
from harness.vms import (configure_vms, distribute_keys, get_cluster_key_path, get_vm_states,
                         list_node_names, list_vms)
from harness.waiting import wait_until

IDENTITY = [1000, "--tenant=1", "--address=10.0.0.2"]  # Of vm-1-0, which starts on host-0.
MOVE = ["vm", "move", 1000, "--host=host-1", "--device=tun7"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, hosts=3)


@contextlib.contextmanager
def fail_saves(cluster, host):
    state_path = cluster.state_directory / f"nodes/{host}/{host}-vms.toml"
    backup_path = state_path.rename(state_path.with_suffix(".backup"))
    state_path.mkdir()  # No file can replace it.
    yield
    state_path.rmdir()
    backup_path.rename(state_path)


def get_settled_hosts(cluster):
    """Returns the hosts on which VM 1000 is accepted, once it is pending on none."""
    wait_until(lambda: "pending" not in get_vm_states(cluster, 1000).values(),
               "a shard has answered each host")
    return {host for host, state in get_vm_states(cluster, 1000).items() if state == "accepted"}


@pytest.mark.parametrize("host, command", [
    ("host-1", MOVE),
    ("host-1", ["vm", "move", 1000, "--host=host-1"]),
    ("host-0", ["vm", "attach", *IDENTITY, "--host=host-0", "--device=tun7"]),
], ids=["move", "move_of_a_busy_device", "attach"])
def test_attachment_that_cannot_be_saved_has_no_effect(cluster, traffic, host, command):
    traffic.open_flows(12, vms=["vm-1-0"])
    with fail_saves(cluster, host), contextlib.ExitStack() as stack:
        if host != "host-0":  # A rollback would fail.
            stack.enter_context(fail_saves(cluster, "host-0"))
        result = cluster.run(*command, check=False)
    assert result.returncode == 1 and "cannot write" in result.stderr
    assert get_settled_hosts(cluster) == {"host-0"}
    traffic.audit_flows()


def test_refresh_that_cannot_be_saved_survives_a_restart(cluster, traffic):
    traffic.open_flows(12, vms=["vm-1-0"])
    cluster.run("key", "add", get_cluster_key_path(cluster))
    distribute_keys(cluster, list_node_names(cluster))
    with fail_saves(cluster, "host-0"):
        assert cluster.run("vm", "refresh", check=False).returncode == 1
    cluster.stop_node("host-0")
    cluster.start_node("host-0")
    traffic.audit_flows()


def test_vm_ends_with_its_entry_after_a_key_rotation(cluster):
    config_path = cluster.state_directory / "nodes/host-0/config.toml"
    config = config_path.read_text()
    configure_vms(cluster, "host-0", [{"id": 500, "tenant": 9, "address": "10.0.0.9",
                                       "device": "tun7", "network_namespace": ""}])
    cluster.run("cluster", "rotate-key")
    assert get_vm_states(cluster, 500) == {"host-0": "accepted"}
    config_path.write_text(config)
    cluster.run("reload", "host-0")
    assert get_vm_states(cluster, 500) == {}


@pytest.mark.parametrize("command, expected_hosts, outcome", [
    (["move", 1000, "--host=host-2", "--device=tun8"], {"host-2"}, "the VM is now on host-2"),
    (["detach", 1000], set(), "VM 1000 has been detached"),
    (["list"], {"host-0"}, "the VM stays on host-0"),
], ids=["move", "detach", "none"])
def test_rollback_keeps_a_later_command(cluster, command, expected_hosts, outcome):
    # The destination saves the attachment, but no shard sees it before the rollback.
    cluster.partition_nodes(["host-1"], ["router-0", "router-1"])
    with ThreadPoolExecutor() as pool:
        move = pool.submit(cluster.run, *MOVE, check=False)
        wait_until(lambda: "host-1" in get_vm_states(cluster, 1000), "host-1 has the VM")
        cluster.crash_node("host-1")
        cluster.run("vm", *command)
        result = move.result()
    assert result.returncode == 1 and outcome in result.stderr
    cluster.heal_partitions()
    cluster.start_node("host-1")
    assert get_settled_hosts(cluster) == expected_hosts


def test_detach_ends_an_unrecorded_attachment_on_a_silent_host(cluster):
    configure_vms(cluster, "host-1", [{"id": 500, "tenant": 9, "address": "10.0.0.9",
                                       "device": "tun7", "network_namespace": ""}])
    cluster.crash_node("host-1")
    cluster.run("vm", "detach", 500, "--force")
    cluster.start_node("host-1")
    wait_until(lambda: get_vm_states(cluster, 500) == {"host-1": "rejected"}, "it is rejected")


def test_forced_detach_ends_an_unrecorded_attachment_on_an_unlisted_host(cluster):
    configure_vms(cluster, "host-1", [{"id": 500, "tenant": 9, "address": "10.0.0.9",
                                       "device": "tun7", "network_namespace": ""}])
    path = cluster.state_directory / "operator.toml"
    tables = path.read_text().split("[[nodes]]")
    path.write_text("[[nodes]]".join(table for table in tables if "host-1" not in table))
    cluster.run("vm", "detach", 500, "--force")
    path.write_text("[[nodes]]".join(tables))
    cluster.crash_node("host-1")
    cluster.start_node("host-1")
    wait_until(lambda: get_vm_states(cluster, 500) == {"host-1": "rejected"}, "it is rejected")


def test_move_does_not_wait_for_an_unrelated_host(cluster):
    states = []

    def wait_for_move():
        time.sleep(4)  # A request times out after 5 s.
        states.append(get_vm_states(cluster, 1000))

    with delay_first_response(cluster, "host-2", "/v1/vms", wait_for_move):
        cluster.run(*MOVE)
        wait_until(lambda: states, "host-2 answers")
    assert "host-1" in states[0]


def test_move_does_not_take_an_ended_attachment_for_that_of_a_late_or_silent_host(cluster):
    cluster.partition_nodes(["host-0"], ["router-0", "router-1"])  # It keeps the state "accepted".
    cluster.pause_node("host-0")
    cluster.run("vm", "detach", 1000, "--force")
    cluster.run("vm", "attach", 1000, "--tenant=9", "--address=10.0.0.9", "--host=host-1",
                "--device=tun7")
    cluster.resume_node("host-0")
    with delay_first_response(cluster, "host-1", "/v1/vms", lambda: time.sleep(1)):
        cluster.run("vm", "move", 1000, "--host=host-2")
    tenants = {vm["host"]: vm["tenant"] for vm in list_vms(cluster) if vm["id"] == 1000}
    assert tenants == {"host-0": 1, "host-2": 9}
    cluster.crash_node("host-2")
    result = cluster.run(*MOVE, check=False)
    assert result.returncode == 1 and "no reachable host has a current" in result.stderr


def test_attach_refuses_another_tenants_vm_number_on_a_silent_host(cluster):
    cluster.crash_node("host-0")
    result = cluster.run("vm", "attach", 1000, "--tenant=9", "--address=10.0.0.9", "--host=host-1",
                         "--device=tun7", check=False)
    assert result.returncode == 1 and "of tenant 1" in result.stderr
    cluster.run("vm", "attach", *IDENTITY, "--host=host-1", "--device=tun7")


def test_concurrent_moves_leave_one_host(cluster):
    for _ in range(30):  # Raises the move counter above the time, so both moves issue the same.
        cluster.run("vm", "move", 1000, "--host=host-0")
    with delay_first_response(cluster, "host-1", "/v1/underlay",
                              lambda: cluster.run("vm", "move", 1000, "--host=host-2")):
        result = cluster.run(*MOVE, check=False)
    expected_hosts = {"host-1" if result.returncode == 0 else "host-2"}
    wait_until(lambda: get_settled_hosts(cluster) == expected_hosts, "one host has the VM", 10)


def test_detach_that_races_a_move_is_final(cluster):
    detached_ids = set()
    for vm_id in range(500, 540):
        cluster.run("vm", "attach", vm_id, "--tenant", vm_id, "--address=10.0.0.9",
                    "--host=host-0", f"--device=tun{vm_id}")
        with ThreadPoolExecutor() as pool:
            pool.submit(cluster.run, "vm", "move", vm_id, "--host=host-1", f"--device=tap{vm_id}",
                        check=False)
            time.sleep(vm_id % 20 / 1000)
            if cluster.run("vm", "detach", vm_id, check=False).returncode == 0:
                detached_ids.add(vm_id)
    cluster.run("vm", "refresh")
    assert detached_ids and not detached_ids & {vm["id"] for vm in list_vms(cluster)}


def test_refresh_without_etcd_keeps_a_detach_from_a_host_with_a_new_listen(cluster):
    cluster.crash_node("host-0")
    cluster.run("vm", "detach", 1000, "--force")
    listen = f"{cluster.describe_node('host-0')['address']}:7600"
    cluster.run("cluster", "start", "host-0", f"--set=listen={listen}")
    cluster.crash_node("etcd-0")
    result = cluster.run("vm", "refresh", check=False)
    assert result.returncode == 1 and "needs etcd" in result.stderr
    cluster.start_node("etcd-0")
    wait_until(lambda: cluster.run("vm", "refresh", check=False).returncode == 0, "etcd is back")
    assert get_vm_states(cluster, 1000) == {}
    assert get_vm_states(cluster, 2000) == {"host-0": "accepted"}


def test_attach_refuses_the_address_of_a_vm_on_a_silent_host(cluster):
    cluster.crash_node("host-0")
    command = ["vm", "attach", 500, *IDENTITY[1:], "--host=host-1", "--device=tun7"]
    result = cluster.run(*command, check=False)
    assert result.returncode == 1 and "VM 1000 is attached to host-0" in result.stderr
    cluster.run("vm", "detach", 1000, "--force")
    cluster.run(*command)


def test_move_does_not_sign_an_attachment_that_a_host_has_made_up(cluster):
    key_path = get_cluster_key_path(cluster)
    cluster_keys = key_path.read_bytes()
    key_path.unlink()
    cluster.run("key", "generate", key_path)
    token = cluster.run("vm", "sign", 7, "--host=host-0", "--tenant=2", "--address=10.0.0.9").stdout
    key_path.write_bytes(cluster_keys)
    with (cluster.state_directory / "nodes/host-0/config.toml").open("a") as config:
        config.write(f'\n[[vms]]\nattachment = "{token.strip()}"\ndevice = "tun7"\n')
    cluster.run("reload", "host-0")
    result = cluster.run("vm", "move", 7, "--host=host-1", check=False)
    assert result.returncode == 1 and "no key in cluster_key_file signed" in result.stderr
    assert "accepted" not in get_vm_states(cluster, 7).values()


def reset_connection_unnoticed(cluster):
    """Ends a connection of VM 1000 such that only its flow entry on host-0 shows that."""
    listener = cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 7000))
    listener.listen()
    client = cluster.create_socket("vm-1-0")
    client.connect((SERVER_ADDRESS, 7000))
    server = listener.accept()[0]
    assert_delivery(server, client)
    cluster.run_in("vm-1-0", "nft", "add table ip test;",
                   "add chain ip test output { type filter hook output priority 0; policy drop; }")
    abort_connection(server)


@pytest.mark.parametrize("node, path", [("host-0", "/v1/underlay"), ("host-1", "/v1/vms/attach")],
                         ids=["before_the_attach", "after_the_attach"])
def test_move_copies_the_flow_entries_of_an_agent_that_crashes(start_cluster, node, path):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "5s"})
    reset_connection_unnoticed(cluster)
    restart = threading.Timer(1, cluster.start_node, ["host-0"])

    def crash_source():
        cluster.run("cluster", "kill", "host-0")
        restart.start()

    with delay_first_response(cluster, node, path, crash_source):
        cluster.run(*MOVE)
    restart.join()
    assert get_vm_states(cluster, 1000) == {"host-1": "accepted"}
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "the session ends", 15)


@pytest.mark.parametrize("crashed_host", ["host-0", "host-1"])
def test_move_that_cannot_copy_the_flow_entries_fails(cluster, crashed_host):
    def crash_agent():
        cluster.crash_node(crashed_host)
        if crashed_host == "host-1":  # It loses the packets that the import must see.
            cluster.start_node(crashed_host)

    with delay_first_response(cluster, "host-1", "/v1/vms/attach", crash_agent):
        result = cluster.run(*MOVE, check=False)
    assert result.returncode == 1
    assert "VM 1000 is on host-1, but its flow entries were not copied" in result.stderr
    assert get_settled_hosts(cluster) == {"host-1"}
