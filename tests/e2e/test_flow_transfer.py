"""A move, a second attach, a detach and a missing device lose no close of a VM's connections."""

import socket

from harness import taps
from harness.cluster import SERVER_ADDRESS
from harness.waiting import wait_until
from test_closes import VM, attach_vm_again, connect_pair

SMALL_TABLE = {"host:flow_capacity": 1024, "host:vm_limits.flow_count": 512}


def count_entries(cluster, host):
    return cluster.get_node_status(host)["flow_count"]


def count_sessions(cluster):
    return len(cluster.run_json("session", "list", "--tenant", 1)["sessions"])


def add_udp_entries(cluster, vm, host, count):
    sender = cluster.create_socket(vm, socket.SOCK_DGRAM)

    def send_datagrams():
        for port in range(10_000, 10_000 + count):
            sender.sendto(b"x", (SERVER_ADDRESS, port))
        return count_entries(cluster, host) >= count

    wait_until(send_datagrams, f"{host} has {count} entries")


def test_move_copies_entries_of_several_pages(start_cluster):
    cluster = start_cluster(shards=2, tenants=1)
    add_udp_entries(cluster, VM, "host-0", 9000)
    connect_pair(cluster)
    cluster.run("vm", "move", 1000, "--host", "host-1")
    assert count_entries(cluster, "host-1") == 9001


def test_move_to_a_host_without_room_reports_the_lost_entries(start_cluster):
    cluster = start_cluster(shards=2, settings=SMALL_TABLE)
    add_udp_entries(cluster, VM, "host-0", 400)
    add_udp_entries(cluster, "vm-2-1", "host-1", 500)
    result = cluster.run("vm", "move", 1000, "--host", "host-1", check=False)
    lost_count = 900 - count_entries(cluster, "host-1")
    assert result.returncode == 1 and f"{lost_count} of them exceed" in result.stderr


def test_second_attach_of_a_busy_vm_leaves_room_for_new_connections(start_cluster, cleanup):
    cluster = start_cluster(shards=2, tenants=1, settings=SMALL_TABLE)
    guest = taps.add_tap_guest(cluster, cleanup, 7)
    taps.attach_guest(cluster, 7)
    add_udp_entries(cluster, guest, "host-0", 450)
    taps.attach_guest(cluster, 7, "--local-prefix=10.0.0.0/24")
    taps.connect_pair(cluster, guest)
    assert count_entries(cluster, "host-0") == 451


def close_connection(cluster):
    client, server = connect_pair(cluster)
    client.close()
    assert server.recv(1) == b""
    server.close()
    assert count_sessions(cluster) == 1


def test_attach_just_after_a_detach_keeps_no_closed_connection(start_cluster):
    cluster = start_cluster(shards=2, tenants=1)
    close_connection(cluster)
    cluster.run("vm", "detach", 1000)
    attach_vm_again(cluster)
    wait_until(lambda: count_sessions(cluster) == 0, "the session ends", 15)


def test_detach_without_etcd_keeps_no_closed_connection(start_cluster):
    cluster = start_cluster(shards=2, tenants=1)
    members = [node["name"] for node in cluster.run_json("cluster", "list")["nodes"]
               if node["name"].startswith("etcd-")]
    for member in members:
        cluster.crash_node(member)
    close_connection(cluster)
    assert cluster.run("vm", "detach", 1000, check=False).returncode == 1
    wait_until(lambda: count_sessions(cluster) == 0, "the session ends", 15)


def test_deleted_device_ends_only_the_sessions_without_an_open_connection(start_cluster, cleanup):
    cluster = start_cluster(shards=2, tenants=1,
                            settings={"timeouts.tcp_closed": "3s", "timeouts.udp": "3s"})
    guest = taps.add_tap_guest(cluster, cleanup, 7)
    taps.attach_guest(cluster, 7)
    open_client, open_server = taps.connect_pair(cluster, guest)
    client, server = taps.connect_pair(cluster, guest)
    client.close()
    assert server.recv(1) == b""
    server.close()
    publisher = cluster.create_socket("internet", socket.SOCK_DGRAM)
    publisher.bind((SERVER_ADDRESS, 0))
    cluster.create_socket(guest, socket.SOCK_DGRAM).sendto(b"x", publisher.getsockname())
    subscriber_endpoint = publisher.recvfrom(1)[1]
    cluster.run_in("host-0", "ip", "link", "delete", "tap7")

    def list_public_endpoints():
        publisher.sendto(b"y", subscriber_endpoint)
        return [row["public"] for row in cluster.run_json("session", "list")["sessions"]]

    expected_endpoint = "{}:{}".format(*open_server.getpeername())
    wait_until(lambda: list_public_endpoints() == [expected_endpoint], "two sessions end", 30)
