# Silence confirmed a RST that the VM had ignored

A known issue with an expected failure. A middlebox's acceptable RST that the VM ignored ended the session, if neither endpoint answered a probe for 40 s.

**Cause.** [Socket probes](socket-probes.md) chose to count a RST after four unanswered probes, so that two silent firewalls leak no session.

**Fix.** An inbound RST now counts only once an endpoint has answered a probe with its own RST. A leak costs time, and a false close costs a connection.

The VM's own RST still counts after four unanswered probes. It is what the VM would answer, and a guest that aborts its connections and then stops would otherwise leak them all.

**Cost.** If a server aborts, and the firewalls of both ends drop the probes, the session lasts for the idle timeout.

**Test.** `IgnoredResetTest.SilentConnectionKeepsItsSession`, which was the expected failure, and `FlowScannerTest.InboundResetCountsOnlyAfterAnEndpointConfirmsIt`.

## Open regression: aborts during an agent's outage

A model tester found that this cost needs only ordinary firewalls. Linux's conntrack accepts a probe for 10 s after a RST, so the probes of an agent that was away for 12 s get no answer.
40 of 40 aborted connections kept their sessions and filled the cap. 0.7.0 ended them.

It is not fixed. The host sees the same segments and the same silence as in the bug above, so counting the RST after late probes would end such a live connection again.

`FlowScannerTest.AbortBetweenTwoFirewallsEndsAfterAnAgentsOutage` is expected to fail.
