"""Short, repeated pauses of every shard make no old packet and few copies of any."""

import json
import tomllib

from harness.cluster import BINARY, REPOSITORY, run_command

WORKLOAD = REPOSITORY / "workloads/repeated-pauses.toml"


def test_repeated_pauses_of_every_shard_misdeliver_nothing_and_make_few_copies(tmp_path):
    result = run_command(BINARY, "load", WORKLOAD, "--tier=strict",
                         "--set=ports.last=1151", "--json", "--state-dir",
                         tmp_path / "cluster", cwd=tmp_path, check=False)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert report["failed_bounds"] == [], result.stdout
    assert report["metrics"]["route_change_count"] > 0
    # Only a router and a relaying buddy retain a packet, and each replays it at most once.
    measure_s = tomllib.loads(WORKLOAD.read_text())["phases"]["measure_s"]
    packet_count = report["metrics"]["packets_per_s"] * measure_s
    assert 0 < report["metrics"]["duplicate_packet_count"] <= 2 * packet_count
