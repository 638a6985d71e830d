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

## A replayed SYN-ACK resets a fresh connection

**Found by** a model tester of the fix above, with 2,500 short connections a second to a server with SYN cookies. About 33 crashes of a shard reset 2 or 3 connections whose `connect()` had returned.

**Cause.** The shard had delivered the SYN-ACK, and died with the handshake's ACK and the request. The VM answered the SYN-ACK's copy with an ACK whose sequence number followed the request.
A router forwards live packets while its copies wait, and two routers may replay the two directions. So that ACK could arrive first. It matches no cookie, and the server sends a RST.

**Fix.** The host withholds the copy of a SYN-ACK once the VM has sent data or a FIN. The VM retransmits those by itself, so the handshake needs no other prompt. No table's layout changes.

| Rejected option | Fault |
|---|---|
| Withhold it after any ACK of the VM | It may be the server's retransmission after a lost ACK, or part of a simultaneous open, and the connection would wait for the next one. Without data, the VM's answer matches the cookie |
| Withhold originals too | The host would change a handshake that no failure has touched |
| A router holds a slice's live packets until it has sent the copies | It lengthens every flow's interruption, and does not order packets that take different routers. Not tried |

**Cost.** A few comparisons for each inbound copy. If a failure loses a server's retransmitted SYN-ACK, the VM's own retransmission completes the handshake.

**What stays.** A segment that the VM sends by itself can still overtake the copies. Later data or a FIN then draws the server's RST, and after the VM's RST the ACK's copy opens an empty connection.
The tester saw the second case, 14 times in one of three runs. With the fix, four runs of that workload (109 crashes, 402,318 connections) had no reset and one empty connection.

**Tests.** `HandshakeReplayTest.SynAckIsNotReplayedAfterTheVmsDataOrFin` fails without the fix.
`SecondDataSegmentDoesNotOvertakeTheHandshakeAck` and `ConnectionThatItsVmAbortsDuringTheReplayIsNotOpenedAgain` are expected to fail.
