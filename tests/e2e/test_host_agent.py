"""The host agent: its attachments, its restarts and its routers."""

import re
import socket
import time
from pathlib import Path

import pytest

from harness.cluster import BINARY, SERVER_ADDRESS
from harness.waiting import wait_until


def list_vm_states(cluster):
    return {(vm["host"], vm["state"]) for vm in cluster.run_json("vm", "list")["vms"]}


def test_attachments_without_tunnel_keys_work_after_a_refresh(cluster, traffic):
    flows = traffic.open_flows(40)
    cluster.stop_node("host-0")
    path = cluster.state_directory / "nodes/host-0/host-0-vms.toml"
    text, token_count = re.subn(r"v2((?::[\w.]+){6})[\w.:]+", r"v1\1", path.read_text())
    assert token_count == 2
    path.write_text(text)
    cluster.start_node("host-0")
    wait_until(lambda: list_vm_states(cluster) == {("host-0", "needs_refresh"),
                                                   ("host-1", "accepted")}, "host-0 lists its VMs")
    assert "shardnat vm refresh" in cluster.run("vm", "list").stderr

    cluster.run("vm", "refresh")
    assert list_vm_states(cluster) == {("host-0", "accepted"), ("host-1", "accepted")}
    traffic.audit_flows(flows)


def test_default_listen_endpoint_is_a_move_after_a_refresh(cluster, traffic):
    def read_move_counters():
        text = (cluster.state_directory / "nodes/host-0/host-0-vms.toml").read_text()
        return [int(token.split(":")[5]) for token in re.findall(r"v2:[\w.:]+", text)]

    flows = traffic.open_flows(40)
    old_counters = read_move_counters()
    cluster.stop_node("host-0")
    path = cluster.state_directory / "nodes/host-0/config.toml"
    path.write_text(re.sub(r"(?m)^listen = .*", "", path.read_text(), count=1))
    cluster.start_node("host-0")
    wait_until(lambda: ("host-0", "needs_refresh") in list_vm_states(cluster),
               "host-0 lists its VMs")

    cluster.run("vm", "refresh")
    assert read_move_counters() == [counter + 1 for counter in old_counters] != []
    traffic.audit_flows(flows)

    cluster.run("reload", "host-0")
    cluster.stop_node("host-0")
    cluster.start_node("host-0")
    traffic.audit_flows(flows)


def test_restart_loses_no_packet(start_cluster, start_traffic):
    # The commands that restart the agent are slow on a busy machine.
    cluster = start_cluster(shards=2, settings={"failover.max_packet_age": "3s"})
    traffic = start_traffic(cluster)
    traffic.open_flows(20, interval_s=0.005, protocols=["udp"], vms=["vm-1-0", "vm-2-0"])
    for _ in range(3):
        cluster.stop_node("host-0")
        time.sleep(0.1)
        cluster.start_node("host-0")
    traffic.audit_flows(allow_loss=False)
    cluster.run("vm", "move", 1000, "--host", "host-1")  # No process has kept its device.
    traffic.audit_flows()


@pytest.mark.parametrize("pause_s, expected", [(0, b"during"), (3.5, b"after")])
def test_packets_wait_for_a_killed_agent_up_to_the_maximum_age(start_cluster, pause_s, expected):
    cluster = start_cluster(shards=2, hosts=1, settings={"failover.max_packet_age": "3s"})
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    client.connect(server.getsockname())
    client.send(b"before")
    server.connect(server.recvfrom(100)[1])

    pid = cluster.describe_node("host-0")["pid"]
    cluster.pause_node("host-0")
    wait_until(lambda: all("State:\tT" in path.read_text()
                           for path in Path(f"/proc/{pid}/task").glob("*/status")),
               "all threads of the agent have stopped")
    client.send(b"during".ljust(3000))  # Only the agent sends fragments.
    time.sleep(pause_s)
    cluster.run("cluster", "kill", "host-0")
    cluster.start_node("host-0")
    client.send(b"after".ljust(3000))
    assert server.recv(3000).strip() == expected


