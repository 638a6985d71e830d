# A retransmitted SYN hid the VM's abort

**Found by** the simulator, in 2 of 28,500 seeds: a connection that the VM had reset kept its established session.

**Cause.** The VM's second SYN crossed the SYN-ACK, so the host agent read it afterwards and restarted its record of the connection. The record then lacked
the server's acknowledgment, and the agent ignores a RST on such unconfirmed numbers, which may be those of a stale socket. The owner missed the RST in a fault,
and the agent answered each of its probes with "open".

**Fix.** An ACK that continues the VM's own SYN confirms the numbers too, because only a SYN-ACK can cause it. Ignoring a repeated SYN was not
chosen: a new connection with the same initial number would inherit the old record.

**Test.** `ProbeResponderTest.ReportsAnAbortAfterARetransmittedSynHasCrossedTheSynAck`.
