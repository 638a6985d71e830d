"""Lookups between shards on the BGP fabric."""

import ipaddress
import select
import socket
import time

from harness.waiting import wait_until


def send_fragments(clients, timeout_s):
    """Repeats a fragmented datagram from each of `clients`, whose keys are the server sockets.

    Returns the source address by server socket, for those that received one within `timeout_s`.
    """
    message = str(time.monotonic_ns()).encode().ljust(2000)
    sources = {}
    deadline = time.monotonic() + timeout_s
    while len(sources) < len(clients) and time.monotonic() < deadline:
        for server in clients.keys() - sources.keys():
            clients[server].sendto(message, server.getsockname())
            while server not in sources and select.select([server], [], [], 0.02)[0]:
                payload, (address, _) = server.recvfrom(len(message))
                if payload == message:
                    sources[server] = ipaddress.ip_address(address)
    return sources


def test_owner_cut_from_the_border_looks_up_fragments_without_etcd(start_cluster):
    cluster = start_cluster(fabric="bgp", hosts=1, tenants=1, map_delay="0s")
    clients = {}
    for index in range(1, 251):
        server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        server.bind((f"203.0.113.{index}", 0))
        clients[server] = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    sources = send_fragments(clients, timeout_s=30)
    addresses = {address for row in cluster.get_status()["slices"]
                 if row["native_shard"] == "shard-0"
                 for address in ipaddress.ip_network(row["prefix"])}
    # The drain moves the homes of about a third of these to shard-2.
    clients = {server: client for server, client in clients.items() if sources[server] in addresses}
    cluster.run("shard", "drain", "shard-0")
    wait_until(lambda: cluster.get_node_status("host-0")["map_version"] == 2, "host-0 has map 2")
    assert len(send_fragments(clients, timeout_s=30)) == len(clients)
    cluster.wait_for_failback("shard-2")

    cluster.pause_node("etcd-0")
    cluster.partition_nodes(["shard-2"], ["border-0"])
    lost_count = len(clients) - len(send_fragments(clients, timeout_s=5))
    cluster.resume_node("etcd-0")
    assert len(send_fragments(clients, timeout_s=30)) == len(clients)
    assert lost_count == 0, f"{lost_count} of {len(clients)} flows lost every datagram"
