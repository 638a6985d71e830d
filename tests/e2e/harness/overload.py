"""Runs of the workload that overloads CPU-limited shards."""

import json
from pathlib import Path

from harness.cluster import BINARY, REPOSITORY, Json, run_command

WORKLOAD = REPOSITORY / "workloads/cpu-overload.toml"


def run_load(workload: Path, directory: Path, *overrides: str) -> Json:
    """Returns the report of the one run, with the report's `failed_bounds`."""
    result = run_command(BINARY, "load", workload, "--tier=strict", "--json", "--shard-workers=1",
                         "--state-dir", directory / "cluster",
                         *(f"--override={override}" for override in overrides),
                         cwd=directory, check=False)
    assert result.stdout, result.stderr
    report = json.loads((directory / f"load-reports/{workload.stem}.json").read_text())
    return {**report["runs"][0], "failed_bounds": report["failed_bounds"]}
