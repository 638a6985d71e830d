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
    [vm] = [row for row in list_vms(cluster) if row["id"] == 1000]
    body = IDENTITY | {key: vm[key] for key in ("host", "device", "network_namespace")}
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
