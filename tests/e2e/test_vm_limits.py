"""A VM's established UDP flows do not count as new ones when another agent takes it over."""

import socket

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

FLOW_COUNT = 100


def move_vm(cluster):
    cluster.run("vm", "move", 1000, "--host", "host-1")


def restart_agent(cluster):
    cluster.run("cluster", "stop", "host-0")
    cluster.run("cluster", "start", "host-0")


@pytest.mark.parametrize("replace_agent", [move_vm, restart_agent])
def test_established_flows_are_not_limited(start_cluster, replace_agent):
    cluster = start_cluster(shards=2, tenants=1,
                            settings={"host:vm_limits.first_packet_rate": "20"})
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    server.settimeout(0.2)
    clients = [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(FLOW_COUNT)]

    def does_every_flow_deliver():
        for client in clients:
            client.sendto(b"x", server.getsockname())
        try:
            return len({server.recvfrom(10)[1] for _ in clients}) == FLOW_COUNT
        except TimeoutError:
            return False

    wait_until(does_every_flow_deliver, "every flow is established")
    replace_agent(cluster)
    wait_until(does_every_flow_deliver, "every flow delivers again")
    host_id = "host-1" if replace_agent is move_vm else "host-0"
    host = next(host for host in cluster.get_status()["hosts"] if host["id"] == host_id)
    assert host["drops"]["vm_rate_limited"] == 0
