"""Changes to the configuration of a shard that has an XDP program."""

import select
import socket
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS

SHARDS = ("shard-0", "shard-1")
SERVER = (SERVER_ADDRESS, 4100)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=len(SHARDS), hosts=1, tenants=1,
                         settings={"fast_path.xdp": "true"})


def edit_config(cluster, node, edit):
    path = Path(cluster.describe_node(node)["config_file"])
    path.write_text(edit(path.read_text()))


def test_reload_blocks_an_established_flow_and_unblocks_it(cluster):
    blocking_line = f'blocked_destinations = ["{SERVER_ADDRESS}/32"]\n'

    def reload_shards(edit):
        for shard in SHARDS:
            edit_config(cluster, shard, edit)
        cluster.run("reload", *SHARDS)
        cluster.get_status()  # Each worker answers after it has applied the reload.

    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    server.settimeout(5)
    client = cluster.create_socket(cluster.get_vm_names()[0], socket.SOCK_DGRAM)
    client.sendto(b"before", SERVER)
    _, public_endpoint = server.recvfrom(100)

    reload_shards(lambda text: blocking_line + text)
    client.sendto(b"blocked", SERVER)
    assert select.select([server], [], [], 0.5)[0] == []
    reload_shards(lambda text: text.removeprefix(blocking_line))
    client.sendto(b"after", SERVER)
    assert server.recvfrom(100) == (b"after", public_endpoint)


def test_restart_without_xdp_removes_the_previous_program(cluster):
    def has_program():
        return "prog/xdp" in cluster.run_in("shard-0", "ip", "link", "show", "eth0").stdout

    cluster.run("cluster", "kill", "shard-0")
    assert has_program()
    cluster.run("cluster", "start", "shard-0", "--set=fast_path.xdp=false")
    assert not has_program()
    cluster.wait_until_healthy()
