"""Ends connections in every way through loss and faults, and then compares the sessions and the
tenants' counts with the open sockets. Needs root. Exits with 1 if they differ."""

import argparse
import contextlib
import multiprocessing
import random
import resource
import socket
import subprocess
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from harness.churn import Churn, add_namespace
from harness.cluster import SMALL_TABLE_SETTINGS, Cluster, Json, run_command

SETTINGS = {**SMALL_TABLE_SETTINGS, "fast_path.session_capacity": 1 << 19,
            "failover.lease": "3s"}
THREAD_COUNT = 100
ORPHAN_TIMEOUT_S = 180  # Until then, closed sockets can still vanish without a segment.
FIREWALL = """add table ip test;
    add chain ip test input { type filter hook input priority 0; policy drop; };
    add rule ip test input ct state established,related accept;
    add chain ip test output { type filter hook output priority 0; };
    add rule ip test output ct state invalid drop"""
# Unlike `masquerade`, it keeps its conntrack entries when a move replaces the VM's device.
SOURCE_NAT = """add table ip test;
    add chain ip test output {{ type nat hook postrouting priority srcnat; }};
    add rule ip test output oifname eth0 snat to {address}"""
# Each VM's rules, and the percentage of its packets that the internet loses.
VM_KINDS = [("plain", 0), ("plain", 3), ("nat", 1), ("firewall", 1)]


class CountingChurn(Churn):
    """Continues after a failed connection. With SYN cookies, a replayed ACK opens an empty one, on
    which the server's thread times out."""

    connection_count: Any = multiprocessing.Value("q")  # Of all processes.
    errors: list[str]

    def run_connection(self, listener: socket.socket, count: int,
                       generator: random.Random) -> list[socket.socket]:
        with self.connection_count.get_lock():
            self.connection_count.value += 1
        try:
            return super().run_connection(listener, count, generator)
        except (OSError, AssertionError) as error:
            self.errors.append(f"{time.time():.0f} {listener.getsockname()} {error!r}")
            return []


def prepare_vm(cluster: Cluster, cleanup: contextlib.ExitStack, index: int,
               capture_directory: Path | None) -> CountingChurn:
    kind, loss_percent = VM_KINDS[index]
    vm = cluster.description["vms"][index]
    client, server, address = vm["name"], f"server{index}", f"198.51.100.{4 * index + 2}"
    add_namespace(cluster, cleanup, server, "internet", f"198.51.100.{4 * index + 1}", address)
    cluster.run_in("internet", "nft", "add table ip test;",
                   "add chain ip test forward { type filter hook forward priority 0; };",
                   *(f"add rule ip test forward {side} {server} numgen random mod 100 "
                     f"< {loss_percent} drop;" for side in ("iifname", "oifname")))
    if kind == "nat":
        client = "container"
        add_namespace(cluster, cleanup, client, vm["name"], "172.17.0.1", "172.17.0.2")
    if kind != "plain":
        cluster.run_in(vm["name"], "nft", FIREWALL if kind == "firewall"
                       else SOURCE_NAT.format(address=vm["address"]))
    for namespace, setting in ((client, "tcp_tw_reuse=1"), (server, "tcp_fastopen=2"),
                               (server, f"tcp_syncookies={index % 2 * 2}")):
        with cluster.enter_namespace(namespace):
            run_command("sysctl", f"net.ipv4.{setting}")
    for namespace in (vm["name"], server) if capture_directory else ():
        with cluster.enter_namespace(namespace):
            cleanup.callback(subprocess.Popen(
                ["tcpdump", "-i", "any", "-y", "LINUX_SLL", "-s", "56", "-B", "65536", "-Z", "root",
                 "-w", f"{capture_directory}/{namespace}.pcap", "tcp and not net 172.17.0.0/16"],
            ).terminate)
    churn = CountingChurn(cluster, client, server, address, uses_fast_open=index == 1)
    if kind != "plain":
        churn.half_closed_fraction = 0  # Conntrack forgets such a connection after a minute.
    return churn


