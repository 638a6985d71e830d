"""A shard's XDP program can send to a host before the shard's first delivery to that host."""

import os
import select
import signal
import socket
import time

import pytest

from harness.cluster import SERVER_ADDRESS
from test_fast_path import stop_idle_process


@pytest.mark.parametrize("fabric", ["router", "bgp"])
def test_first_delivery_to_a_host_needs_no_worker(start_cluster, fabric):
    """Otherwise all replies go through a worker's queue after a failback, and can overflow it."""
    cluster = start_cluster(fabric=fabric, shards=2, hosts=6, tenants=1)
    process_ids = [cluster.describe_node(shard)["pid"] for shard in ("shard-0", "shard-1")]

    def is_first_reply_delivered_by_xdp(vm):
        time.sleep(1)  # Next hops are resolved every 200 ms.
        cluster.wait_until_healthy()
        server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        server.bind((SERVER_ADDRESS, 0))
        client = cluster.create_socket(vm, socket.SOCK_DGRAM)
        client.sendto(b"request", server.getsockname())
        public_endpoint = server.recvfrom(100)[1]
        for process_id in process_ids:
            stop_idle_process(process_id)
        server.sendto(b"reply", public_endpoint)
        readable_sockets = select.select([client], [], [], 0.2)[0]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        return bool(readable_sockets)

    # A delivery through the worker also adds the next hop, so each attempt needs another host.
    assert any(map(is_first_reply_delivered_by_xdp, cluster.get_vm_names()))
