"""The QEMU recipe of docs/hypervisors.md, with Debian's kernel as the guest.

scripts/test-debian-kernel downloads that kernel and runs this test.
"""

import os
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import REPOSITORY, SERVER_ADDRESS, SMALL_TABLE_SETTINGS, Cluster, run_command
from harness.waiting import wait_until

PACKAGES = REPOSITORY / "build/debian-kernel/packages"
BLOCKS = dict(re.findall(r"^```(\w+)\n(.*?)^```", (REPOSITORY / "docs/hypervisors.md").read_text(),
                         re.MULTILINE | re.DOTALL))
MODULES = ["virtio_ring", "virtio", "virtio_pci_modern_dev", "virtio_pci_legacy_dev", "virtio_pci",
           "failover", "net_failover", "virtio_net"]
NEIGHBOR_ADDRESS = "10.0.0.1"
PORT = 7000
BOOT_TIMEOUT_S = 240  # The CPU is emulated.
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
for module in {" ".join(MODULES)}; do insmod /$module.ko; done
ip link set eth0 up
udhcpc -q -O staticroutes -s /apply-lease
nc {SERVER_ADDRESS} {PORT} -e cat &
nc {NEIGHBOR_ADDRESS} {PORT} -e cat
"""
LEASE_SCRIPT = """#!/bin/sh
[ "$1" = bound ] || exit 0
ip address add $ip/$mask dev eth0
set -- $staticroutes
while [ $# -gt 0 ]; do
  if [ $2 = 0.0.0.0 ]; then ip route add $1 dev eth0; else ip route add $1 via $2; fi
  shift 2
done
"""


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.start(SMALL_TABLE_SETTINGS, shards=3)
        yield cluster
    finally:
        run_command("ip", "netns", "delete",
                    cluster.description.get("namespace_prefix", "") + "private", check=False)
        cluster.stop()


def build_initrd(directory):
    root = directory / "root"
    for name in ("bin", "dev"):
        (root / name).mkdir(parents=True)
    (root / "dev/null").touch()  # The shell needs it for a background job.
    shutil.copy(PACKAGES / "bin/busybox", root / "bin")
    for module in MODULES:
        shutil.copy(next(PACKAGES.glob(f"lib/modules/**/{module}.ko")), root)
    for name, text in (("init", INIT_SCRIPT), ("apply-lease", LEASE_SCRIPT)):
        (root / name).write_text(text)
        (root / name).chmod(0o755)
    subprocess.run("find . | cpio --create --format=newc --quiet >../initrd", shell=True, cwd=root,
                   check=True)


def start_private_network(cluster, directory, request):
    """A namespace with a DHCP server, and a link to the bridge of each host."""
    namespace = cluster.description["namespace_prefix"] + "private"
    run_command("ip", "netns", "add", namespace)
    for command in ("link add br0 up type bridge", f"address add {NEIGHBOR_ADDRESS}/24 dev br0"):
        run_command("ip", "-n", namespace, *command.split())
    for host in ("host-0", "host-1"):
        cluster.run_in(host, "sh", "-ec", f"""
            ip link add br-tenant1 up type bridge
            ip link add private up master br-tenant1 type veth peer {host} netns {namespace}
            ip -n {namespace} link set {host} up master br0""")
    (directory / "dnsmasq.conf").write_text(BLOCKS["ini"])
    server = subprocess.Popen(["ip", "netns", "exec", namespace, "dnsmasq", "--no-daemon",
                               "--port=0", "--leasefile-ro",
                               f"--conf-file={directory}/dnsmasq.conf"])
    request.addfinalizer(server.wait)
    request.addfinalizer(server.kill)


def start_guest(cluster, directory, host, recipe, options=""):
    script = f"""
        shardnat() {{ {" ".join(cluster.command)} "$@"; }}
        other_options=(-m 128 -nographic -no-reboot -kernel {PACKAGES}/boot/vmlinuz-*
                       -initrd {directory}/initrd -append 'console=ttyS0 quiet panic=-1'
                       -monitor unix:{directory}/{host},server,nowait {options})
        {recipe.replace("qemu-system", "exec qemu-system")}"""
    cluster.spawn_in(host, "bash", "-ec", script, stdin=subprocess.DEVNULL)
    wait_until((directory / host).exists, f"QEMU runs on {host}", 60)


def run_monitor_command(path, command):
    with socket.socket(socket.AF_UNIX) as monitor:
        monitor.settimeout(BOOT_TIMEOUT_S)
        monitor.connect(str(path))
        monitor.sendall(command.encode() + b"\n")
        output = b""
        while output.count(b"(qemu)") < 2:
            output += monitor.recv(4096)
    return output.decode()


def assert_echo(connection):
    """The server sends first, and both sides send full-size segments."""
    data = os.urandom(300_000)
    with ThreadPoolExecutor() as executor, connection.makefile("rb") as stream:
        executor.submit(connection.sendall, data)
        assert stream.read(len(data)) == data


def test_guest_keeps_its_connections_across_a_migration_and_a_crash(cluster, tmp_path, request):
    build_initrd(tmp_path)
    start_private_network(cluster, tmp_path, request)
    listeners = []
    for namespace, address in (("internet", SERVER_ADDRESS), ("private", NEIGHBOR_ADDRESS)):
        listener = cluster.create_socket(namespace)
        listener.settimeout(BOOT_TIMEOUT_S)
        listener.bind((address, PORT))
        listener.listen()
        listeners.append(listener)
    start_guest(cluster, tmp_path, "host-0", BLOCKS["sh"])
    connections = [listener.accept()[0] for listener in listeners]
    assert connections[0].getpeername()[0].startswith("198.18.")
    assert connections[1].getpeername()[0] == "10.0.0.7"
    for connection in connections:
        connection.settimeout(60)
        assert_echo(connection)

    start_guest(cluster, tmp_path, "host-1", re.sub("shardnat .*", "", BLOCKS["sh"]),
                f"-S -incoming unix:{tmp_path}/migration")
    # The monitor answers only once QEMU has started, and so listens for the migration.
    assert "inmigrate" in run_monitor_command(tmp_path / "host-1", "info status")
    run_monitor_command(tmp_path / "host-0", f"migrate unix:{tmp_path}/migration")
    wait_until(lambda: "paused (inmigrate)" not in run_monitor_command(tmp_path / "host-1",
                                                                       "info status"),
               "the migration has finished", 60)
    cluster.run("vm", "move", 7, "--host", "host-1")
    run_monitor_command(tmp_path / "host-1", "cont")
    for connection in connections:
        assert_echo(connection)

    [owner] = [row["owner"] for row in cluster.get_status()["slices"] if row["session_count"]]
    cluster.crash_node(owner)
    for connection in connections:
        assert_echo(connection)
