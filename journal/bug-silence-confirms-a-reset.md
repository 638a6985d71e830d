# Silence confirmed a RST that the VM had ignored

A known issue with an expected failure. A middlebox's acceptable RST that the VM ignored ended the session, if neither endpoint answered a probe for 40 s.

**Cause.** [Socket probes](socket-probes.md) chose to count a RST after four unanswered probes, so that two silent firewalls leak no session.

**Fix.** An inbound RST now counts only once an endpoint has answered a probe with its own RST. A leak costs time, and a false close costs a connection.

The VM's own RST still counts after four unanswered probes. It is what the VM would answer, and a guest that aborts its connections and then stops would otherwise leak them all.

**Cost.** If a server aborts, and the firewalls of both ends drop the probes, the session lasts for the idle timeout.

**Test.** `IgnoredResetTest.SilentConnectionKeepsItsSession`, which was the expected failure, and `FlowScannerTest.InboundResetCountsOnlyAfterAnEndpointConfirmsIt`.
