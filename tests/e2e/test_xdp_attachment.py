"""An XDP program that is attached although it must not be, or the reverse."""

import json

import pytest

from harness.cluster import BINARY, XDP_OPTIONS
from harness.waiting import wait_until
from test_local_network import attach_echo_program

pytestmark = pytest.mark.skipif(bool(XDP_OPTIONS), reason="the tests require XDP")

SHARD = "shard-0"
PROBE_TYPE = 6  # tunnel::Type::kProbe.


def get_program_id(cluster, node):
    link = json.loads(cluster.run_in(node, "ip", "-json", "link", "show", "eth0").stdout)[0]
    return link.get("xdp", {}).get("prog", {}).get("id")


def test_shard_without_cap_sys_admin_removes_the_previous_program(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, settings={"failover.hold_down": "500ms"})
    config_file = cluster.describe_node(SHARD)["config_file"]
    cluster.stop_node(SHARD)
    assert get_program_id(cluster, SHARD)
    cluster.spawn_in(SHARD, "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin", BINARY,
                     "shard", "run", "--config", config_file, "--set=fast_path.xdp=false",
                     start_new_session=True)
    wait_until(lambda: get_program_id(cluster, SHARD) is None, "the program is detached", 10)
    cluster.wait_for_failback(SHARD)
    traffic = start_traffic(cluster)
    traffic.open_flows(48)
    traffic.audit_flows()


def test_router_without_xdp_removes_the_previous_program(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    cluster.run("cluster", "kill", "router-0")
    assert get_program_id(cluster, "router-0")
    cluster.run("cluster", "start", "router-0", "--set=fast_path.xdp=false")
    assert get_program_id(cluster, "router-0") is None


def test_shard_that_no_router_reaches_gives_up_its_slices(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, settings={"fast_path.xdp": "false"})
    # The first byte of a tunnel datagram is the version, and the second its type.
    cluster.run_in(SHARD, "nft", "--file", "-", input=f"""
        table ip test {{ chain input {{ type filter hook input priority 0;
            meta l4proto udp @th,72,8 {PROBE_TYPE} drop; }}; }}""")
    cluster.wait_until_healthy(without=[SHARD], timeout_s=10)
    assert any(row["kind"] == "shard_not_ready" and SHARD in row["nodes"]
               for row in cluster.get_status()["problems"])
    assert cluster.run("status", "--check", check=False).returncode == 1


@pytest.mark.parametrize("fabric, node", [("bgp", SHARD), ("router", "router-0")])
def test_node_attaches_its_program_again(start_cluster, start_traffic, fabric, node):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, fabric=fabric)
    traffic = start_traffic(cluster)
    traffic.open_flows(48)
    program_id = get_program_id(cluster, node)
    cluster.run_in(node, "ip", "link", "set", "eth0", "xdp", "off")
    wait_until(lambda: get_program_id(cluster, node) == program_id, "the program is attached", 10)
    traffic.audit_flows()


def test_shard_whose_program_was_replaced_hands_over(start_cluster, start_traffic):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, fabric="bgp")
    traffic = start_traffic(cluster)
    traffic.open_flows(48)
    attach_echo_program(cluster)
    cluster.wait_until_healthy(without=[SHARD], timeout_s=10)
    assert not cluster.get_node_status(SHARD)["xdp"]
    assert "another XDP program" in cluster.run("status").stdout
    traffic.open_flows(48)
    traffic.audit_flows()
