"""A packet that the gateway's machine drops is in a counter of the gateway."""

import socket

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until


def count_host_drops(cluster):
    return cluster.get_status()["hosts"][0]["drops"]


def test_overflow_of_the_agents_queue_is_counted(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    cluster.run("cluster", "pause", "host-0")
    for _ in range(300):
        client.sendto(bytes(60_000), (SERVER_ADDRESS, 9))
    cluster.run("cluster", "resume", "host-0")
    # Of these 13,200 fragments, a VM's part of the queue holds under 6,000.
    wait_until(lambda: count_host_drops(cluster).get("agent_queue_full", 0) >= 7000,
               "the host agent reports the drops")