def test_key_rotation_loses_no_packet_and_idle_flows_follow_a_move(cluster, traffic):
    idle_flows = traffic.open_flows(60)
    busy_flows = traffic.open_flows(40, interval_s=0.01)
    cluster.run("cluster", "rotate-key")
    traffic.audit_flows(idle_flows + busy_flows, allow_loss=False)
    cluster.run("vm", "move", 1000, "--host", "host-1")
    traffic.audit_flows()


def test_loss_of_a_router_loses_no_outbound_packet(cluster, traffic):
    flows = traffic.open_flows(40, interval_s=0.01, protocols=["udp"])

    def count_replays():
        return sum(host["counters"]["frames_replayed"] for host in cluster.get_status()["hosts"])

    # A router answers no probe at first.
    wait_until(lambda: not any(host["link_problems"] for host in cluster.get_status()["hosts"]),
               "the hosts use both routers")
    time.sleep(0.5)
    replay_count = count_replays()
    cluster.crash_node("router-0")
    wait_until(lambda: count_replays() > replay_count, "the hosts have replayed packets")
    time.sleep(0.5)
    sent_counts = {flow: flow.outbound.sent_count for flow in flows}
    wait_until(lambda: all(number >= sent_counts[flow] for flow in flows
                           for number in list(flow.outbound.missing)),
               "every message of the VMs has arrived")


def test_restarted_agent_has_its_map_before_any_answer(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    version = cluster.get_node_status("host-0")["map_version"]
    cluster.stop_node("host-0")
    cluster.partition_nodes(["host-0"], ["router-0", "router-1", "shard-0", "shard-1"])
    cluster.run("cluster", "start", "host-0")
    assert cluster.get_node_status("host-0")["map_version"] == version > 0


def test_flows_open_and_continue_without_an_agent(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1)
    traffic = start_traffic(cluster)
    traffic.open_flows(20, interval_s=0.005)
    for commands in (["pause", "resume"], ["kill", "start"], ["stop", "start"]):
        cluster.run("cluster", commands[0], "host-0")
        time.sleep(1.5)  # Longer than failover.max_packet_age.
        traffic.open_flows(10, interval_s=0.005)
        traffic.audit_flows(allow_loss=False)
        assert not any(shard["unreachable_hosts"] for shard in cluster.get_status()["shards"])
        cluster.run("cluster", commands[1], "host-0")
    traffic.audit_flows(allow_loss=False)
    assert cluster.get_node_status("host-0")["counters"]["packets_to_agent"] == 0


def test_unload_or_crash_removes_the_programs_and_tables(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    config = cluster.state_directory / "nodes/host-0/config.toml"
    pins = Path(f"/run/{cluster.description['namespace_prefix']}runtime/bpf/host-0")
    unload = (BINARY, "host", "unload", "--config", config)

    def has_data_path():
        filters = cluster.run_in("host-0", "tc", "filter", "show", "dev", "eth0", "ingress").stdout
        link = cluster.run_in("host-0", "ip", "link", "show", "eth0").stdout
        [result] = {pins.exists(), "bpf" in filters, "xdp" in link}
        return result

    assert "stop the agent" in cluster.run_in("host-0", *unload, check=False).stderr
    cluster.stop_node("host-0")
    assert has_data_path()
    cluster.run_in("host-0", *unload)
    assert not has_data_path()
    cluster.start_node("host-0")
    cluster.crash_node("host-0")
    assert not has_data_path()
    cluster.start_node("host-0")
    start_traffic(cluster).open_flows(4)


def test_agent_without_a_bpf_file_system_warns_and_forwards(start_cluster, start_traffic, tmp_path):
    setting = f"--set=bpf_directory={tmp_path}"
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    config = cluster.state_directory / "nodes/host-0/config.toml"
    check = cluster.run_in("host-0", BINARY, "host", "check", "--config", config, setting)
    assert "not in a BPF file system" in check.stderr
    cluster.crash_node("host-0")
    cluster.run("cluster", "start", "host-0", setting)
    traffic = start_traffic(cluster)
    traffic.open_flows(4)
    cluster.run("cluster", "kill", "host-0")
    traffic.audit_flows(allow_loss=False)
    assert "flow_tables_not_stored" in (cluster.state_directory / "logs/host-0.log").read_text()
