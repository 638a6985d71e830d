"""`shardnat load` on the routed data path."""

from harness.cluster import BINARY, run_command
from test_load import SMOKE_WORKLOAD, check_report


def test_smoke_workload_loses_no_packet(tmp_path):
    metrics = check_report(run_command(
        BINARY, "load", SMOKE_WORKLOAD, "--set=data_path=routed", "--tier=strict", "--json",
        "--state-dir", tmp_path / "cluster", cwd=tmp_path, check=False))
    assert metrics["lost_packet_count"] == 0
    assert metrics["route_change_count"] > 0
    assert metrics["added_shard_share_ratio"] > 0


def test_unsupported_route_delay_is_refused(tmp_path):
    result = run_command(BINARY, "load", SMOKE_WORKLOAD, "--set=data_path=routed",
                         "--override=topology.route_propagation_ms=50", cwd=tmp_path, check=False)
    assert result.returncode == 1
    assert "route_propagation_ms must be 0 on the routed data path" in result.stderr
