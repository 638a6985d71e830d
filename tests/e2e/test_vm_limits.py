"""A VM's UDP flow counts as new once its session has ended, and not under another agent."""

import socket
import time

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

FLOW_COUNT = 100


def move_vm(cluster):
    cluster.run("vm", "move", 1000, "--host", "host-1")


def restart_agent(cluster):
    cluster.run("cluster", "stop", "host-0")
    cluster.run("cluster", "start", "host-0")


def change_agent_port(cluster):
    address = cluster.get_node_status("host-0")["listen"].split(":")[0]
    cluster.run("cluster", "stop", "host-0")
    cluster.run("cluster", "start", "host-0", "--set", f"listen={address}:7500")
    cluster.run("vm", "refresh")


@pytest.mark.parametrize("replace_agent", [move_vm, restart_agent, change_agent_port])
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

    def count_limited_packets():
        return sum(host["drops"]["vm_rate_limited"] for host in cluster.get_status()["hosts"])

    wait_until(does_every_flow_deliver, "every flow is established")
    limited_count = count_limited_packets()
    replace_agent(cluster)
    wait_until(does_every_flow_deliver, "every flow delivers again")
    assert count_limited_packets() == limited_count


def test_tuple_of_an_expired_dns_session_counts_as_a_new_flow(start_cluster):
    cluster = start_cluster(shards=2, tenants=1, settings={
        "host:vm_limits.first_packet_rate": "20", "timeouts.answered_dns": "1s",
        "timeouts.udp": "5s"})
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 53))
    clients = [cluster.create_socket("vm-1-0", socket.SOCK_DGRAM) for _ in range(60)]
    query = bytes(12)

    def count_limited_packets():
        return cluster.get_node_status("host-0")["drops"]["vm_rate_limited"]

    for client in clients:
        client.sendto(query, server.getsockname())
        server.sendto(*server.recvfrom(100))
        time.sleep(0.05)
    wait_until(lambda: not cluster.run_json("session", "list")["sessions"], "all sessions end", 30)
    assert count_limited_packets() == 0
    for client in clients:
        client.sendto(query, server.getsockname())
    wait_until(count_limited_packets, "the agent limits the burst of new flows")
