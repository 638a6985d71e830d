"""The parameters and schedule on which all processes of a run agree without communicating."""

import dataclasses
import json
from pathlib import Path

HOST_COUNT = 2
SERVER_ADDRESSES = [f"203.0.113.{index}" for index in range(10, 58)]
SERVER_PORT = 5000

# The first two tenants open flows with identical addresses and ports.
DEFAULT_TENANT = 1
SHORT_TIMEOUT_TENANT = 2
CAPPED_TENANT = 3
FLOODING_TENANT = 4
TENANTS = (DEFAULT_TENANT, SHORT_TIMEOUT_TENANT, CAPPED_TENANT, FLOODING_TENANT)
SESSION_CAP = 60
FAIR_SHARE_ALPHA = 8
FIRST_PORT = 2000

UDP_TIMEOUT_S = 12
DEFAULT_TCP_TIMEOUT_S = 7440
SHORT_TCP_TIMEOUT_S = 30
TCP_OPENING_TIMEOUT_S = 5
FINAL_TIMEOUT_S = 2
LEASE_S = 2  # Only in a run with a short lease.
MAX_EXPIRY_DELAY_S = 10  # What a longer lease adds to an idle timeout after a replica's loss.
QUARANTINE_S = 5
SAME_REMOTE_QUARANTINE_S = 8

NODE_SETTINGS = {
    "timeouts.udp": f"{UDP_TIMEOUT_S}s",
    "timeouts.tcp_established": f"{DEFAULT_TCP_TIMEOUT_S}s",
    "timeouts.tcp_opening": f"{TCP_OPENING_TIMEOUT_S}s",
    "timeouts.tcp_closed": "1s",
    "timeouts.port_quarantine": f"{QUARANTINE_S}s",
    "timeouts.port_quarantine_same_remote": f"{SAME_REMOTE_QUARANTINE_S}s",
    "failover.hold_down": "2s",
    "failover.max_hold_down": "8s",
    "ports.first": str(FIRST_PORT),
    "ports.fair_share_alpha": str(FAIR_SHARE_ALPHA),
}


@dataclasses.dataclass(frozen=True)
class Plan:
    """All times are Unix seconds."""

    seed: int
    start_time: float
    duration_s: float
    clock_error_s: float = 0.0  # The largest difference between two machines' clocks.
    has_bursts: bool = True  # They saturate a network below 1 Gbit/s, which then loses packets.
    has_short_lease: bool = False  # Whether failover.lease is LEASE_S instead of its default.

    @property
    def expiry_delay_s(self) -> float:
        return LEASE_S if self.has_short_lease else MAX_EXPIRY_DELAY_S

    @property
    def fault_end_time(self) -> float:
        """Every fault has ended."""
        return self.start_time + self.duration_s

    @property
    def audit_time(self) -> float:
        """The server sends a request on every permanent flow, after a silence of both sides."""
        return self.fault_end_time + 10

    @property
    def close_time(self) -> float:
        """The permanent flows close."""
        return self.audit_time + 5

    @property
    def expiry_time(self) -> float:
        """Every idle timeout becomes FINAL_TIMEOUT_S."""
        return self.close_time + 3

    @property
    def refill_time(self) -> float:
        """No session remains, and CAPPED_TENANT opens more flows than its cap."""
        return self.expiry_time + 8

    @property
    def stop_time(self) -> float:
        return self.refill_time + 4

    def get_idle_timeout_s(self, tenant: int, protocol: str, time: float) -> float:
        if time >= self.expiry_time:
            return FINAL_TIMEOUT_S
        if protocol == "udp":
            return UDP_TIMEOUT_S
        return SHORT_TCP_TIMEOUT_S if tenant == SHORT_TIMEOUT_TENANT else DEFAULT_TCP_TIMEOUT_S


def write_plan(plan: Plan, directory: Path) -> None:
    (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(plan)))


def read_plan(directory: Path) -> Plan:
    return Plan(**json.loads((directory / "plan.json").read_text()))
