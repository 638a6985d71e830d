# A session outlived an exact RST by 15 s

**Found by** a model tester of the clients. A server sent data and then a RST, before the VM had acknowledged the data.

**Cause.** The fast path gives the tracker no sequence number of a server, which anyone could spoof. So the owner asks the host after 5 idle
seconds, and the answer started the closed timeout of 10 s. A test of exact RSTs after a crash had been removed when it failed for this reason.

**Fix.** If the owner has seen the closing segment, the timeout counts from the last packet. The keepalive goes out within half of
`timeouts.tcp_closed`. Trusting the server's number in the fast path was rejected: two spoofed segments would then end any session.

**Tests.** `KeepaliveTest.ResetAfterUnacknowledgedDataEndsASessionAfterTheClosedTimeout`, and
`CheckpointTest.NewOwnerVerifiesAServersResetOfAnIdleFlow`, which has its crash and its unacknowledged data again.
