"""`shardnat load` on real processes."""

import json
import re
import signal
import subprocess
import tomllib

from harness.cluster import BINARY, REPOSITORY, SMALL_TABLE_SETTINGS, run_command

SMOKE_WORKLOAD = REPOSITORY / "workloads/smoke.toml"
INVALID_RUN_EXIT_CODE = 3
TABLE_OPTIONS = [f"--set={key}={value}" for key, value in SMALL_TABLE_SETTINGS.items()]
# Lasts until the sessions that were idle at a final crash must be gone, 17.5 s after it.
LONG_AUDIT_OPTION = "--override=phases.audit_s=17"


def check_report(result, bounds_of_valid_runs=frozenset()):
    """Requires that no bound failed, and returns the metrics."""
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    waived_bounds = set() if report["valid"] else bounds_of_valid_runs
    assert set(report["failed_bounds"]) <= waived_bounds, result.stdout
    # A busy machine may delay the generator. That is reported, and cannot hide a violation.
    for reason in report["runs"][0]["invalid_reasons"]:
        assert "ms late" in reason or "the generator offered" in reason
    assert result.returncode == (
        1 if report["failed_bounds"] else 0 if report["valid"] else INVALID_RUN_EXIT_CODE)
    assert report["metrics"]["new_flows_per_s"] > 100
    return report["metrics"]


def write_workload(path, events):
    """The smoke workload with other events."""
    text = SMOKE_WORKLOAD.read_text()
    path.write_text(text[:text.index("[[events]]")] + events + "\n"
                    + text[text.index("[pass.brief]"):])
    return path


def test_smoke_workload_keeps_the_promises(tmp_path):
    metrics = check_report(run_command(BINARY, "load", SMOKE_WORKLOAD, "--tier=strict", "--json",
                                       "--state-dir", tmp_path / "cluster", *TABLE_OPTIONS,
                                       cwd=tmp_path, check=False))
    assert metrics["route_change_count"] > 0
    assert metrics["lost_packet_count"] == 0
    assert metrics["inbound_stall_ms"] > 0
    assert metrics["added_shard_share_ratio"] > 0
    assert "add_shard shard-3" in (tmp_path / "load-reports/smoke.html").read_text()


def test_router_with_slow_links_to_the_shards_is_avoided(tmp_path):
    metrics = check_report(run_command(BINARY, "load", REPOSITORY / "workloads/slow-router.toml",
                                       "--tier=strict", "--json", "--state-dir",
                                       tmp_path / "cluster", *TABLE_OPTIONS, cwd=tmp_path,
                                       check=False))
    assert metrics["lost_packet_count"] < metrics["packets_per_s"] / 2


def test_slow_announcements_and_a_killed_process_lose_no_packet(tmp_path):
    workload = write_workload(tmp_path / "kill.toml",
                              "[[events]]\nat_s = 1\naction = 'crash'\ntarget = 'shard:0'\n")
    metrics = check_report(run_command(
        BINARY, "load", workload, "--tier=strict", "--json", "--override=phases.measure_s=3",
        "--override=topology.route_propagation_ms=50", "--state-dir", tmp_path / "cluster",
        *TABLE_OPTIONS, LONG_AUDIT_OPTION, cwd=tmp_path, check=False))
    assert metrics["route_change_count"] > 0
    assert metrics["lost_packet_count"] == 0


def test_dead_host_agents_lose_no_packet(tmp_path):
    workload = write_workload(
        tmp_path / "agents.toml",
        "[[events]]\nat_s = 0\naction = 'restart_hosts'\ntarget = 'hosts:0.5'\nduration_s = 4\n")
    metrics = check_report(run_command(
        BINARY, "load", workload, "--tier=strict", "--json", "--override=phases.measure_s=5",
        "--state-dir", tmp_path / "cluster", *TABLE_OPTIONS, cwd=tmp_path, check=False))
    assert metrics["lost_packet_count"] == 0


def test_larger_running_cluster_is_reported_and_gets_a_new_shard(start_cluster, tmp_path):
    cluster = start_cluster(shards=4, routers=3, addresses_per_shard=8)
    # The workload has 3 shards, 2 routers and 4 addresses per shard. Its shard:3 is a spare.
    workload = write_workload(tmp_path / "add.toml", "".join(
        f"[[events]]\nat_s = 0\naction = 'add_shard'\ntarget = 'shard:{index}'\n"
        for index in (3, 0)))
    result = cluster.run("load", workload, "--tier=brief", "--override=phases.measure_s=3",
                         "--json", cwd=tmp_path, check=False)
    run = json.loads(result.stdout)["runs"][0]
    assert [shard["state"] for shard in cluster.get_status()["shards"]] == 5 * ["active"]
    assert run["topology"] == {"shard_count": 4, "router_count": 3, "public_address_count": 32}
    assert run["events"][0]["description"] == "add_shard shard-4"
    assert run["examples"]["failed_operation_count"] == [
        "add_shard shard-0: shard-0 is already a member of the cluster"]
    assert result.returncode == 1


