"""Observations, and the files that hold them: one JSON array per line, one file per process."""

import enum
import json
from pathlib import Path
from typing import Any, Iterator, NamedTuple, Optional, Union, get_args

UNKNOWN_FLOW_ID = 0


class Open(NamedTuple):
    """A client is about to send a flow's first packet."""
    time: float
    flow_id: int
    kind: str
    tenant: int
    host: int
    inside_port: int
    server_address: str
    is_permanent: bool


class Send(NamedTuple):
    """`time` precedes the system call. Only the server knows `public_endpoint`."""
    time: float
    flow_id: int
    side: str
    sequence: int
    public_endpoint: Optional[str]


class Receive(NamedTuple):
    """The socket of `flow_id` got a message of `message_flow_id`. UDP times are the kernel's."""
    time: float
    flow_id: int
    side: str
    sequence: int
    public_endpoint: Optional[str]
    message_flow_id: int


class SocketEvent(NamedTuple):
    """`name` is connected, connected_after_retry, fin, abort, eof, corrupt, or an errno name.

    When connect() ends, it is also syn_retransmitted, once for each retransmission.
    """
    time: float
    flow_id: int
    side: str
    name: str


class Exit(NamedTuple):
    """A client or server has finished."""
    time: float
    process: str
    max_lag_s: float  # The longest stall of its event loop.
    checksum_error_count: int = 0  # Packets that the kernel dropped in its network namespace.


class Effect(enum.StrEnum):
    """What the documentation permits during an action and the recovery from it."""
    NONE = "none"
    REFUSAL = "refusal"  # New flows may fail, and established ones stall within the limit.
    LOSS = "loss"  # Packets of established flows may be lost too, but the stall limit holds.
    OUTAGE = "outage"  # Flows may also stall without limit.


class Action(NamedTuple):
    """A fault or planned change. With `host`, its effect is limited to that host's flows."""
    time: float
    end_time: float
    name: str
    target: str
    effect: str
    host: Optional[int] = None


class Coverage(NamedTuple):
    """How often an episode reached a state that depends on timing."""
    time: float
    name: str
    occurrence_count: int


class OperatorFailure(NamedTuple):
    """A command failed, or the cluster did not become healthy."""
    time: float
    message: str


class Status(NamedTuple):
    """Part of `shardnat status`, which ran from `time` to `end_time`. Keys are ids and prefixes."""
    time: float
    end_time: float
    is_healthy: bool
    shards: dict[str, dict[str, Any]]
    slices: dict[str, dict[str, Any]]


class Whois(NamedTuple):
    """The answer of `session whois` for a time at which `flow_id` had the public endpoint."""
    time: float
    flow_id: int
    result: str
    tenant: Optional[int]
    inside_port: Optional[int]


class Session(NamedTuple):
    """A TCP session in the output of `session list`, which started at `time`."""
    time: float
    tenant: int
    host: int
    inside_port: int
    server_address: str
    state: str


class Bill(NamedTuple):
    """What a client has read from the usage cursor, and how later queries contradict it."""
    time: float
    record_count: int
    violations: list[str]


Record = Union[Open, Send, Receive, SocketEvent, Exit, Action, Coverage, OperatorFailure, Status,
               Whois, Session, Bill]
_RECORD_TYPES = {record_type.__name__: record_type for record_type in get_args(Record)}


class Recorder:
    def __init__(self, directory: Path, process: str) -> None:
        self.process = process
        self._file = (directory / f"{process}.jsonl").open("x")

    def write(self, record: Record) -> None:
        self._file.write(json.dumps([type(record).__name__, *record]) + "\n")

    def close(self) -> None:
        self._file.close()


def read_records(directory: Path) -> Iterator[Record]:
    for path in sorted(directory.glob("*.jsonl")):
        with path.open() as lines:
            for type_name, *fields in map(json.loads, lines):
                yield _RECORD_TYPES[type_name](*fields)
