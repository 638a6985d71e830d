"""`session whois` and the IPFIX export attribute public endpoints to tenants."""

import json
import shutil
import socket
import time

from harness.cluster import SERVER_ADDRESS, run_command
from harness.waiting import wait_until

SHORT_UDP_TIMEOUT = {"timeouts.udp": "3s"}
IPFIX_PORT = 4739


def send_datagram(cluster, vm):
    """Returns the inside and the public (address, port) of a new UDP flow."""
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket(vm, socket.SOCK_DGRAM)
    client.connect(server.getsockname())
    client.send(b"data")
    return client.getsockname(), server.recvfrom(16)[1]


def run_whois(cluster, public, unix_time=None):
    options = [] if unix_time is None else ["--at", unix_time]
    result = cluster.run("session", "whois", "{}:{}".format(*public), *options, "--json",
                         check=False)
    answer = json.loads(result.stdout)
    assert result.returncode == (answer["result"] == "unknown"), result.stderr
    return answer


def get_subscriber(answer):
    return answer["tenant"], (answer["inside_address"], answer["inside_port"])


def test_whois_answers_after_owner_is_lost_and_admits_when_it_cannot(start_cluster):
    cluster = start_cluster(settings=SHORT_UDP_TIMEOUT)
    inside, public = send_datagram(cluster, "vm-2-1")
    bound_time = time.time()
    assert get_subscriber(run_whois(cluster, public)) == (2, inside)
    replicas = next(row for row in cluster.get_status()["slices"] if row["session_count"])
    assert get_subscriber(run_whois(cluster, public, int(bound_time))) == (2, inside)

    wait_until(lambda: run_whois(cluster, public)["result"] == "unbound", "the session expires")
    assert run_whois(cluster, public, time.time())["result"] == "unbound"
    assert run_whois(cluster, public, bound_time - 3600)["result"] == "unknown"

    cluster.crash_node(replicas["owner"])
    shutil.rmtree(next(cluster.state_directory.glob(f"**/{replicas['owner']}/flow-log")))
    answer = run_whois(cluster, public, bound_time)
    assert get_subscriber(answer) == (2, inside)
    assert answer["remote"] is None and answer["start_time"] < answer["end_time"]

    cluster.wait_until_healthy(without=[replicas["owner"]])
    cluster.crash_node(replicas["buddy"])
    cluster.start_node(replicas["owner"])
    assert run_whois(cluster, public, bound_time)["result"] == "unknown"
    cluster.start_node(replicas["buddy"])
    assert get_subscriber(run_whois(cluster, public, bound_time)) == (2, inside)


def test_full_disk_loses_records_but_no_packet(start_cluster, start_traffic, tmp_path, cleanup):
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "--types=tmpfs", "--options=size=4m", "tmpfs", disk)
    cleanup.callback(run_command, "umount", "--lazy", disk)
    cluster = start_cluster(shards=2, settings={f"{shard}:flow_log.directory": disk / shard
                                                for shard in ("shard-0", "shard-1")})
    traffic = start_traffic(cluster)
    traffic.open_flows(8, interval_s=0.05)

    def count_events(name):
        return cluster.run("events", "--limit", 1000).stdout.count(name)

    run_command("dd", "if=/dev/zero", f"of={disk / 'filler'}", check=False)
    traffic.open_flows(200)  # Their records exceed the last page of each log.
    wait_until(lambda: count_events("flow_log_failed") == 2, "both logs have failed")
    check = cluster.run("status", "--check", check=False)
    assert check.returncode == 1 and check.stdout.startswith("CRITICAL")
    assert "shard-0, shard-1: cannot write the flow log" in check.stdout
    assert "No space left on device" in check.stdout
    _, unlogged_public = send_datagram(cluster, "vm-2-1")
    unlogged_time = time.time()
    assert run_whois(cluster, unlogged_public, unlogged_time)["result"] == "unknown"
    traffic.audit_flows(allow_loss=False)
    assert all(shard["counters"]["flow_log_records_lost"] > 0
               for shard in cluster.get_status()["shards"])

    (disk / "filler").unlink()
    wait_until(lambda: count_events("flow_log_recovered") == 2, "both logs have recovered")
    assert cluster.get_status()["state"] != "critical"
    inside, public = send_datagram(cluster, "vm-1-0")
    assert get_subscriber(run_whois(cluster, public, time.time())) == (1, inside)
    assert run_whois(cluster, unlogged_public, unlogged_time)["result"] == "unknown"


def test_nfcapd_collects_one_creation_and_one_deletion(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, settings={
        **SHORT_UDP_TIMEOUT, "flow_log.log_destinations": "true",
        "flow_log.ipfix_collector": f"127.0.0.1:{IPFIX_PORT}"})
    output_directory = tmp_path / "collected"
    for shard in ("shard-0", "shard-1"):
        (output_directory / shard).mkdir(parents=True)
        cluster.spawn_in(shard, "nfcapd", "-b", "127.0.0.1", "-p", IPFIX_PORT, "-t", 2,
                         "-w", output_directory / shard)
        cluster.wait_for_listener(IPFIX_PORT, shard)
    inside, public = send_datagram(cluster, "vm-2-1")

    def read_records():
        return [record for path in sorted(output_directory.glob("*/nfcapd.2*"))
                for record in json.loads(run_command("nfdump", "-r", path, "-o", "json").stdout
                                         .replace("No matching flows", ""))]

    wait_until(lambda: len(read_records()) >= 2, "the collector has two records")
    records = read_records()
    assert [record["nat_event"] for record in records] == ["NAT44 session create",
                                                           "NAT44 session delete"]
    for record in records:
        assert (record["src4_addr"], record["src_port"]) == inside
        assert (record["src4_xlt_ip"], int(record["src_xlt_port"])) == public
        assert (record["ingress_vrf"], record["dst4_addr"]) == ("2", SERVER_ADDRESS)


def test_whois_reports_the_end_time_after_the_first_replica_has_moved(start_cluster):
    cluster = start_cluster(settings={"timeouts.udp": "15s"})
    _, public = send_datagram(cluster, "vm-2-1")
    bound_time = time.time()
    row = next(row for row in cluster.get_status()["slices"] if row["session_count"])
    first_shard = min(row["owner"], row["buddy"])  # Its reply is merged first.
    time.sleep(3)  # Both replicas write coverage records for `bound_time`.
    cluster.run("shard", "evacuate", first_shard)
    wait_until(lambda: run_whois(cluster, public, bound_time)["end_time"],
               "whois reports the deletion", timeout_s=40)