def test_loss_of_both_replicas_on_a_running_cluster_fails_the_run(start_cluster, tmp_path):
    cluster = start_cluster(shards=3)
    workload = write_workload(tmp_path / "double.toml", "".join(
        f"[[events]]\nat_s = 1\naction = 'crash'\ntarget = '{target}'\nsilent = true\n"
        "restart_after_s = 1\n"
        for target in ("shard:0", "buddy_of:shard:0")))
    result = cluster.run("load", workload, "--tier=brief", "--override=phases.measure_s=6",
                         "--json", cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert {"max_broken_flow_count", "max_lost_mapping_count"} <= set(
        json.loads(result.stdout)["failed_bounds"])
    cluster.wait_until_healthy()


def rehearse(tmp_path, events, *options):
    workload = write_workload(tmp_path / "parts.toml", events)
    return run_command(REPOSITORY / "scripts/load-rehearsal", workload, tmp_path / "rehearsal",
                       "--binary", BINARY, "--json", *TABLE_OPTIONS, *options, check=False)


def test_parts_keep_the_promises_through_a_cut_and_the_loss_of_a_failure_domain(tmp_path):
    result = rehearse(
        tmp_path,
        "[[events]]\nat_s = 1\naction = 'partition'\nsource = 'busiest_shard'\n"
        "destination = 'all_shards'\nbidirectional = true\nduration_s = 3\n"
        "[[events]]\nat_s = 10\naction = 'crash'\ntarget = 'machine_of:shard:3'\nsilent = true\n",
        "--tier=strict", "--override=topology.shard_count=4",
        "--override=topology.spare_shard_count=0", "--override=phases.measure_s=11",
        "--shards-per-part=1", "--parts-per-domain=2", "--trace", LONG_AUDIT_OPTION)
    metrics = check_report(result)
    run = json.loads(result.stdout)["runs"][0]
    assert run["events"][1]["description"] == "crash 2 shard nodes"
    assert "owner" in {entry["failed_replica"] for entry in run["events"][1]["slices"]}
    # Each slice has one address, and none is short of ports.
    for metric in ("first_packet_wait_ms", "inbound_stall_ms", "outbound_stall_ms"):
        assert re.search(r"home ([\d.]+) .* live as \1:", run["examples"][metric][0])
    # The isolated shard refuses flows, unless its buddy wrote to etcd first. Then its four slices
    # changed their owner, besides the eight of the crash.
    assert metrics["refused_packet_count"] > 0 or metrics["owner_change_count"] >= 12
    assert metrics["route_change_count"] > 0
    assert metrics["clock_error_ms"] > 0
    breakdown = run_command(REPOSITORY / "scripts/load-breakdown", "--steady", "1", "3",
                            *(tmp_path / "rehearsal").glob("*.jsonl")).stdout
    assert re.search(r"\| crash 2 shard nodes .*: traffic resumes, ms \| [1-9]", breakdown)
    assert re.search(r"\| shard: counters.session_created/s \| [1-4] \| [1-9]", breakdown)


def test_parts_with_host_processes_leave_a_lost_router_and_shard(tmp_path):
    metrics = check_report(rehearse(
        tmp_path, "".join(
            f"[[events]]\nat_s = {time_s}\naction = 'crash'\ntarget = '{target}'\nsilent = true\n"
            for time_s, target in ((0, "router:0"), (2, "shard:0"))),
        "--tier=brief", "--override=phases.measure_s=4", "--host-processes", LONG_AUDIT_OPTION))
    host_count = tomllib.loads(SMOKE_WORKLOAD.read_text())["topology"]["host_count"]
    assert len(list(tmp_path.glob("rehearsal/*-logs/host-*.log"))) == host_count
    assert run_command("pgrep", "-f", tmp_path / "rehearsal", check=False).stdout == ""
    assert metrics["leftover_session_count"] == 0
    assert metrics["session_count"] > 100
    assert metrics["inbound_stall_ms"] > 100, "replies went to the router until BFD noticed"


def test_stalled_machines_move_no_slice_and_duplicate_few_packets(tmp_path):
    result = run_command(REPOSITORY / "scripts/load-rehearsal",
                         REPOSITORY / "workloads/stalled-machines.toml", tmp_path / "rehearsal",
                         "--binary", BINARY, "--json", *TABLE_OPTIONS, "--shards-per-part=1",
                         "--tier=strict", check=False)
    # If the test's own machine stalled too, the nodes' stalls were longer than the bounds assume.
    # That can cause a takeover, but no loss.
    stall_bounds = {"max_owner_change_count", "max_duplicate_packet_fraction"}
    assert check_report(result, bounds_of_valid_runs=stall_bounds)["route_change_count"] > 0


def test_error_of_one_part_ends_all_parts(tmp_path):
    result = rehearse(tmp_path, "", "--set=colour=1")
    assert result.returncode == 1
    assert "unknown key 'colour'" in result.stderr


def test_host_processes_cannot_be_targets_of_events(tmp_path):
    result = run_command(BINARY, "load", REPOSITORY / "workloads/crashes.toml", "--host-processes",
                         cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert "no event can select hosts" in result.stderr


def test_interrupt_removes_the_cluster(tmp_path, cleanup):
    state_directory = tmp_path / "cluster"
    cleanup.callback(run_command, BINARY, "cluster", "down", "--state-dir", state_directory,
                     check=False)
    command = [BINARY, "load", SMOKE_WORKLOAD, "--state-dir", state_directory, *TABLE_OPTIONS]
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        assert any("ready" in line for line in process.stderr)
        process.send_signal(signal.SIGTERM)
        assert process.wait(30) == -signal.SIGTERM
    assert [path.name for path in state_directory.iterdir()] == ["logs"]


def test_unknown_key_is_refused_before_anything_starts(tmp_path):
    result = run_command(BINARY, "load", SMOKE_WORKLOAD, "--override=probes.colour=1",
                         cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert "unknown key 'probes.colour'" in result.stderr
    assert not list(tmp_path.iterdir())
