"""The flows that each VM opens."""

import random
from typing import Iterator, NamedTuple, Optional, Sequence

from audit.plan import CAPPED_TENANT, FLOODING_TENANT, SERVER_ADDRESSES, SESSION_CAP, Plan

_LONG_KINDS = (8 * ["udp_busy"] + ["tcp_bulk"] + 4 * [
    "udp_inbound", "udp_outbound", "udp_idle", "udp_idle", "tcp_busy", "tcp_idle", "tcp_idle",
    "tcp_silent", "tcp_silent", "tcp_client_half_closed", "tcp_server_half_closed",
    "udp_sparse_inbound", "udp_sparse_outbound"])
_SHORT_KINDS = ["tcp_silent", "tcp_silent", "tcp_busy", "tcp_client_abort", "tcp_server_abort",
                "tcp_client_half_closed", "tcp_server_half_closed"]
_ABORTED_KINDS = ["tcp_client_abort", "tcp_server_abort", "tcp_busy_server_abort"]


class Arrival(NamedTuple):
    time: float
    end_time: float
    kind: str
    server_address: str


def list_arrivals(plan: Plan, tenant: int, host: int) -> list[Arrival]:
    """Sorted by time. Tenants with the same workload get the same list, and so the same tuples."""
    generator = random.Random(f"workload {plan.seed} {host}")

    def generate(kinds: Sequence[str], rate: float, lifetime_s: Optional[tuple[float, float]],
                 start_time: float = plan.start_time, end_time: float = plan.fault_end_time + 5,
                 addresses: Sequence[str] = tuple(SERVER_ADDRESSES)) -> Iterator[Arrival]:
        """A Poisson process. Flows with no `lifetime_s` are permanent."""
        time = start_time
        while (time := time + generator.expovariate(rate)) < end_time:
            flow_end_time = time + generator.uniform(*lifetime_s) if lifetime_s else plan.close_time
            if time < plan.audit_time < flow_end_time:
                flow_end_time = plan.close_time
            yield Arrival(time, flow_end_time, generator.choice(kinds), generator.choice(addresses))

    if tenant == CAPPED_TENANT:
        return sorted([
            *generate(["udp_silent", "udp_inbound"], 6, (0, 4)),
            *generate(["udp_inbound"], SESSION_CAP, (2, 2), plan.refill_time,
                      plan.refill_time + 1)])
    if tenant == FLOODING_TENANT:
        return list(generate(["udp_silent", "udp_silent", "tcp_silent"], 40, (0, 0.2),
                             addresses=SERVER_ADDRESSES[:1]))
    burst = Arrival(plan.start_time, plan.close_time, "tcp_burst",
                    generator.choice(SERVER_ADDRESSES))
    return sorted([
        *generate(_LONG_KINDS, 30, None, end_time=plan.start_time + 2),
        *([burst] if plan.has_bursts else []),
        *generate(["tcp_bulk"], 0.5, (2, 6)),
        *generate(_ABORTED_KINDS, 2, (2, 9), end_time=plan.fault_end_time),
        *generate(_LONG_KINDS, 2, (8, 20)),
        *generate(["udp_inbound"], 6, (4.5, 5)),
        *generate(_SHORT_KINDS, 12, (0.05, 1))])
