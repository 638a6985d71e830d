"""Guests for `vm attach --tap`: network namespaces behind veth devices."""

import contextlib
import socket

from harness.cluster import SERVER_ADDRESS, Cluster, Result, run_command
from harness.waiting import wait_until

PORT = 7000


def add_tap_guest(cluster: Cluster, cleanup: contextlib.ExitStack, number: int) -> str:
    """Adds the namespace `guest-N`, with 10.0.0.N behind `tapN` of host-0."""
    namespace = f"{cluster.description['namespace_prefix']}guest-{number}"
    run_command("ip", "netns", "add", namespace)
    cleanup.callback(run_command, "ip", "netns", "delete", namespace)
    create_tap_device(cluster, number)
    return f"guest-{number}"


def create_tap_device(cluster: Cluster, number: int, host: str = "host-0") -> None:
    namespace = f"{cluster.description['namespace_prefix']}guest-{number}"
    cluster.run_in(host, "sh", "-ec", f"""
        ip link add tap{number} type veth peer name eth0 netns {namespace}
        ip -n {namespace} link set eth0 up
        ip -n {namespace} address add 10.0.0.{number}/24 dev eth0
        ip -n {namespace} route add default via 169.254.0.1 dev eth0 onlink""")


def attach_guest(cluster: Cluster, number: int, *options: str, check: bool = True) -> Result:
    return cluster.run("vm", "attach", number, f"--tenant={number}", f"--address=10.0.0.{number}",
                       "--host=host-0", f"--tap=tap{number}", *options, check=check)


def connect_pair(cluster: Cluster, guest: str, namespace: str = "internet",
                 address: str = SERVER_ADDRESS) -> tuple[socket.socket, socket.socket]:
    with cluster.create_socket(namespace) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((address, PORT))
        listener.listen()
        client = cluster.create_socket(guest)
        client.connect((address, PORT))
        server = listener.accept()[0]
    server.settimeout(10)
    return client, server


def is_delivered(cluster: Cluster, guest: str, namespace: str, destination: tuple[str, int],
                 source_port: int = 0) -> bool:
    family = socket.AF_INET6 if ":" in destination[0] else socket.AF_INET
    with cluster.enter_namespace(namespace):
        receiver = socket.socket(family, socket.SOCK_DGRAM)
    with receiver, cluster.enter_namespace(guest), \
            socket.socket(family, socket.SOCK_DGRAM) as sender:
        receiver.bind(("", destination[1]))
        receiver.settimeout(0.3)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        sender.bind(("", source_port))
        sender.sendto(b"x", destination)
        try:
            return receiver.recv(1) == b"x"
        except TimeoutError:
            return False


def has_egress(cluster: Cluster, guest: str) -> bool:
    """Whether a datagram reaches the server, and its reply the guest."""
    with cluster.create_socket("internet", socket.SOCK_DGRAM) as server, \
            cluster.create_socket(guest, socket.SOCK_DGRAM) as client:
        server.bind((SERVER_ADDRESS, 0))
        server.settimeout(0.5)
        client.settimeout(0.5)
        try:
            client.sendto(b"x", server.getsockname())
            server.sendto(b"y", server.recvfrom(1)[1])
            return client.recv(1) == b"y"
        except OSError:
            return False


def wait_for_egress(cluster: Cluster, guest: str) -> None:
    wait_until(lambda: has_egress(cluster, guest), f"{guest} has egress", 10)


def run_script(cluster: Cluster, namespace: str, script: str) -> str:
    with cluster.enter_namespace(namespace):
        return run_command("sh", "-ec", script).stdout


def get_problems(cluster: Cluster) -> dict[str, str]:
    """The messages of `status`, by kind."""
    return {row["kind"]: row["message"] for row in cluster.get_status()["problems"]}
