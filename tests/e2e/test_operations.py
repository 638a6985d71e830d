"""An operator's changes keep sessions, or are refused."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.traffic import select_flows
from harness.waiting import wait_until


def assert_shard_is_evacuated(cluster, shard):
    for row in cluster.get_status()["slices"]:
        assert shard not in (row["owner"], row["buddy"])
    cluster.wait_until_healthy(without=[shard])


def count_handoffs_to_other_shards(cluster, shard):
    return sum(row["counters"]["handoff"] for row in cluster.get_status()["shards"]
               if row["id"] != shard)


def open_mixed_flows(traffic):
    return traffic.open_flows(60, interval_s=0.03) + traffic.open_flows(100)


def get_epochs(cluster):
    return [row["epoch"] for row in cluster.get_status()["slices"]]


def test_add_evacuate_and_failback_lose_no_packet(start_cluster, start_traffic):
    cluster = start_cluster(map_delay="3s")
    traffic = start_traffic(cluster)
    open_mixed_flows(traffic)

    assert cluster.run_json("cluster", "add-shard", "--spare") == {"id": "shard-4"}
    assert cluster.get_status()["spare_shards"] == ["shard-4"]
    for _ in range(2):
        cluster.run("shard", "add", "shard-4", "--wait")
        assert cluster.get_status()["map_version"] == 2

    cluster.run("shard", "evacuate", "shard-0", "--wait")
    assert_shard_is_evacuated(cluster, "shard-0")
    cluster.crash_node("shard-0")
    cluster.start_node("shard-0")
    cluster.wait_for_failback("shard-0")
    traffic.audit_flows(allow_loss=False)


def test_sigterm_evacuates_before_exit(cluster, traffic):
    open_mixed_flows(traffic)
    for shard in ("shard-0", "shard-1", "shard-2", "shard-3"):
        cluster.wait_for_failback(shard)
        handoff_count = count_handoffs_to_other_shards(cluster, shard)
        cluster.stop_node(shard)
        assert count_handoffs_to_other_shards(cluster, shard) >= handoff_count + 4
        assert_shard_is_evacuated(cluster, shard)
        cluster.start_node(shard)
        cluster.wait_for_failback(shard)
    traffic.audit_flows(allow_loss=False)


def test_sigterm_of_a_shard_with_the_only_copy_waits_for_a_buddy(start_cluster, start_traffic):
    cluster = start_cluster(shards=2)
    traffic = start_traffic(cluster)
    traffic.open_flows(100)
    cluster.stop_node("shard-1")
    wait_until(lambda: {row["owner"] for row in cluster.get_status()["slices"]} == {"shard-0"},
               "shard-0 owns every slice")
    node = cluster.describe_node("shard-0")

    with ThreadPoolExecutor() as executor:
        shutdown = executor.submit(cluster.stop_node, "shard-0")
        wait_until(lambda: "cannot_evacuate" in Path(node["log_file"]).read_text(),
                   "shard-0 has begun its shutdown")
        cluster.start_node("shard-1")
        shutdown.result(timeout=20)
    cluster.start_node("shard-0")
    assert not any(row["reset_count"] for row in cluster.wait_until_healthy()["slices"])
    traffic.audit_flows()


def test_rolling_restart_of_routers_and_hosts_breaks_no_flow(cluster, traffic):
    open_mixed_flows(traffic)
    for node in ("router-0", "router-1", "host-0", "host-1"):
        cluster.stop_node(node)
        cluster.start_node(node)
        wait_until(lambda: cluster.get_node_status(node).get("ready"), f"{node} is ready")
        traffic.audit_flows()


def test_remove_refuses_until_no_session_would_be_lost(start_cluster, start_traffic):
    cluster = start_cluster(settings={"timeouts.tcp_closed": "1s"})
    traffic = start_traffic(cluster)
    flows = select_flows(cluster.get_status(), traffic.open_flows(80, protocols=["tcp"]),
                         native_shard="shard-1")

    result = cluster.run("shard", "remove", "shard-1", check=False)
    assert result.returncode == 1 and f"would lose {len(flows)} sessions" in result.stderr
    traffic.audit_flows()

    traffic.close_flows(flows)
    cluster.run("shard", "drain", "shard-1", "--wait")
    cluster.run("shard", "remove", "shard-1", "--wait")
    assert_shard_is_evacuated(cluster, "shard-1")
    cluster.crash_node("shard-1")
    status = cluster.wait_until_healthy()
    assert [shard["id"] for shard in status["shards"]] == ["shard-0", "shard-2", "shard-3"]
    for command in (["reload"], ["cluster", "rotate-key"], ["events"],
                    ["tenant", "set", 1, "--session-cap", 1000]):
        assert cluster.run(*command).stderr == ""
    assert "shard-1: " not in cluster.run("status").stdout
    assert cluster.run("reload", "shard-1", check=False).returncode == 1
    traffic.open_flows(40)
    traffic.audit_flows(allow_loss=False)


def test_shard_added_again_after_its_removal_refuses_no_flow(start_cluster, start_traffic):
    cluster = start_cluster(settings={"failover.lease": "2s", "timeouts.port_quarantine": "5s",
                                      "timeouts.port_quarantine_same_remote": "5s"})
    for action in ("drain", "remove", "add"):
        cluster.run("shard", action, "shard-1", "--wait")
    flows = start_traffic(cluster).open_flows(80)
    status = cluster.get_status()
    assert select_flows(status, flows, native_shard="shard-1")
    assert not any(shard["refused"]["ports_exhausted"] for shard in status["shards"])


def test_add_refuses_a_drained_or_evacuated_shard_and_names_undrain(cluster):
    for action, shard in [("drain", "shard-0"), ("evacuate", "shard-1")]:
        cluster.run("shard", action, shard, "--wait")
        result = cluster.run("shard", "add", shard, check=False)
        assert result.returncode == 1 and f"shard undrain {shard}" in result.stderr


def test_wait_that_a_crashed_shard_blocks_names_the_cause(start_cluster):
    cluster = start_cluster(shards=3)
    cluster.crash_node("shard-2")
    for action, shard, cause in [("drain", "shard-0", "until two other shards are active"),
                                 ("undrain", "shard-2", "shard-2 is down")]:
        result = cluster.run("shard", action, shard, "--wait", "--timeout=2s", check=False)
        assert result.returncode == 1 and cause in result.stderr


def test_changes_that_leave_no_buddy_or_name_no_shard_are_refused(start_cluster):
    cluster = start_cluster(shards=2)
    for action, shard in [("drain", "shard-0"), ("evacuate", "shard-0"), ("remove", "shard-0"),
                          ("drain", "shard-7"), ("undrain", "shard-7"), ("add", "shard-7"),
                          ("remove", "shard-7"), ("drain", "router-0")]:
        result = cluster.run("shard", action, shard, check=False)
        assert result.returncode == 1 and shard in result.stderr, (action, result.stderr)
    assert cluster.get_status()["map_version"] == 1


def test_reset_restores_a_slice_only_after_both_replicas_are_lost(start_cluster, start_traffic):
    cluster = start_cluster(settings={"failover.lease": "1s", "timeouts.port_quarantine": "3s",
                                      "timeouts.port_quarantine_same_remote": "3s"})
    first = cluster.get_status()["slices"][0]
    result = cluster.run("slice", "reset", first["prefix"], "--both-replicas-lost", check=False)
    assert result.returncode == 1 and "has the slice's sessions" in result.stderr

    replicas = [first["owner"], first["buddy"]]
    # Neither can replace the other in between.
    others = [row["id"] for row in cluster.get_status()["shards"] if row["id"] not in replicas]
    cluster.partition_nodes(replicas, ["etcd-0", *others])
    for shard in replicas:
        cluster.crash_node(shard)
    assert "--both-replicas-lost" in cluster.run("slice", "reset", first["prefix"],
                                                 check=False).stderr
    for row in cluster.get_status()["slices"]:
        if {row["owner"], row["buddy"]} == set(replicas):
            cluster.run("slice", "reset", row["prefix"], "--both-replicas-lost")
    status = cluster.wait_until_healthy(without=replicas)
    assert status["slices"][0]["reset_count"] == 1

    cluster.run("slice", "reopen", first["prefix"], "--lost-flows-ended")
    # The quarantine starts only when the owner has applied the reopening.
    wait_until(lambda: not cluster.wait_until_healthy()["slices"][0]["closed_seconds"],
               "the slice is open")
    wait_until(lambda: not any(row["ports"]["quarantined"]
                               for row in cluster.wait_until_healthy()["slices"]),
               "the quarantine has ended")
    traffic = start_traffic(cluster)
    # 80 flows would miss one open slice of 13 in about 1 run of 600.
    assert select_flows(status, traffic.open_flows(240), native_shard=first["owner"])
    traffic.audit_flows()


def test_reload_is_atomic_and_keeps_sessions(cluster, traffic):
    open_mixed_flows(traffic)
    node = cluster.describe_node("shard-0")
    config_file = Path(node["config_file"])
    original = config_file.read_text()
    epochs = get_epochs(cluster)

    config_file.write_text(original + "\n[timeouts]\nudp = 5\n")
    for command in (["shard", "check", "--config", config_file], ["reload", "shard-0"]):
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and "timeouts.udp" in result.stdout + result.stderr
    os.kill(node["pid"], signal.SIGHUP)
    wait_until(lambda: Path(node["log_file"]).read_text().count("timeouts.udp") == 2,
               "the shard has logged both failed reloads")

    config_file.write_text(original.replace("198.18.0.0/28", "198.18.9.0/28"))
    assert cluster.run("shard", "check", "--config", config_file, check=False).returncode == 1
    result = cluster.run("shard", "reload", "--config", config_file, check=False)
    assert result.returncode == 1 and "needs a restart" in result.stderr

    config_file.write_text(original + '\n[log]\nlevel = "warning"\n')
    for _ in range(10):
        assert all(row["reloaded"] for row in cluster.run_json("reload")["nodes"])
    traffic.audit_flows(allow_loss=False)
    assert get_epochs(cluster) == epochs


def test_reload_applies_blocked_destinations(cluster):
    shards = [shard["id"] for shard in cluster.get_status()["shards"]]
    for shard in shards:
        path = Path(cluster.describe_node(shard)["config_file"])
        path.write_text('blocked_destinations = ["203.0.113.9/32"]\n' + path.read_text())
    cluster.run_in("vm-1-0", "ping", "-nc1", "203.0.113.9")
    cluster.run("reload", *shards)
    cluster.get_status()  # Each worker answers after it has applied the reload.
    assert cluster.run_in("vm-1-0", "ping", "-nc1", "-W1", "203.0.113.9", check=False).returncode
    cluster.run_in("vm-1-0", "ping", "-nc1", "203.0.113.8")


def test_moved_vm_keeps_its_flows_and_failed_move_changes_nothing(cluster, traffic):
    traffic.open_flows(40)
    vm = cluster.description["vms"][0]

    result = cluster.run("vm", "move", vm["id"], "--host=host-9", check=False)
    assert result.returncode == 1 and "stays on host-0" in result.stderr
    result = cluster.run("vm", "attach", 7, "--host=host-1", "--device=tun7",
                         "--tenant", vm["tenant"], "--address", vm["address"], check=False)
    assert result.returncode == 1 and f"VM {vm['id']} is attached" in result.stderr
    traffic.audit_flows()

    cluster.run("vm", "move", vm["id"], "--host=host-1")
    hosts = [row["host"] for row in cluster.run_json("vm", "list")["vms"] if row["id"] == vm["id"]]
    assert hosts == ["host-1"]
    cluster.crash_node("host-0")
    traffic.audit_flows([flow for flow in traffic.flows if flow.vm == vm["name"]])


def test_events_show_a_takeover(cluster):
    buddy = cluster.get_status()["slices"][0]["buddy"]
    cluster.crash_node("shard-0")
    cluster.wait_until_healthy(without=["shard-0"])
    result = cluster.run_json("events", "--limit=1000")
    assert (buddy, "takeover") in [(event["node"], event["name"]) for event in result["events"]]
    assert list(result["errors"]) == ["shard-0"]


def test_status_shows_the_version_of_each_running_node(cluster):
    version = cluster.run("--version").stdout.split()[1]
    cluster.crash_node("host-1")
    rows = [line.split() for line in cluster.run("status").stdout.splitlines()]
    names = {row[0] for row in rows if version in row}
    assert {"shard-0", "router-0", "host-0"} <= names and "host-1" not in names
    assert cluster.get_node_status("router-0")["version"] == version


def test_idle_time_covers_the_packets_of_the_fast_path(cluster, traffic):
    traffic.open_flows(8, interval_s=0.1)
    wait_until(lambda: 8 == sum(row["age_s"] >= 3 and row["idle_s"] == 0
                                for row in cluster.run_json("session", "list")["sessions"]),
               "sessions of 3 s are not idle", 10)
