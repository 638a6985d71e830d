"""A worker that is stopped while it reads its XDP queue sends no old record after it resumes."""

import contextlib
import fcntl
import ipaddress
import os
import signal
import socket
import struct
import time
from pathlib import Path

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

F_SETOWN_EX = 15
F_OWNER_TID = 0
SO_RCVBUFFORCE = 33
PAUSE_DURATION_S = 1.2  # Above failover.max_packet_age.


def find_worker_thread(process_id):
    return next(int(task.name) for task in Path(f"/proc/{process_id}/task").iterdir()
                if (task / "comm").read_text() == "worker-0\n")


def receive_datagrams(receiver, idle_timeout_s):
    datagrams = []
    receiver.settimeout(idle_timeout_s)
    with contextlib.suppress(TimeoutError):
        while True:
            datagrams.append(receiver.recv(65536))
    return datagrams


def test_packet_from_a_long_pause_is_not_sent_after_it(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, routers=1)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.connect(server.getsockname())
    client.send(b"open")
    public_address = ipaddress.ip_address(server.recvfrom(100)[1][0])
    owner = next(row["owner"] for row in cluster.get_status()["slices"]
                 if public_address in ipaddress.ip_network(row["prefix"]))
    process_id = cluster.describe_node(owner)["pid"]
    thread_id = find_worker_thread(process_id)

    # The kernel stops the worker when the server gets a datagram. The worker sends the first
    # one in the middle of a read, because the queued fragments exceed its output batch.
    fcntl.fcntl(server, fcntl.F_SETSIG, signal.SIGSTOP)
    fcntl.fcntl(server, F_SETOWN_EX, struct.pack("ii", F_OWNER_TID, thread_id))
    flags = fcntl.fcntl(server, fcntl.F_GETFL)
    fcntl.fcntl(server, fcntl.F_SETFL, flags | os.O_ASYNC)
    os.kill(process_id, signal.SIGSTOP)
    for _ in range(5):
        client.send(bytes(60_000))
    time.sleep(0.01)
    os.kill(process_id, signal.SIGCONT)
    server.recv(65536)
    fcntl.fcntl(server, fcntl.F_SETFL, flags)
    os.kill(process_id, signal.SIGSTOP)  # In case the buddy has sent that datagram earlier.
    thread_status = Path(f"/proc/{thread_id}/status")
    wait_until(lambda: "(stopped)" in thread_status.read_text(), "the worker is stopped")

    marked_size = 2000  # Fragments need the worker.
    client.send(bytes(marked_size))
    receive_datagrams(server, PAUSE_DURATION_S)
    os.kill(process_id, signal.SIGCONT)
    cluster.wait_until_healthy()
    late_sizes = [len(datagram) for datagram in receive_datagrams(server, 0.5)]
    assert marked_size not in late_sizes
