"""The command line. `run` does everything on one machine; the other commands are its parts."""

import argparse
import asyncio
import contextlib
import random
import resource
import signal
import sys
import tempfile
from pathlib import Path

from audit.history import History
from audit.local_run import record_local_run
from audit.observer import observe_cluster
from audit.plan import HOST_COUNT, TENANTS, read_plan
from audit.records import Recorder, read_records
from audit.report import print_report
from audit.traffic.client import Client
from audit.traffic.server import Server
from harness.cluster import Cluster

_MIN_DURATION_S = 20
_MAX_DURATION_S = 3600


def parse_duration(text: str) -> float:
    duration_s = float(text.removesuffix("s"))
    if not _MIN_DURATION_S <= duration_s <= _MAX_DURATION_S:
        raise argparse.ArgumentTypeError(
            f"{text} is not from {_MIN_DURATION_S} to {_MAX_DURATION_S} s")
    return duration_s


def parse_new_directory(text: str) -> Path:
    if Path(text).exists():
        raise argparse.ArgumentTypeError(f"{text} already exists")
    return Path(text).resolve()


def run_locally(arguments: argparse.Namespace) -> None:
    arguments.directory = arguments.directory or Path(tempfile.mkdtemp(prefix="shardnat-audit-"))
    arguments.directory.mkdir(parents=True, exist_ok=True)
    print(f"Seed {arguments.seed}. The records and logs go to {arguments.directory}.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Brings the cluster down.
    record_local_run(arguments.seed, arguments.fabric, arguments.duration, arguments.short_lease,
                     arguments.directory)
    check_records(arguments)


def run_client(arguments: argparse.Namespace) -> None:
    plan = read_plan(arguments.directory)
    name = f"vm-{arguments.tenant}-{arguments.host}"
    with contextlib.closing(Recorder(arguments.directory, name)) as recorder:
        asyncio.run(Client(plan, arguments.tenant, arguments.host, recorder).run())


def run_server(arguments: argparse.Namespace) -> None:
    with contextlib.closing(Recorder(arguments.directory, "server")) as recorder:
        asyncio.run(Server(read_plan(arguments.directory), recorder).run())


def run_observer(arguments: argparse.Namespace) -> None:
    with contextlib.closing(Recorder(arguments.directory, "observer")) as recorder:
        observe_cluster(Cluster(arguments.state_dir), read_plan(arguments.directory), recorder)


def check_records(arguments: argparse.Namespace) -> None:
    history = History(read_plan(arguments.directory), read_records(arguments.directory))
    if violation_count := print_report(history):
        sys.exit(f"Violations: {violation_count}. The records are in {arguments.directory}.")
    print("No violation.")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record and check a run on a local cluster")
    run.set_defaults(function=run_locally)
    run.add_argument("--seed", type=int, default=random.randrange(10**9),
                     help="selects the topology, flows and faults (default: random)")
    run.add_argument("--fabric", choices=("router", "bgp"), default="router",
                     help="of the local cluster (default: router)")
    run.add_argument("--duration", type=parse_duration, default=120, metavar="SECONDS",
                     help="of the fault phase; the final checks add 40 s (default: 120)")
    run.add_argument("--short-lease", action="store_true",
                     help="a lease of 2 s, which faults outlast, and for most seeds one buddy for "
                          "each shard (default: the default lease and buddies)")
    run.add_argument("--output-directory", dest="directory", type=parse_new_directory,
                     help="a new directory for the records and logs (default: a temporary one)")

    for name, function, description in (
            ("client", run_client, "open and record one VM's flows"),
            ("server", run_server, "serve and record all flows"),
            ("observer", run_observer, "configure the tenants and record the status"),
            ("check", check_records, "check the records")):
        command = commands.add_parser(name, help=description)
        command.set_defaults(function=function)
        command.add_argument("directory", type=Path, help="holds plan.json and the records")
    commands.choices["client"].add_argument("--tenant", type=int, choices=TENANTS, required=True)
    commands.choices["client"].add_argument("--host", type=int, choices=range(HOST_COUNT),
                                            required=True)
    commands.choices["observer"].add_argument("--state-dir", type=Path, required=True)
    return parser.parse_args()


def main() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    arguments = parse_arguments()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
