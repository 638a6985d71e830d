"""What the two sides of each kind of flow do after the client's first message."""

import dataclasses
from typing import Optional

from audit.plan import SHORT_TCP_TIMEOUT_S, UDP_TIMEOUT_S

CLIENT = "client"
SERVER = "server"
SIDES = (CLIENT, SERVER)


@dataclasses.dataclass(frozen=True)
class FlowKind:
    protocol: str
    streaming_sides: tuple[str, ...] = ()  # These send every interval_s, whatever they receive.
    interval_s: float = 0.1
    idle_s: Optional[float] = None  # The server sends a request after each silence of this length.
    max_padding_size: int = 200
    half_closing_side: Optional[str] = None  # Sends its FIN after its first message.
    aborting_side: Optional[str] = None  # Ends the flow with a RST.


FLOW_KINDS = {
    "udp_busy": FlowKind("udp", SIDES, max_padding_size=1300),
    "udp_inbound": FlowKind("udp", (SERVER,), interval_s=0.5),
    "udp_outbound": FlowKind("udp", (CLIENT,), interval_s=0.5),
    "udp_sparse_inbound": FlowKind("udp", (SERVER,), interval_s=UDP_TIMEOUT_S - 1),
    "udp_sparse_outbound": FlowKind("udp", (CLIENT,), interval_s=UDP_TIMEOUT_S - 1),
    "udp_idle": FlowKind("udp", idle_s=UDP_TIMEOUT_S - 4),
    "udp_silent": FlowKind("udp"),
    "tcp_busy": FlowKind("tcp", SIDES, interval_s=0.2),
    "tcp_bulk": FlowKind("tcp", SIDES, max_padding_size=60000),
    "tcp_burst": FlowKind("tcp", SIDES, interval_s=2, max_padding_size=8 << 20),
    "tcp_idle": FlowKind("tcp", idle_s=SHORT_TCP_TIMEOUT_S - 5),
    "tcp_silent": FlowKind("tcp"),
    "tcp_client_half_closed": FlowKind("tcp", idle_s=9, half_closing_side=CLIENT),
    "tcp_server_half_closed": FlowKind("tcp", (CLIENT,), interval_s=9, half_closing_side=SERVER),
    "tcp_client_abort": FlowKind("tcp", aborting_side=CLIENT),
    "tcp_server_abort": FlowKind("tcp", aborting_side=SERVER),
    "tcp_busy_server_abort": FlowKind("tcp", (SERVER,), interval_s=0.5, max_padding_size=30000,
                                      aborting_side=SERVER),
}
