"""Faults that stop no packet at once, or that hide a node or a count from `status`."""

import re
import socket

from harness.admin import read_admin_token, send_admin_request
from harness.cluster import SERVER_ADDRESS, run_command
from harness.dashboard import open_page
from harness.waiting import wait_until
from test_etcd_faults import run_etcdctl
from test_vm_commands import Guest


def wait_for_problem(cluster, kind, timeout_s=15):
    """Returns the first status that lists `kind`."""
    def get_status_with_problem():
        status = cluster.get_status()
        return status if any(row["kind"] == kind for row in status["problems"]) else None

    return wait_until(get_status_with_problem, f"status lists {kind}", timeout_s)


def wait_for_check(cluster):
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
               "status --check succeeds")


def remove_from_operator_config(cluster, node):
    """Returns the path and the previous text of operator.toml."""
    path = cluster.state_directory / "operator.toml"
    text = path.read_text()
    tables = re.split(r"(?m)^(?=\s*\[)", text)
    path.write_text("".join(table for table in tables
                            if not re.search(f"id = .{node}.", table)))
    return path, text


def test_full_etcd_is_unhealthy_before_any_write_has_failed(start_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", "4096")
    cluster.stop_node("etcd-0")
    cluster.start_node("etcd-0")
    assert not wait_for_problem(cluster, "etcd_full", 25)["healthy"]
    token = read_admin_token(cluster)
    wait_until(lambda: 'etcd_over_quota{node="shard-0"} 1' in send_admin_request(
        cluster, "shard-0", "/metrics", token)[1], "the metric is 1")

    monkeypatch.delenv("ETCD_QUOTA_BACKEND_BYTES")
    cluster.stop_node("etcd-0")
    cluster.start_node("etcd-0")
    wait_until(lambda: not cluster.get_status()["etcd_error"], "etcd answers")
    run_etcdctl(cluster, "etcd-0", "alarm", "disarm")
    wait_for_check(cluster)


def test_loss_of_one_etcd_member_fails_the_check(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, etcd_members=3)
    cluster.crash_node("etcd-1")
    address = cluster.describe_node("etcd-1")["address"]
    wait_until(lambda: f"no answer through http://{address}:2379;" in cluster.run("status").stdout,
               "status names the member", 15)
    cluster.start_node("etcd-1")
    wait_for_check(cluster)


def test_slices_of_silent_replicas_are_listed_without_etcd(start_cluster):
    cluster = start_cluster(shards=5, hosts=1, tenants=1)
    cluster.run("shard", "drain", "shard-4", "--wait")
    cluster.run("shard", "remove", "shard-4", "--wait")
    cluster.stop_node("shard-4")
    row = cluster.wait_until_healthy()["slices"][0]
    cluster.pause_node("etcd-0")
    assert "shard-4" not in [shard["id"] for shard in cluster.get_status()["shards"]]

    cluster.crash_node(row["owner"])
    entry = cluster.get_status()["slices"][0]
    assert (entry["session_count"], entry["port_utilization"]) == (None, None)
    cluster.crash_node(row["buddy"])
    text = cluster.run("status").stdout
    assert "of 16 slices routed and protected, at least 0 sessions" in text
    assert "neither replica nor etcd answers" in text
    assert [(shard["safe_to_stop"], shard["session_count"])
            for shard in cluster.get_status()["shards"]
            if shard["id"] in (row["owner"], row["buddy"])] == [(False, None)] * 2


def test_dashboard_shows_neither_lost_nor_unknown_counts_as_good(start_cluster, cleanup):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    page = cleanup.enter_context(open_page(cluster))
    cluster.run("tenant", "set", 1, "--session-cap", 0)
    cluster.run_in("vm-1-0", "ping", "-c1", "-W0.1", SERVER_ADDRESS, check=False)
    page.wait_for_text("#tenants", "1 session_cap")
    cluster.partition_nodes(["operator"], ["etcd-0"])
    page.wait_for_text("#summary", "etcd unreachable")
    assert "no slice can change" not in page.get_text("#problems")

    for shard in ("shard-0", "shard-1"):
        cluster.crash_node(shard)
    page.wait_for_text("#totals", "Slices working\nunknown")
    assert page.list_texts("#traffic dd") == ["unknown"] * 4
    cluster.heal_partitions()
    for shard in ("shard-0", "shard-1"):
        cluster.start_node(shard)
    wait_until(lambda: all(row["protected"] and row["routed"] and row["closed_seconds"]
                           for row in cluster.get_status()["slices"]), "every slice is closed")
    wait_until(lambda: page.get_text("#shards").count(" closed") == 8, "the page has that sample")
    assert "Slices working\n0 / 8" in page.get_text("#totals")
    assert "1 session_cap" in page.get_text("#tenants")


def test_refusals_of_a_tenant_outlast_a_failback(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1, settings={"failover.hold_down": "500ms"})
    cluster.run("tenant", "set", 1, "--session-cap", 0)
    cluster.crash_node("shard-0")
    wait_until(lambda: cluster.get_node_status("shard-1")["owned_slice_count"] == 8, "a takeover")
    sender = cluster.create_socket("vm-1-0", socket.SOCK_DGRAM)
    for index in range(1, 33):
        sender.sendto(b"x", (f"203.0.113.{index}", 9))

    def count_refusals():
        return sum(cluster.run_json("tenant", "show", 1)["refused"].values())

    wait_until(lambda: count_refusals() == 32, "every datagram is refused")
    cluster.start_node("shard-0")
    cluster.wait_for_failback("shard-0")
    assert count_refusals() == 32


def test_drain_of_a_restarted_shard_is_blocked_and_its_sessions_unknown(start_cluster,
                                                                        start_traffic, cleanup):
    cluster = start_cluster(hosts=1, tenants=1)
    start_traffic(cluster).open_flows(64)
    page = cleanup.enter_context(open_page(cluster))
    cluster.run("shard", "drain", "shard-0")
    cluster.crash_node("shard-0")
    owner = cluster.wait_until_healthy(without=["shard-0"])["slices"][0]["owner"]
    cluster.start_node("shard-0")
    wait_for_problem(cluster, "drain_in_progress")
    cluster.pause_node("etcd-0")
    wait_for_problem(cluster, "drain_blocked")
    cluster.crash_node(owner)
    page.wait_for_text("#shard-0 .progress", "unknown sessions")
    assert page.get_text("#traffic").startswith("Sessions\n≥")
    assert page.browser.execute_script(
        "return document.querySelector('#shard-0 .progress .bar div').style.width") == "0%"


def test_dashboard_follows_operator_toml(start_cluster, cleanup):
    cluster = start_cluster(shards=2, tenants=1)
    path, text = remove_from_operator_config(cluster, "host-1")
    page = cleanup.enter_context(open_page(cluster))
    page.wait_for_text("#totals", "Hosts ready\n1 / 1")
    path.write_text(text)
    cluster.crash_node("host-1")
    page.wait_for_text("#summary", "host-1 down", 10)

    cluster.run("cluster", "partition", "router-0,router-1", "border-0")
    page.wait_for_text("#totals", "Slices working\n0 / 8")


def test_nodes_that_operator_toml_omits_are_listed(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, tenants=1)
    start_traffic(cluster).open_flows(16, interval_s=0.1, protocols=["udp"])
    remove_from_operator_config(cluster, "host-1")
    cluster.crash_node("host-1")
    wait_for_problem(cluster, "unlisted_host_silent")
    remove_from_operator_config(cluster, "router-1")
    wait_for_problem(cluster, "router_unlisted")


def test_unlisted_shard_is_not_down_without_etcd(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1)
    remove_from_operator_config(cluster, "shard-2")
    cluster.crash_node("etcd-0")
    status = wait_for_problem(cluster, "etcd_down")
    assert not any(" is down" in row["message"] or row["kind"] == "shard_down"
                   for row in status["problems"]), status["problems"]
    assert [row["nodes"] for row in status["problems"]
            if row["kind"] == "shard_unlisted"] == [["shard-2"]]
    assert [row["state"] for row in status["shards"]] == ["active", "active", "unknown"]
    assert (status["healthy"], status["state"]) == (False, "warning")


def test_replaced_shard_is_found_at_its_registered_address(start_cluster):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    address = cluster.describe_node("shard-0")["address"]
    path, _ = remove_from_operator_config(cluster, "shard-0")
    with path.open("a") as file:
        file.write(f'\n[[nodes]]\nid = "shard-0"\nadmin = "{address}:1"\n')
    cluster.wait_until_healthy(timeout_s=10)
    cluster.run("reload", "shard-0")


def test_vm_without_a_device_fails_the_check(start_cluster, cleanup):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    guest = Guest(cluster)
    guest.change_namespace("add")
    cleanup.callback(guest.change_namespace, "delete", check=False)
    guest.attach_vm()
    cluster.crash_node("host-0")
    guest.change_namespace("delete")
    cluster.start_node("host-0")
    wait_for_problem(cluster, "vm_no_device")
    assert cluster.run("status", "--check", check=False).returncode == 1


def test_cluster_is_unhealthy_while_new_routes_propagate(start_cluster):
    cluster = start_cluster(shards=3, hosts=1, tenants=1, fabric="bgp")
    cluster.stop_node("shard-0")
    cluster.run("cluster", "start", "shard-0", "--set=bgp.route_propagation=10m",
                "--set=failover.hold_down=500ms")
    wait_until(lambda: all(row["protected"] and row["owner"] == row["native_shard"]
                           for row in cluster.get_status()["slices"]), "shard-0 has its slices")
    assert not wait_for_problem(cluster, "shard_routes_pending")["healthy"]


def test_cluster_is_unhealthy_while_a_flow_log_fails(start_cluster, start_traffic, tmp_path,
                                                     cleanup):
    disk = tmp_path / "disk"
    disk.mkdir()
    run_command("mount", "--types=tmpfs", "--options=size=1m", "tmpfs", disk)
    cleanup.callback(run_command, "umount", "--lazy", disk)
    cluster = start_cluster(shards=2, hosts=1, tenants=1,
                            settings={"shard-0:flow_log.directory": disk})
    run_command("dd", "if=/dev/zero", f"of={disk / 'filler'}", check=False)
    start_traffic(cluster).open_flows(200)  # Their records exceed the last page of the log.
    assert not wait_for_problem(cluster, "flow_log_failed")["healthy"]


def test_router_that_forwards_through_its_peer_is_only_a_warning(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    cluster.partition_nodes(["host-0"], ["router-0"])
    cluster.partition_nodes(["shard-0", "shard-1"], ["router-1"])
    wait_for_problem(cluster, "router_not_ready")
    wait_until(lambda: cluster.get_node_status("host-0")["link_problems"], "host-0 lost router-0")
    wait_until(lambda: cluster.get_status()["state"] == "warning", "the state is warning", 10)
    start_traffic(cluster).open_flows(16)


def test_owner_that_is_served_through_its_buddy_is_not_critical(start_cluster, start_traffic):
    cluster = start_cluster(shards=2, hosts=1, tenants=1)
    cluster.pause_node("etcd-0")
    cluster.partition_nodes(["shard-0"], ["router-0", "router-1"])
    wait_until(lambda: [row["state"] for row in cluster.get_node_status("shard-0")["link_problems"]
                        if row["peer"].startswith("router-")] == ["down", "down"],
               "shard-0 has lost both routers")
    start_traffic(cluster).open_flows(32, protocols=["tcp"])
    assert cluster.get_status()["state"] != "critical", "critical although flows connect"
    wait_for_problem(cluster, "slice_relayed")
    traces = (cluster.run_json("trace", "--tenant=1", "tcp", "10.0.0.2:9", f"203.0.113.{index}:80")
              for index in range(10, 50))
    assert next(trace for trace in traces if trace["owner"] == "shard-0")["result"] == "admitted"
