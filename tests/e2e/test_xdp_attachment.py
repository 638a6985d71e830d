"""XDP programs on devices without a driver mode, and ones that were removed or replaced."""

import json

import pytest

from harness.downloads import compute_checksum, get_curl_command, serve_random_file
from harness.waiting import wait_until
from test_local_network import attach_echo_program

SHARD = "shard-0"
PROBE_TYPE = 6  # tunnel::Type::kProbe.


def get_program_id(cluster, node):
    link = json.loads(cluster.run_in(node, "ip", "-json", "link", "show", "eth0").stdout)[0]
    return link.get("xdp", {}).get("prog", {}).get("id")


def replace_veth_with_macvlan(cluster, node):
    """A macvlan device has no XDP of its own."""
    def run_ip(*arguments):
        return cluster.run_in(node, "ip", "-4", *arguments).stdout

    address = json.loads(run_ip("-json", "address", "show", "eth0"))[0]["addr_info"][0]
    commands = ["address flush eth0", "link set eth0 down", "link set eth0 name lower up",
                "link add eth0 link lower up type macvlan mode passthru",
                f"address add {address['local']}/{address['prefixlen']} dev eth0",
                *(f"neighbor replace {row['dst']} lladdr {row['lladdr']} dev eth0"
                  for row in json.loads(run_ip("-json", "neighbor", "show", "nud", "permanent"))),
                *(f"route replace {line}" for line in run_ip("route", "show").splitlines())]
    attach_echo_program(cluster, node)  # The veth device then takes XDP frames without GRO.
    cluster.run_in(node, "ethtool", "-K", "eth0", "gro", "off")
    cluster.run_in(node, "ip", "-batch", "-", input="\n".join(commands))


def test_shards_run_in_generic_mode_on_a_device_without_xdp(start_cluster, start_traffic, tmp_path):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, settings={"failover.hold_down": "500ms"})
    for shard in (SHARD, "shard-1"):
        cluster.stop_node(shard)
        replace_veth_with_macvlan(cluster, shard)
        cluster.start_node(shard)
        assert "xdpgeneric" in cluster.run_in(shard, "ip", "link", "show", "eth0").stdout
        cluster.wait_for_failback(shard)
    traffic = start_traffic(cluster)
    traffic.open_flows(48)
    url = serve_random_file(cluster, tmp_path / "original", 8 << 20)
    cluster.run_in("vm-1-0", *get_curl_command(url, tmp_path / "copy"))
    assert compute_checksum(tmp_path / "copy") == compute_checksum(tmp_path / "original")

    for shard in (SHARD, "shard-1"):
        cluster.pause_node(shard)
    traffic.audit_flows([flow for flow in traffic.flows if flow.protocol == "udp"])


def test_shard_that_no_router_reaches_gives_up_its_slices(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    attach_echo_program(cluster)  # The firewall sees nothing that the shard's own program takes.
    # Bytes 1 and 4 of a tunnel datagram are its Geneve flags and its type.
    cluster.run_in(SHARD, "nft", "--file", "-", input=f"""
        table ip test {{ chain input {{ type filter hook input priority 0;
            meta l4proto udp @th,72,8 0x40 @th,96,8 {PROBE_TYPE} drop; }}; }}""")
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
