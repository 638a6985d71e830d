# A replay made a server read a request twice

**Found by** a model tester of the clients.

**Symptom.** With four crashes of routers, a server that always uses SYN cookies read 15 of 30,042 unique requests twice.

**Cause.** A host's round lasts 25 ms, which can contain a whole connection. The host replayed the round, although the router had forwarded most of it.
The server had no state left, and the copy of the handshake's ACK still had a valid cookie.

**Fix.** The host replays no segment that the server has acknowledged if its table says that the connection has closed. FINs, RSTs, the last ACK and unacknowledged
data are still replayed. The same script then saw no repetition in 30,793 requests.

**Cost.** One lookup for each replayed TCP segment.

**Tests.** `HostReplayTest`.

## Three more cases at the host

The host still replayed a request that shared a segment with its FIN, one whose tuple already had the next connection, and an unacknowledged one that the VM had aborted.
An entry now has the SYN's sequence number, which identifies both an earlier connection's data and the first data, the only one with a valid cookie. `HostReplayTest` has each case.

## Routers

A shard that translates while its echoes are lost leaves whole connections unconfirmed. A router knows no connections, but it has the VM's later segments
among the same copies. It now omits a connection's earliest data if they include a RST, the tuple's next SYN, or a FIN together with the acknowledgment of a later reply.
A FIN alone proves nothing: a VM may send a request and a FIN into a dead shard.

**Cost.** A half-closed connection that receives a reply during the failure retransmits one segment, and an aborted one can lose its last data, as TCP permits.
A replay parses each copy. That time was not measured.

**Tests.** `OpenPathIssuesTest.RouterReplaysNoRequestOfAClosedConnection` and `ClosedConnectionsTest`.

**What stays.** The server's RST leaves no trace in the VM's segments, and upstream may send it through any router. So
`OpenPathIssuesTest.RouterReplaysNoRequestThatTheServerHasReset` is expected to fail. The same holds if the VM's closing segments took another router.
Only the host sees both directions, so every TCP copy would have to return to it. That changes the protocol, and was not built.
It would also not suffice: a router replays after about 7 ms, so with a longer round trip the RST is still on its way. Only never replaying a connection's first data
would end it, and that would lose packets of established flows in every crash.

**A failed attempt.** The host gave a connection's first data the highest count of kept copies, so that no router or shard kept one. That needs no change of the protocol, and the request was no longer repeated.
But a fault then loses the first data of a live connection, against the promise that a shard's crash or pause loses no packet, and `StallTest.NoPacketIsLostIfTheWatchOvertakesTheResultOfTheSwap` failed. It was not kept.

A router could also match the server's RST with the request by their numbers. That was not built, because it needs both to take one router within 7 ms.

## Fast Open

**Found by** a model tester of the core: in 16 crashes of shards, a server without SYN cookies read 4 of 30,294 Fast Open requests twice.

**Cause.** The copy of a SYN waits for the takeover, while its connection closes through the buddy. The new owner's session was still open, so it forwarded the copy as a retransmission.

**Fix.** An owner drops a repeated SYN with data once the first has been answered. The tester's script then saw no repetition in 79,283 requests, with 16 crashes and 16 pauses.

**Cost.** If the SYN-ACK is lost behind the shard, a client that repeats its SYN with the data, unlike Linux, loses its retries of the first 2 s.

**Test.** `OpenPathIssuesTest.TakeoverRepeatsNoAnsweredFastOpenRequest`.
