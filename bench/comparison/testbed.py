"""Network namespaces with no route out, and the processes in them."""

import contextlib
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from .addresses import GATEWAY_MAC_ADDRESS, NEIGHBOR_MAC_ADDRESS

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
# That of a shardnat node by default. Every other thread of a benchmark gets the same.
NICE = -10


class BenchmarkError(Exception):
    """A failure whose message is complete without a traceback."""


def run_command(*arguments: object, standard_input: str = "") -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True)
    if result.returncode != 0:
        raise BenchmarkError(f"{' '.join(command)} failed: {result.stderr or result.stdout}")
    return result.stdout


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 30) -> None:
    """Treats a BenchmarkError from `condition` as false until the timeout."""
    deadline = time.monotonic() + timeout_s
    last_error = ""
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except BenchmarkError as error:
            last_error = f": {error}"
        time.sleep(0.05)
    raise BenchmarkError(f"timed out after {timeout_s} s waiting for {description}{last_error}")


class Namespace:
    def __init__(self, name: str) -> None:
        self.name = name
        self.path = f"/run/netns/{name}"

    def run(self, *arguments: object, standard_input: str = "") -> str:
        return run_command("ip", "netns", "exec", self.name, *arguments,
                           standard_input=standard_input)

    def run_ip_commands(self, commands: Iterable[str]) -> None:
        run_command("ip", "-n", self.name, "-batch", "-", standard_input="\n".join(commands))

    def set_sysctls(self, values: dict[str, int]) -> None:
        self.run("sysctl", "-w", *(f"{key}={value}" for key, value in values.items()))


def connect_namespaces(first: Namespace, first_address: str, second: Namespace,
                       second_address: str, device: str, queue_counts: tuple[int, int] = (1, 1)
                       ) -> None:
    """Adds a veth pair named `device` at both ends, with a route to the other end's address."""
    first_count, second_count = queue_counts  # Of each end's receive queues.
    first.run_ip_commands([
        f"link add {device} address {GATEWAY_MAC_ADDRESS} numrxqueues {first_count} "
        f"numtxqueues {second_count} type veth peer name {device} address {NEIGHBOR_MAC_ADDRESS} "
        f"numrxqueues {second_count} numtxqueues {first_count} netns {second.name}"])
    for namespace, local, remote, remote_mac_address in (
            (first, first_address, second_address, NEIGHBOR_MAC_ADDRESS),
            (second, second_address, first_address, GATEWAY_MAC_ADDRESS)):
        namespace.run_ip_commands([
            f"address add {local} peer {remote} dev {device}",
            f"link set {device} up",
            f"neighbor add {remote} lladdr {remote_mac_address} dev {device}"])


class Testbed:
    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self._cleanup = cleanup
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[str]] = {}

    def add_namespace(self, name: str) -> Namespace:
        namespace = Namespace(f"shardnat-bench-{os.getpid()}-{self.directory.name}-{name}")
        run_command("ip", "netns", "add", namespace.name)
        self._cleanup.callback(run_command, "ip", "netns", "delete", namespace.name)
        namespace.set_sysctls({"net.ipv6.conf.default.disable_ipv6": 1,
                               "net.ipv4.conf.all.rp_filter": 0,
                               "net.ipv4.conf.default.rp_filter": 0})
        namespace.run_ip_commands(["link set lo up"])
        return namespace

    def start_process(self, name: str, namespace: Namespace, arguments: Sequence[object],
                      has_pipes: bool = False) -> subprocess.Popen[str]:
        command = ["nsenter", f"--net={namespace.path}", "setpriv", "--pdeathsig", "KILL",
                   "nice", "-n", str(NICE - os.nice(0)), *map(str, arguments)]
        with open(self.directory / f"{name}.log", "w") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log, stderr=log, text=True,
                start_new_session=True)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        if (session_nice := Path(f"/proc/{process.pid}/autogroup")).exists():
            session_nice.write_text(str(NICE))
        self.processes[name] = process
        return process

    def add_cleanup(self, function: Callable[..., object], *arguments: object) -> None:
        self._cleanup.callback(function, *arguments)

    def format_log_tails(self) -> str:
        return "".join(f"\n{path.stem}: {line}" for path in sorted(self.directory.glob("*.log"))
                       for line in path.read_text(errors="replace").splitlines()[-5:])


@contextlib.contextmanager
def open_testbed() -> Iterator[Testbed]:
    """Ends every process and deletes every namespace on exit."""
    with contextlib.ExitStack() as cleanup:
        testbed = Testbed(cleanup)
        try:
            yield testbed
        except BenchmarkError as error:
            raise BenchmarkError(f"{error}{testbed.format_log_tails()}") from error