def run_vm(churn: CountingChurn, parent: Connection) -> None:
    """Runs in a process of its own, because threads share one CPU."""
    churn.errors = []
    churn.start(THREAD_COUNT)
    parent.recv()
    parent.send((churn.stop(), churn.errors))
    while parent.recv():
        parent.send(churn.list_dead_sessions())
    parent.send(churn.audit_live_connections())


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    kind = generator.choice(["shard", "shard", "host", "router", "move"])
    if kind == "move":
        vm = generator.choice(cluster.description["vms"])
        [current] = [row["host"] for row in cluster.run_json("vm", "list")["vms"]
                     if row["id"] == vm["id"]]
        print(f"{time.time():.1f} move {vm['name']}", flush=True)
        cluster.run("vm", "move", vm["id"], "--host", f"host-{int(current == 'host-0')}")
        return
    node = f"{kind}-{generator.randrange(4 if kind == 'shard' else 2)}"
    # The crash of a host would end its VMs.
    fault = generator.choice(["kill", "pause", "stop"] + ["crash"] * (kind != "host"))
    duration_s = generator.choice([0.2, 2, 12])
    print(f"{time.time():.1f} {fault} {node} for {duration_s} s", flush=True)
    cluster.run("cluster", fault, node)
    time.sleep(duration_s)
    cluster.run("cluster", "resume" if fault == "pause" else "start", node)
    cluster.wait_until_healthy(timeout_s=120)


def count_sessions(cluster: Cluster) -> tuple[int, int]:
    """Returns the number of listed sessions, and the sum of the tenants' counts."""
    tenants: list[Json] = [cluster.run_json("tenant", "show", tenant) for tenant in (1, 2)]
    return (len(cluster.run_json("session", "list")["sessions"]),
            sum(tenant["session_count"] for tenant in tenants))


def measure_churn(cluster: Cluster, cleanup: contextlib.ExitStack,
                  options: argparse.Namespace) -> bool:
    cluster.start(SETTINGS)
    for tenant in (1, 2):
        cluster.run("tenant", "set", tenant, "--session-cap", "unlimited")
    connection_count = CountingChurn.connection_count
    children = []
    for index in range(len(VM_KINDS)):
        child, parent = multiprocessing.Pipe()
        churn = prepare_vm(cluster, cleanup, index, options.capture_directory)
        process = multiprocessing.Process(target=run_vm, args=(churn, parent))
        process.start()
        parent.close()
        cleanup.callback(process.kill)
        children.append(child)

    def ask_children(request: bool) -> list[Any]:
        for child in children:
            child.send(request)
        return [child.recv() for child in children]

    generator = random.Random(options.seed)
    while connection_count.value < options.connections:
        time.sleep(generator.uniform(1, 4))
        inject_fault(cluster, generator)
        print(connection_count.value, "connections", flush=True)
    for kind, (count, errors) in zip(VM_KINDS, ask_children(True)):
        print(kind, count, "connections, of which failed:", len(errors), *errors[:5], flush=True)
    start_time = time.monotonic()
    while True:
        time.sleep(20)
        dead_sessions = ask_children(True)
        elapsed_s = time.monotonic() - start_time
        print(f"after {elapsed_s:.0f} s, sessions without a socket:",
              [len(pairs) if len(pairs) > 8 else pairs for pairs in dead_sessions], flush=True)
        if elapsed_s > options.wait_s or (elapsed_s > ORPHAN_TIMEOUT_S and not any(dead_sessions)):
            break
    if options.capture_directory:
        (options.capture_directory / "sessions.json").write_text(
            cluster.run("session", "list", "--json").stdout)
        (options.capture_directory / "dead.txt").write_text(repr(dead_sessions))
    session_count, tenant_count = count_sessions(cluster)
    print(session_count, "sessions, and the tenants count", tenant_count, flush=True)
    print("directions of live connections that deliver:", sum(ask_children(False)))
    return session_count == tenant_count and not any(dead_sessions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    parser.add_argument("--wait-s", type=float, default=400, help="for the dead sessions' end")
    parser.add_argument("--capture-directory", type=Path, help="about 2 GB for each million")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "cluster")
        cleanup.callback(cluster.stop)
        sys.exit(0 if measure_churn(cluster, cleanup, options) else 1)


if __name__ == "__main__":
    main()
