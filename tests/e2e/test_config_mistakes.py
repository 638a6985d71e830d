"""A mistake in a configuration is refused or reported before it harms the cluster."""

from pathlib import Path

from harness.cluster import BINARY


def run_check(cluster, name, *options):
    return cluster.run_in(name, BINARY, name.split("-")[0], "check", "--config",
                          cluster.describe_node(name)["config_file"], *options, check=False)


def test_router_id_beyond_the_limit_ends_no_node(cluster, traffic):
    traffic.open_flows(20)
    for name in ("shard-0", "router-0", "host-0"):
        path = Path(cluster.describe_node(name)["config_file"])
        path.write_text(path.read_text()
                        + '\n[[routers]]\nid = "router-256"\nendpoint = "100.64.9.9:7400"\n')
        assert "must be below 256" in cluster.run("reload", name, check=False).stdout
        assert "must be below 256" in run_check(cluster, name).stderr
        assert cluster.get_node_status(name)["ready"]
    traffic.audit_flows()


def test_check_refuses_missing_interfaces_small_mtus_and_long_socket_names(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    cluster.run_in("shard-0", "ip", "link", "add", "eth1", "mtu", 1399, "type", "veth")
    unrefused = []
    for name, setting, message in [
            ("shard-0", "uplink.interface=eht0", "eht0: No such device"),
            ("router-0", "uplink.interface=eht0", "eht0: No such device"),
            ("shard-0", "uplink.interface=eth1", "MTU of 1399, but underlay.mtu requires 1400"),
            ("router-0", "underlay.mtu=1501", "MTU of 1500, but underlay.mtu requires 1501"),
            ("host-0", f"admin.socket=/run/{'a' * 109}", "the file name has 109 bytes")]:
        result = run_check(cluster, name, f"--set={setting}")
        if result.returncode != 1 or message not in result.stderr:
            unrefused.append((name, setting, result.stderr))
    assert not unrefused
    cluster.run_in("shard-0", "ip", "link", "set", "eth1", "mtu", 1400)
    assert run_check(cluster, "shard-0", "--set=uplink.interface=eth1").returncode == 0
