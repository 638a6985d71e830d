"""The host agent on the routed data path: its attachments, its restarts and its routers."""

import re
import time

import pytest

from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings={"data_path": "routed"})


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


def test_changed_listen_port_is_a_move_after_a_refresh(cluster, traffic):
    def read_move_counters():
        text = (cluster.state_directory / "nodes/host-0/host-0-vms.toml").read_text()
        return [int(token.split(":")[5]) for token in re.findall(r"v2:[\w.:]+", text)]

    flows = traffic.open_flows(40)
    old_counters = read_move_counters()
    cluster.stop_node("host-0")
    path = cluster.state_directory / "nodes/host-0/config.toml"
    path.write_text(re.sub(r"(?m)^(listen = .[\d.]+):\d+", r"\1:7900", path.read_text(), count=1))
    cluster.start_node("host-0")
    wait_until(lambda: ("host-0", "needs_refresh") in list_vm_states(cluster),
               "host-0 lists its VMs")

    cluster.run("vm", "refresh")
    assert read_move_counters() == [counter + 1 for counter in old_counters] != []
    traffic.audit_flows(flows)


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
