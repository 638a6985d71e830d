#!/usr/bin/python3
"""Measures attaches through the API of a local cluster, to mock hosts of which some are silent.

etcd, the shards and the API are real, and both of the API's hops use TLS. A mock host accepts each
attachment at once, so the times omit a real host's work. It then crashes a shard, alternately
without and during the attaches, and times the takeover. Run it as root.
"""

import argparse
import asyncio
import contextlib
import http.client
import json
import multiprocessing
import os
import random
import resource
import socket
import ssl
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.api import Api, create_certificate
from harness.cluster import SMALL_TABLE_SETTINGS, Cluster, Json
from harness.traffic import Traffic
from harness.waiting import wait_until

FIRST_HOST, FIRST_PORT, FIRST_VM = 100, 20_000, 100_000
MOCK_ADDRESS = "127.0.0.1"  # In the API's namespace. Each host has a port.
MOCK_PROCESS_COUNT = 2
MAX_IDLE_TIME_S = 8


async def serve_hosts(listeners: list[socket.socket], context: ssl.SSLContext) -> None:
    async def answer_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        body = json.dumps({"listen": f"{MOCK_ADDRESS}:7400", "vms": [], "state": "accepted"})
        response = f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            while True:
                header = (await reader.readuntil(b"\r\n\r\n")).lower()
                size = header.partition(b"content-length: ")[2].partition(b"\r")[0]
                await reader.readexactly(int(size or 0))
                writer.write(response)

    for listener in listeners:
        await asyncio.start_server(answer_requests, sock=listener, ssl=context)
    await asyncio.Event().wait()


def register_host(api: Api, index: int) -> None:
    name = f"host-{FIRST_HOST + index}"
    token = api.create_token(name, "--host", name, "--address", MOCK_ADDRESS)
    status, body = api.send_request("PUT", f"/v1/hosts/{name}", {
        "tunnel_address": MOCK_ADDRESS, "admin_port": FIRST_PORT + index, "admin_token": "x"},
        token)
    assert status == 200, body


class ThreadState(threading.local):
    connection: http.client.HTTPConnection
    use_time = float("-inf")


thread_state = ThreadState()


def attach_vm(api: Api, vm_index: int, host_index: int) -> int:
    if time.monotonic() - thread_state.use_time > MAX_IDLE_TIME_S:
        thread_state.connection = api.open_connection()
    thread_state.use_time = time.monotonic()
    return api.send_request("PUT", f"/v1/vms/{FIRST_VM + vm_index}", {
        "tenant": 100 + vm_index % 5000, "address": f"10.1.{vm_index // 5000}.2",
        "host": f"host-{FIRST_HOST + host_index}", "device": "tun0"},
        connection=thread_state.connection)[0]


def read_cpu_time_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_attaches(api: Api, options: argparse.Namespace, live_count: int) -> Json:
    """Each attach starts at a fixed time, from which its duration counts."""
    pids = {node: api.cluster.describe_node(node)["pid"] for node in ("api-0", "etcd-0", "shard-0")}
    cpu_times_s = {node: read_cpu_time_s(pid) for node, pid in pids.items()}
    count, start_time = options.rate * options.seconds, time.monotonic()

    def run_attach(index: int) -> tuple[bool, int, float]:
        host_index = random.randrange(options.hosts)
        status = attach_vm(api, options.vms + index, host_index)
        return host_index < live_count, status, time.monotonic() - start_time - index / options.rate

    with ThreadPoolExecutor(128) as pool:
        futures = []
        for index in range(count):
            time.sleep(max(0, start_time + index / options.rate - time.monotonic()))
            futures.append(pool.submit(run_attach, index))
    results = [future.result() for future in futures]
    times_ms = [1000 * seconds for is_live, _, seconds in results if is_live]
    percentiles = statistics.quantiles(times_ms, n=100)
    return {"statuses": Counter(f"{'live' if is_live else 'silent'} {status}"
                                for is_live, status, _ in results),
            "p50_ms": percentiles[49], "p99_ms": percentiles[98], "max_ms": max(times_ms),
            "cpu_ms_per_attach": {node: 1000 * (read_cpu_time_s(pid) - cpu_times_s[node]) / count
                                  for node, pid in pids.items()}}


