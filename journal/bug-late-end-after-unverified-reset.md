# A session outlived an exact RST by 15 s

**Found by** a model tester of the clients. A server sent data and then a RST, before the VM had acknowledged the data.

**Cause.** The fast path gives the tracker no sequence number of a server, which anyone could spoof. So the owner asks the host after 5 idle
seconds, and the answer started the closed timeout of 10 s. A test of exact RSTs after a crash had been removed when it failed for this reason.

**Fix.** If the owner has seen the closing segment, the timeout counts from the last packet. The keepalive goes out within half of
`timeouts.tcp_closed`. Trusting the server's number in the fast path was rejected: two spoofed segments would then end any session.

**Tests.** `KeepaliveTest.ResetAfterUnacknowledgedDataEndsASessionAfterTheClosedTimeout`, and
`CheckpointTest.NewOwnerVerifiesAServersResetOfAnIdleFlow`, which has its crash and its unacknowledged data again.

## The checkpoint tests of 0.3.0

A model reviewer had found that 4 of 0.3.0's 11 checkpoint tests failed on later code. On 4e329ad all 11 pass, with only a deleted constant replaced by its value.
So their strictness is back: crashes 1, 4, 6 and 1,000 ms after the data, and the default delay of the first keepalive. Three have other names:

| In 0.3.0 | Now |
|---|---|
| RouterReplaysASegmentWhoseCheckpointWasNotLogged | `ResetAfterASegmentWhoseCheckpointWasLostEndsTheSession`. The session that stays is the second flow's |
| RouterReplaysAResetWhoseCheckpointWasNotLogged | `ResetJustBeforeACrashEndsTheSession` |
| CheckpointsResumeSoonAfterABuddyOutage | `ResetAfterABuddyOutageAndACrashEndsTheSession`. The test with the old name reads the buddy's idle time |
