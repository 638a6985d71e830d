# A replayed handshake ACK opens an empty connection

**Found by** the churn workload ([socket probes](socket-probes.md#churn)).

**Cause.** A router replays what a shard had translated but not confirmed. If the connection has closed in those milliseconds, a server with SYN cookies accepts the copy of its handshake ACK as a new one.
A copy of first data is cut to such an ACK. The host withholds obsolete copies of its own, but a router knows nothing of the connection.

**Fix.** A server's socket ends only after the VM has acknowledged its FIN, after the VM's RST, or by the server's abort. In the first two cases that segment is among the same copies.
So the router omits a copy of first data, and an empty segment with its sequence number or a RST's, if a later copy of the connection is a RST or acknowledges more.
A higher acknowledgment proves that the server has completed the handshake, so the omitted ACK is not missed.

| Rejected option | Fault |
|---|---|
| Drop all those copies | If the original was lost, that server answers the VM's next segment with a RST, which is worse |
| The shard asks the host | The later copies would overtake the ACK, with the same RST, unless the flow's packets wait |
| The host marks the handshake's ACK | Every ACK of a VM that has sent no data has that sequence number, and owners keep no copy of a marked packet |
| Match the server's RST by its sequence number | Upstream may send it through any router, and with a round trip above 7 ms it has not arrived at the replay |

**Cost.** A replay parses each copy and looks its flow up once. That time was not measured. A failure can lose an empty ACK that a later one repeats.

**What stays.** The server's abort leaves no trace in the VM's segments. Nor does the router see later segments that the host has sent through another router.

**Tests.** `HandshakeReplayTest`. Three of its tests fail without the fix, and `ConnectionThatItsServerHasResetIsNotOpenedAgain` is expected to fail.
