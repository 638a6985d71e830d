"""The write after a move whose process died finishes or supersedes that move."""

import subprocess

import pytest

from harness.admin_proxy import delay_first_response
from harness.api import Api
from harness.vms import get_vm_states, list_vms
from harness.waiting import wait_until
from test_vm_command_failures import reset_connection_unnoticed

MOVE = ["vm", "move", 1000, "--host=host-1", "--device=tun7"]
IDENTITY = {"tenant": 1, "address": "10.0.0.2"}  # Of vm-1-0, which starts on host-0.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, settings={"timeouts.tcp_closed": "5s"})


def interrupt_move(cluster):
    """Kills `vm move` once host-1 has the attachment."""
    def kill_move():
        process.kill()
        process.wait()

    with delay_first_response(cluster, "host-1", "/v1/vms/attach", kill_move):
        process = subprocess.Popen([*cluster.command, *map(str, MOVE)])
        assert process.wait(60) < 0


def test_put_back_gives_egress_on_the_old_host(cluster, traffic):
    api = Api(cluster)
    body = get_put_body(cluster)
    cluster.partition_nodes(["host-1"], ["router-0", "router-1"])  # host-0 keeps "accepted".
    interrupt_move(cluster)
    assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200
    cluster.heal_partitions()
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted"}
    traffic.audit_flows(traffic.open_flows(6, vms=["vm-1-0"]))


@pytest.mark.parametrize("is_destination_silent", [False, True])
def test_delete_ends_the_attachment_of_the_destination(cluster, is_destination_silent):
    api = Api(cluster)
    for _ in range(30):  # Raises the move counter above the time, as a clock that is ahead does.
        cluster.run("vm", "move", 1000, "--host=host-0")
    interrupt_move(cluster)
    if is_destination_silent:
        cluster.crash_node("host-1")
    assert api.send_request("DELETE", "/v1/vms/1000")[0] == 204
    if is_destination_silent:
        cluster.start_node("host-1")
    expected_states = {"host-1": "rejected"} if is_destination_silent else {}
    wait_until(lambda: get_vm_states(cluster, 1000) == expected_states, "the VM has no egress", 10)


@pytest.mark.parametrize("repetition", ["put", "move", "refresh"])
def test_next_command_copies_the_flow_entries(cluster, repetition):
    api = Api(cluster)
    reset_connection_unnoticed(cluster)
    interrupt_move(cluster)
    wait_until(lambda: get_vm_states(cluster, 1000).get("host-0") == "rejected",
               "host-0 knows of the move")
    if repetition == "put":
        body = IDENTITY | {"host": "host-1", "device": "tun7"}
        assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200
    else:
        cluster.run(*(MOVE if repetition == "move" else ["vm", "refresh"]))
    assert get_vm_states(cluster, 1000) == {"host-1": "accepted"}
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "the session ends", 20)


def get_put_body(cluster):
    [vm] = [row for row in list_vms(cluster) if row["id"] == 1000]
    return IDENTITY | {key: vm[key] for key in ("host", "device", "network_namespace")}


def interrupt_unaccepted_move(cluster):
    cluster.partition_nodes(["host-1"], ["router-0", "router-1", "shard-0", "shard-1"])
    interrupt_move(cluster)
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted", "host-1": "pending"}


@pytest.mark.parametrize("command", ["attach", "move", "put"])
def test_unaccepted_move_is_superseded(cluster, traffic, command):
    api = Api(cluster)
    body = get_put_body(cluster)
    flows = traffic.open_flows(6, vms=["vm-1-0"])
    interrupt_unaccepted_move(cluster)
    cluster.crash_node("host-1")  # Ends its import, as the timeout of 30 s does.
    cluster.start_node("host-1")
    if command == "put":
        assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200
    elif command == "move":
        cluster.run("vm", "move", 1000, "--host=host-0")
    else:
        cluster.run("vm", "attach", 1000,
                    *(f"--{key.replace('_', '-')}={value}" for key, value in body.items()))
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted"}
    traffic.audit_flows(flows)


def test_refused_put_leaves_the_vm_on_the_source(start_cluster):
    cluster = start_cluster(shards=2, hosts=3)
    api = Api(cluster)
    body = get_put_body(cluster)
    interrupt_unaccepted_move(cluster)
    refused_body = IDENTITY | {"host": "host-2", "tap": "missing"}
    status, response = api.send_request("PUT", "/v1/vms/1000", refused_body)
    assert status == 400 and "stays on host-0" in str(response)
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted", "host-1": "pending"}
    assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200  # The move is still recorded.
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted"}


def test_report_of_lost_flow_entries_names_the_final_host(cluster):
    api = Api(cluster)
    body = get_put_body(cluster)
    interrupt_move(cluster)
    cluster.crash_node("host-1")  # Ends its import.
    cluster.start_node("host-1")
    wait_until(lambda: get_vm_states(cluster, 1000).get("host-1") == "accepted",
               "the move takes effect")
    status, response = api.send_request("PUT", "/v1/vms/1000", body)
    assert status == 500 and "VM 1000 is on host-0, but" in str(response)
    assert get_vm_states(cluster, 1000) == {"host-0": "accepted"}
