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

    cluster.run_in("shard-0", "ip", "link", "set", "eth1", "mtu", 9000, "up")
    result = run_check(cluster, "shard-0", "--set=uplink.interface=eth1")
    assert result.returncode == 1 and "veth allows at most 3506 with XDP" in result.stderr
    cluster.run_in("shard-0", "ip", "route", "replace", "default", "dev", "eth1")
    result = run_check(cluster, "shard-0")
    assert result.returncode == 0
    assert "warning: the route to the internet uses eth1" in result.stderr


def test_check_refuses_unusable_devices_and_paths(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    for name, *options in [("tap1", "tap"), ("tun1", "tun"), ("tun2", "tun", "multi_queue")]:
        cluster.run_in("router-0", "ip", "tuntap", "add", name, "mode", *options)
    (tmp_path / "used-prefix").write_text("damaged\n")
    (tmp_path / "link").symlink_to("missing")
    (tmp_path / "runtime").symlink_to("/run/shardnat-missing")

    def run_check_with(name, *settings):
        return cluster.run_in(name, "env", "--unset=RUNTIME_DIRECTORY", BINARY, name.split("-")[0],
                              "check", "--config", cluster.describe_node(name)["config_file"],
                              *(f"--set={setting}" for setting in settings), check=False)

    unrefused = []
    for name, setting, message in [
            ("router-0", "uplink.device=eth0", "not a single-queue TUN device"),
            ("router-0", "uplink.device=tap1", "not a single-queue TUN device"),
            ("router-0", "uplink.device=tun2", "not a single-queue TUN device"),
            ("shard-0", f"admin.socket={tmp_path}", "is not a socket"),
            ("host-0", f"admin.socket={tmp_path}/used-prefix", "is not a socket"),
            ("shard-0", f"admin.socket={tmp_path}/missing/admin.sock", "does not exist"),
            ("shard-0", f"flow_log.directory={tmp_path}/link/log", "does not exist"),
            ("shard-0", f"flow_log.directory={tmp_path}", "used-prefix is damaged")]:
        result = run_check_with(name, setting)
        if result.returncode != 1 or message not in result.stderr:
            unrefused.append((setting, result.stderr))
    assert not unrefused
    for name, *settings in [
            ("router-0", "uplink.device=tun1"), ("router-0", "uplink.device=missing0"),
            ("shard-0", "admin.socket=/run/shardnat-missing/admin.sock"),
            ("shard-0", f"admin.socket={tmp_path}/runtime/admin.sock"),
            ("shard-0", f"admin.socket={tmp_path}/new/admin.sock",
             f"flow_log.directory={tmp_path}/new/log")]:
        result = run_check_with(name, *settings)
        assert result.returncode == 0, (settings, result.stderr)


def test_events_of_an_unknown_node_fail(cluster):
    assert cluster.run("events", "shard-0", check=False).returncode == 0
    result = cluster.run("events", "shard-0", "shard-99", check=False)
    assert result.returncode == 1 and "unknown node shard-99" in result.stderr
