# Open: a router omits undelivered data that the server's FIN has crossed

**Found by** the simulator (seed 414555 at 3689bc5, with single faults).

**Symptom.** A shard's crash lost the last data segment of a connection, but not the FIN after it.

**Cause.** The VM sent data to the dead shard, received the server's FIN, and sent its own. `EraseCopiesThatReopenConnections()` treats a FIN that acknowledges a later reply as the end
of the connection, and omits the earliest data among its copies. It cannot tell that this data was undelivered, or that it was not the connection's first.
This is the stated cost of [the fix for repeated requests](bug-replay-repeats-a-request.md). A real VM retransmits the segment, but the simulator's checker counts the loss.

No fix was tried.

**Test.** `OpenPathIssuesTest.RouterReplaysDataThatTheServersFinHasCrossed` is expected to fail.
