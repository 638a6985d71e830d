"""Changes to the configuration of a shard that has an XDP program."""

import select
import socket
from pathlib import Path

import pytest

from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until

SHARDS = ("shard-0", "shard-1")
SERVER = (SERVER_ADDRESS, 4100)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=len(SHARDS), hosts=1, tenants=1)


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
    server.sendto(b"blocked", public_endpoint)
    assert select.select([server, client], [], [], 0.5)[0] == []
    reload_shards(lambda text: text.removeprefix(blocking_line))
    client.sendto(b"after", SERVER)
    assert server.recvfrom(100) == (b"after", public_endpoint)


def test_addresses_that_the_machine_gains_are_blocked(cluster):
    def count_outcomes():
        shards = cluster.get_status()["shards"]
        return (sum(shard["drops"]["blocked_destination"] for shard in shards),
                sum(shard["counters"]["outbound_translated"] for shard in shards))

    def is_blocked(address):
        old_counts = count_outcomes()
        client.sendto(b"x", (address, 9))
        wait_until(lambda: count_outcomes() != old_counts, "a shard has handled the packet")
        return count_outcomes()[0] > old_counts[0]

    def change_address(verb):
        for shard in SHARDS:
            cluster.run_in(shard, "ip", "address", verb, "198.51.100.1/24", "dev", "eth0")

    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    assert not is_blocked("198.51.100.1")
    change_address("add")
    wait_until(lambda: is_blocked("198.51.100.1"), "the new address is blocked", 5)
    wait_until(lambda: is_blocked("198.51.100.255"), "its broadcast address is blocked", 5)
    cluster.run("reload", *SHARDS)
    assert is_blocked("198.51.100.1")
    change_address("delete")
    wait_until(lambda: not is_blocked("198.51.100.1"), "the address is no longer blocked", 5)
