# A replay made a server read a request twice

**Found by** a model tester of the clients.

**Symptom.** With four crashes of routers, a server that always uses SYN cookies read 15 of 30,042 unique requests twice.

**Cause.** A host's round lasts 25 ms, which can contain a whole connection. The host replayed the round, although the router had forwarded most of it.
The server had no state left, and the copy of the handshake's ACK still had a valid cookie.

**Fix.** The host replays no segment that the server has acknowledged if its table says that the connection has closed. FINs, RSTs, the last ACK and unacknowledged
data are still replayed. The same script then saw no repetition in 30,793 requests.

**Cost.** One lookup for each replayed TCP segment.

**Tests.** `HostReplayTest`.

**What stays.** The host still replays a request that shares a segment with its FIN, or whose tuple already has the next connection.

Routers replay too, and know no connections. The shard that gets their copies is the one that did not see the originals, so it would have to ask the host about each.
That was not built. A router's round lasts 1 ms, and four pauses of shards repeated none of 35,600 requests. But a shard that translates while its echoes are lost
leaves more unconfirmed: `OpenPathIssuesTest.RouterReplaysNoRequestOfAClosedConnection` is expected to fail.
