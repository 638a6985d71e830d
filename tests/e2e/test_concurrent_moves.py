"""A move that another one overtakes copies the flow entries from that one's host."""

import pytest

from harness.admin_proxy import delay_first_response
from harness.vms import get_vm_states
from harness.waiting import wait_until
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
