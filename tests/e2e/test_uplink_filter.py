"""Tunnel datagrams that arrive on the uplink and pass the XDP program."""

import socket

import pytest

from harness.waiting import wait_until

# The type is that of a tunneled reply. The datagram is fragmented, so XDP leaves it to the kernel.
DATAGRAM = bytes.fromhex("04400800 02000000 ff538203") + bytes(2000)


@pytest.mark.parametrize("is_configured", [True, False])
@pytest.mark.parametrize(("node", "port"), [("shard-0", 7400), ("router-0", 7401)])
def test_worker_reads_no_datagram_from_the_uplink(start_cluster, node, port, is_configured):
    cluster = start_cluster(shards=2, hosts=1)
    cluster.stop_node(node)
    cluster.run_in(node, "ip", "link", "add", "uplink0", "type", "veth", "peer", "peer0",
                   "netns", str(cluster.describe_node("host-0")["pid"]))
    for name, device, address in [(node, "uplink0", "192.0.2.1/30"),
                                  ("host-0", "peer0", "192.0.2.2/30")]:
        cluster.run_in(name, "ip", "address", "add", address, "dev", device)
        cluster.run_in(name, "ip", "link", "set", device, "up")
    if is_configured:
        cluster.run("cluster", "start", node, "--set=uplink.interface=uplink0")
    else:
        cluster.run_in(node, "ip", "route", "add", "203.0.113.1", "via", "192.0.2.2")
        cluster.run("cluster", "start", node)

    def count_drops():
        drops = cluster.get_node_status(node)["drops"]
        return drops["malformed_datagram"], sum(drops.get(reason, 0) for reason in (
            "unauthentic_datagram", "unknown_router"))

    malformed_count, read_count = count_drops()
    sender = cluster.create_socket("host-0", socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"peer0")
    sender.sendto(DATAGRAM, (cluster.describe_node(node)["address"], port))
    wait_until(lambda: count_drops() != (malformed_count, read_count), f"{node} drops the datagram")
    assert count_drops() == (malformed_count + 1, read_count)
