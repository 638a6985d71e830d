"""Moves that overlap with other commands, or with a restart of the source's agent."""

import contextlib
import subprocess
import threading

import pytest

from harness.admin_proxy import delay_first_response
from harness.api import Api
from harness.known_issues import check_promise, known_issue
from harness.vms import get_vm_states
from harness.waiting import wait_until
from test_open_issues import becomes_true
from test_vm_command_failures import reset_connection_unnoticed


@pytest.mark.parametrize("first_host", ["host-1", "host-2"])
def test_overtaken_move_copies_the_flow_entries(start_cluster, first_host):
    cluster = start_cluster(shards=2, hosts=3, settings={"timeouts.tcp_closed": "5s"})
    reset_connection_unnoticed(cluster)
    # The command asks for the endpoint after it has found the VM on host-0.
    with delay_first_response(
            cluster, "host-0", "/v1/underlay",
            lambda: cluster.run("vm", "move", 1000, "--host", first_host, "--device=tun7")):
        cluster.run("vm", "move", 1000, "--host=host-2", "--device=tun7")
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "the session ends", 20)
    assert get_vm_states(cluster, 1000) == {"host-2": "accepted"}


def test_put_waits_for_a_source_that_is_briefly_unavailable(start_cluster):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "5s"})
    api = Api(cluster)
    reset_connection_unnoticed(cluster)
    cluster.run_in("host-0", "nft", "add table ip test;",
                   "add chain ip test input { type filter hook input priority 0; };",
                   "add rule ip test input tcp dport 7399 reject with tcp reset")
    restoration = threading.Timer(0.5, cluster.run_in, ["host-0", "nft", "delete table ip test"])
    restoration.start()
    body = {"tenant": 1, "address": "10.0.0.2", "host": "host-1", "device": "tun7"}
    assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200
    restoration.join()
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "the session ends", 20)


@known_issue("nobody copies the flow entries of an agent that returns after the move")
def test_put_copies_the_flow_entries_of_a_source_that_returns_later(start_cluster):
    cluster = start_cluster(shards=2, settings={"timeouts.tcp_closed": "5s"})
    api = Api(cluster)
    reset_connection_unnoticed(cluster)
    cluster.stop_node("host-0")
    body = {"tenant": 1, "address": "10.0.0.2", "host": "host-1", "device": "tun7"}
    assert api.send_request("PUT", "/v1/vms/1000", body)[0] == 200
    cluster.start_node("host-0")
    check_promise(becomes_true(lambda: not cluster.run_json("session", "list")["sessions"], 12),
                  "the closed connection keeps its session")


def test_attach_leaves_the_destination_of_a_later_move(start_cluster):
    cluster = start_cluster(shards=2)
    attach = ["vm", "attach", 500, "--tenant=9", "--address=10.0.0.9", "--device=tun7"]
    cluster.run(*attach, "--host=host-1")
    for _ in range(30):  # Raises the move counter above the time.
        cluster.run("vm", "move", 500, "--host=host-1")

    with contextlib.ExitStack() as stack:
        def block_response(host, path):
            """Returns the events that the response is due, and that it may be sent."""
            is_due, may_send = threading.Event(), threading.Event()
            stack.enter_context(delay_first_response(cluster, host, path,
                                                     lambda: (is_due.set(), may_send.wait(30))))
            return is_due, may_send

        def start_command(arguments, host, path):
            is_due, may_send = block_response(host, path)
            process = subprocess.Popen([*cluster.command, *map(str, arguments)])
            assert is_due.wait(30)
            return process, may_send

        move, start_import = ["vm", "move", 500, "--host"], "/v1/vms/flows/start-import"
        first_move, may_first_continue = start_command([*move, "host-1"], "host-1", start_import)
        is_later_installed, may_later_finish = block_response("host-0", "/v1/vms/attach")
        later_move, may_later_install = start_command([*move, "host-0"], "host-0", start_import)
        # It has read the record in which the later move is pending.
        repetition, may_repeat = start_command([*attach, "--host=host-1"], "host-0", "/v1/vms")
        may_first_continue.set()
        first_move.wait(30)
        may_later_install.set()
        assert is_later_installed.wait(30)
        may_repeat.set()
        repetition.wait(30)
        may_later_finish.set()
        assert later_move.wait(30) == 0
    assert get_vm_states(cluster, 500).get("host-0") == "accepted"
