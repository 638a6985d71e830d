"""The command line of scripts/bench."""

import argparse
import itertools
import json
import logging
import os
import signal
import statistics
import sys
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from .accounting import measure_accounting
from .buddy_layout import measure_buddy_layout
from .cases import (Case, Figures, list_overhead_cases, list_peer_cases, list_scaling_cases,
                    measure_connection_overload, measure_memory, measure_overload)
from .failover import measure_peer_failover, measure_shardnat_failover
from .host_cases import list_host_cases
from .peak_faults import measure_workload
from .shardnat_gateway import SHARDNAT, ClusterOptions
from .streams import list_stream_sides
from .testbed import BenchmarkError
from .worker_rate import list_worker_cases

Row = dict[str, Any]

FAILURE_METRICS = ("failed_checks", "invalid_reasons", "neighbor_lost_count")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/bench", description="Runs the benchmarks of docs/performance.md.")
    parser.add_argument("suite", choices=["peer", "scaling", "workers", "overhead", "streams",
                                          "host", "failover", "buddies", "overload", "flood",
                                          "memory", "accounting"])
    parser.add_argument("--json", action="store_true", help="print JSON instead of a table")
    parser.add_argument("--case", action="append", help="run only this case of the suite")
    parser.add_argument("--runs", type=int, choices=range(1, 21), default=3, metavar="1..20",
                        help="alternating runs of each side (default: 3)")
    parser.add_argument("--shards", type=int, choices=range(2, 17), default=2, metavar="2..16",
                        help="the number of shards (default: 2)")
    parser.add_argument("--no-flow-log", action="store_true", help="write no flow log")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a setting for every shardnat node")
    parser.add_argument("--binary", type=Path, default=SHARDNAT, metavar="FILE",
                        help="for streams and host: another build of shardnat")
    parser.add_argument("--verbose", action="store_true", help="log every trial")
    parser.add_argument("--workload", type=Path, metavar="FILE",
                        help="for failover: this workload instead of one crash under light load; "
                        "run N has seed N")
    arguments = parser.parse_args()
    if arguments.workload and not (arguments.suite == "failover" and arguments.workload.is_file()):
        parser.error("--workload needs the suite failover and an existing file")
    return arguments


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 1000 else f"{value:.3g}"


def run_alternately(name: str, sides: Mapping[str, Callable[[], Figures]],
                    run_count: int) -> dict[str, list[Figures]]:
    runs: dict[str, list[Figures]] = {side: [] for side in sides}
    for run_number in range(1, run_count + 1):
        for side, measure in sides.items():
            runs[side].append(measure())
            logging.info("%s, %s, run %d of %d: %s", name, side, run_number, run_count, ", ".join(
                f"{key} {format_number(value)}" for key, value in runs[side][-1].items()))
    return runs


def summarize_metric(name: str, metric: str, runs: dict[str, list[Figures]]) -> Row:
    """Returns each side's median and single values, and the ratio if two sides have the metric."""
    values = {side: [figures[metric] for figures in side_runs if metric in figures]
              for side, side_runs in runs.items() if metric in side_runs[0]}
    medians = {side: statistics.median(side_values) for side, side_values in values.items()}
    numerator, *others = medians.values()
    ratio = numerator / others[0] if others and others[0] else None
    return {"name": name, **medians, "ratio": ratio, "metric": metric, "runs": values}


def run_cases(cases: list[Case], names: list[str] | None, run_count: int) -> list[Row]:
    known_names = [case.name for case in cases]
    if unknown_names := set(names or []) - set(known_names):
        raise BenchmarkError(f"unknown case {min(unknown_names)}; expected one of: "
                             + ", ".join(known_names))
    return [summarize_metric(case.name, case.metric,
                             run_alternately(case.name, case.sides, run_count))
            for case in cases if not names or case.name in names]


def run_suite(arguments: argparse.Namespace) -> list[Row]:
    options = ClusterOptions(shard_count=arguments.shards, has_flow_log=not arguments.no_flow_log,
                             settings=arguments.set)
    case_lists = {"peer": list_peer_cases, "scaling": list_scaling_cases,
                  "workers": list_worker_cases, "overhead": list_overhead_cases}
    if arguments.suite in case_lists:
        return run_cases(case_lists[arguments.suite](options), arguments.case, arguments.runs)
    if arguments.suite == "host":
        return run_cases(list_host_cases(arguments.binary, arguments.set), arguments.case,
                         arguments.runs)
    sides_by_suite: dict[str, dict[str, Callable[[], Figures]]] = {
        "streams": list_stream_sides(arguments.binary, arguments.set),
        "failover": {"shardnat": partial(measure_shardnat_failover, options),
                     "peer": measure_peer_failover},
        "buddies": {side: partial(measure_buddy_layout,
                                  [*arguments.set, f"failover.spread_buddies={value}"],
                                  itertools.count(1))
                    for side, value in (("spread", "true"), ("one_buddy", "false"))},
        "overload": {"shardnat": partial(measure_overload, options)},
        "flood": {"shardnat": partial(measure_connection_overload, options)},
        "memory": {"shardnat": partial(measure_memory, options)},
        "accounting": {"spinner": measure_accounting}}
    sides = sides_by_suite[arguments.suite]
    if arguments.workload:
        sides = {"shardnat": partial(measure_workload, arguments.workload, arguments.set,
                                     itertools.count(1))}
    runs = run_alternately(arguments.suite, sides, arguments.runs)
    return [summarize_metric(metric, metric, runs) for metric in next(iter(runs.values()))[0]]


def print_table(rows: list[Row]) -> None:
    for row in rows:
        cells = [f"{side} {format_number(row[side])} "
                 f"({format_number(min(values))} to {format_number(max(values))})".ljust(48)
                 for side, values in row["runs"].items()]
        ratio = "" if row["ratio"] is None else f"{row['ratio']:.2f}x"
        print(f"{row['name']:28}{' '.join(cells)}{ratio}".rstrip())


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.DEBUG if arguments.verbose else logging.INFO,
                        format="%(message)s")
    if os.geteuid() != 0:
        sys.exit("scripts/bench needs root, because it creates network namespaces")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        rows = run_suite(arguments)
    except BenchmarkError as error:
        sys.exit(f"scripts/bench: {error}")
    except KeyboardInterrupt:
        sys.exit("scripts/bench: interrupted")
    if arguments.json:
        print(json.dumps({"cases": rows}))
    else:
        print_table(rows)
    for row in rows:
        if row["metric"] in FAILURE_METRICS and any(map(any, row["runs"].values())):
            sys.exit(f"scripts/bench: {row['metric']} is not 0")


if __name__ == "__main__":
    main()