def measure_takeover(cluster: Cluster, traffic: Traffic) -> Json:
    """A new flow of a lost slice awaits the takeover. A lost SYN instead costs TCP's 1 s."""
    with ThreadPoolExecutor() as pool:
        crash = pool.submit(cluster.crash_node, "shard-1")
        end_time = float("inf")
        while time.monotonic() < end_time:
            traffic.open_flows(1, protocols=["tcp"], wait=False)
            time.sleep(0.002)
            if crash.done():
                end_time = min(end_time, time.monotonic() + 0.5)
    traffic.wait_until_established(traffic.flows)
    times_ms = [1000 * (flow.connect_time_s or 0) for flow in traffic.flows]
    traffic.close_flows(traffic.flows)
    return {"longest_connect_ms": max(time_ms for time_ms in times_ms if time_ms < 1000),
            "lost_syn_count": sum(time_ms >= 1000 for time_ms in times_ms)}


def has_failed_back(cluster: Cluster) -> bool:
    """The silent hosts keep the cluster from being healthy."""
    return all(entry["protected"] and entry["owner"] == entry["native_shard"]
               for entry in cluster.get_status()["slices"])


def measure_takeovers(api: Api, options: argparse.Namespace, live_count: int) -> None:
    cluster, traffic = api.cluster, Traffic(api.cluster)
    for is_loaded in (False, True) * options.takeovers:
        attacher = multiprocessing.Process(target=lambda: print(
            json.dumps(measure_attaches(api, options, live_count)), flush=True))
        if is_loaded:
            attacher.start()
            options.vms += options.rate * options.seconds
        time.sleep(5)
        takeover = measure_takeover(cluster, traffic)
        print(json.dumps({"during_attaches": is_loaded} | takeover), flush=True)
        if is_loaded:
            attacher.join()
        cluster.start_node("shard-1")
        wait_until(lambda: has_failed_back(cluster), "shard-1 owns its slices", 120)
    traffic.stop()


def run_measurement(cluster: Cluster, options: argparse.Namespace) -> None:
    api = Api(cluster)
    certificate, key = create_certificate(api.directory, MOCK_ADDRESS,
                                          cluster.describe_node("api-0")["address"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with cluster.enter_namespace("api-0"):
        listeners = [socket.create_server((MOCK_ADDRESS, FIRST_PORT + index))
                     for index in range(options.hosts)]
    live_count = options.hosts - options.hosts // 10
    for index in range(MOCK_PROCESS_COUNT):
        multiprocessing.Process(daemon=True, target=lambda: asyncio.run(
            serve_hosts(listeners[index:live_count:MOCK_PROCESS_COUNT], context))).start()

    config_path = api.directory / "operator.toml"
    config_path.write_text(f'admin_ca_file = "{certificate}"\n' + config_path.read_text())
    cluster.stop_node("api-0")
    cluster.run("cluster", "start", "api-0", f"--set=certificate_file={certificate}",
                f"--set=key_file={key}")
    api.tls_context = ssl.create_default_context(cafile=certificate)
    wait_until(lambda: api.send_request("GET", "/readyz")[0] == 200, "the API is ready")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: register_host(api, index), range(options.hosts)))
        start_time = time.monotonic()
        statuses = Counter(pool.map(lambda index: attach_vm(api, index, index % live_count),
                                    range(options.vms)))
    print(json.dumps({"preload_statuses": statuses,
                      "preload_rate": options.vms / (time.monotonic() - start_time)}), flush=True)
    for _ in range(options.runs):
        print(json.dumps(measure_attaches(api, options, live_count)), flush=True)
        options.vms += options.rate * options.seconds
    measure_takeovers(api, options, live_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("hosts", 2000), ("vms", 40_000), ("rate", 100), ("seconds", 20),
                          ("runs", 3), ("takeovers", 3)):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start(SMALL_TABLE_SETTINGS, shards=3, hosts=1, tenants=1)
            run_measurement(cluster, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
