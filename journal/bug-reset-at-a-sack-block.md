# An abort after a lost segment kept its session

**Found by** a model tester of the fixes to session lifetimes: 3 of about 1,330 aborts with 2% loss. 0.5.0 ended these sessions with the [keepalives that broke live connections](bug-keepalives-break-live-connections.md).

**Symptom.** The VM accepted the server's RST at the end of its SACK block, but the session stayed for `timeouts.tcp_established`.

**Cause.** The agent delivered the segments on both sides of a gap, and then read the ACK of the first one, which it took for a rejection of the second. The next ACK had the SACK block, but only an ACK that overruled the deliveries could move their end.

**Fix.** A SACK block beyond the end of the deliveries always advances it. It has no cost.

**Test.** `ProbeResponderTest.ResetAtTheEndOfASackBlockClosesAfterAnAckThatCrossedItsData`. The tester's script left 8 of 8 sessions, and now none.

**What stays.** In that tester's mixed load with loss, 2 of 9,000 connections still kept their sessions, both with the server's later RSTs dropped. In both traces the VM's last ACK has a SACK block and precedes the RST by under 10 us,
so the agent probably read it after the RST. It then equals the challenge ACK of a VM that has rejected that RST.
