"""The gateway keeps the order of a reply's fragments, on which the reassembly relies."""

import socket

from harness.cluster import SERVER_ADDRESS

SO_RCVBUFFORCE = 33


def test_bursts_of_fragmented_replies_arrive(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, routers=1)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    client.connect(server.getsockname())
    client.send(b"open")
    public_endpoint = server.recvfrom(100)[1]
    for size, count in [(2000, 100), (4000, 40), (8000, 25)] * 5:
        pending = {bytes([index]) * size for index in range(count)}
        for payload in pending:
            server.sendto(payload, public_endpoint)
        while pending:
            pending.discard(client.recv(65536))
