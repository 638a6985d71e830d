# A replayed handshake ACK opens an empty connection

The churn workload showed it ([socket probes](socket-probes.md#churn)). **It is open.** No option below was built.

**Cause.** A router replays what a shard had translated but not confirmed. If the connection has closed in those milliseconds, a server with SYN cookies accepts the copy of its handshake ACK as a new one.
A copy of first data is cut to such an ACK. The host withholds obsolete copies of its own, but a router knows nothing of the connection.

| Option | Fault |
|---|---|
| Drop those copies | If the original was lost, that server answers the VM's next segment with a RST, which is worse |
| The shard asks the host | The later copies would overtake the ACK, with the same RST, unless the flow's packets wait |
| The router drops the ACK if a later copy of its flow acknowledges more | The most promising. It misses a server that has ended the connection with a RST, and the replay would have to parse and group its copies |

**Test.** `OpenCloseIssuesTest.ReplayOpensNoSecondConnectionAtAServerWithSynCookies` is expected to fail.
