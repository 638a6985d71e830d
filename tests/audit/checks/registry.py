"""Every check, with the promise that it belongs to."""

from typing import Callable, Iterator

from audit.checks import (admission, billing, connections, delivery, placement, ports, refusals,
                          replication, validity)
from audit.checks.violation import Violation
from audit.history import History

CHECKS: list[tuple[str, Callable[[History], Iterator[Violation]]]] = [
    ("run", validity.check_run_validity),
    ("P0", connections.check_socket_errors),
    ("P0", connections.check_public_endpoint_stability),
    ("P0", connections.check_payloads),
    ("P0", connections.check_recipients),
    ("P0", connections.check_final_audit),
    ("P1", delivery.check_stalls),
    ("P1", replication.check_recovery),
    ("P1", replication.check_slice_records),
    ("P2", ports.check_port_reuse),
    ("P3", delivery.check_packet_loss),
    ("P3", placement.check_draining_shards),
    ("P3", placement.check_added_shards),
    ("P3", placement.check_closed_sessions),
    ("P3", placement.check_session_expiry),
    ("P4", replication.check_isolated_admission),
    ("P4", replication.check_refusal_counters),
    ("P4", refusals.check_refusal_totals),
    ("P5", admission.check_session_cap),
    ("P6", admission.check_new_flows),
    ("P6", ports.check_port_release),
    ("log", ports.check_attribution),
    ("API", billing.check_usage_cursor),
]
