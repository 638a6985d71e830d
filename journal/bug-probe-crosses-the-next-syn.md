# A probe crossed the next SYN, and reset the new connection

The churn test showed it in 1 of 76 runs, on a masquerading VM. [Socket probes](socket-probes.md#a-probe-that-crosses-the-next-syn) has the trace.

**Cause.** The connecting socket answers a probe of the tuple's last connection with a RST, and then repeats its SYN. A SYN-ACK in between makes the guest's conntrack reject the connection.
The host withheld one SYN-ACK after that RST, which was too late if the server answered before the guest.

**Fix.** The host knows of the risk at the SYN already: a probe of the last 268 ms has no answer yet. It now withholds the first SYN-ACK from then on, unless the SYN is repeated.

**Rejected.** Dropping that SYN costs a second even if the guest answers the probe. A window of any length would cost it for most reused tuples of a VM that never answers.

**Cost.** If the guest drops that probe, the connect takes one more second. A guest that holds a probe for longer than the window is still exposed.

**Test.** `FlowScannerTest.OneSynAckIsWithheldIfItsSynMayHaveCrossedAProbe`. The race is too rare to repeat on kernel sockets.
