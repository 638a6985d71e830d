# A probe crossed the next SYN, and reset the new connection

The churn test showed it in 1 of 76 runs, on a masquerading VM. [Socket probes](socket-probes.md#a-probe-that-crosses-the-next-syn) has the trace.

**Cause.** The connecting socket answers a probe of the tuple's last connection with a RST, and then repeats its SYN. A SYN-ACK in between makes the guest's conntrack reject the connection.
The host withheld one SYN-ACK after that RST, which was too late if the server answered before the guest.

**Fix.** The host knows of the risk at the SYN already: a probe of the last 268 ms has no answer yet. It now withholds the first SYN-ACK from then on, unless the SYN is repeated.

**Rejected.** Dropping that SYN costs a second even if the guest answers the probe. A window of any length would cost it for most reused tuples of a VM that never answers.

**Cost.** If the guest drops that probe, the connect takes one more second. A guest that holds a probe for longer than the window is still exposed.

**Test.** `FlowScannerTest.OneSynAckIsWithheldIfItsSynMayHaveCrossedAProbe`. The race is too rare to repeat on kernel sockets.

## Regression: a SYN-ACK was withheld for a probe that never left

A model tester reused the tuples of aborted connections on a VM without a firewall, and 15 of 65,509 connects took a second.
The scanner marked a probe as unanswered when it queued it. A SYN before the batch left cancelled the probe, but its SYN-ACK was withheld, and no probe made the guest repeat that SYN.

The mark is now written just before the probe is sent, and only if the entry has not changed. That costs a second write of the entry for each probe.
Undoing the mark at the cancellation would be cheaper, but a near server answers before that.

**Test.** `FlowScannerTest.NoSynAckIsWithheldForAProbeThatWasNotSent`.
