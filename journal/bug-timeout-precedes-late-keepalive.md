# The default timeout could precede a default keepalive

**Found by** a model tester, as a lead. The default `timeouts.tcp_established` was RFC 5382's minimum of 7,440 s, which is meant to outlast a TCP
keepalive after 7,200 s.

**Cause.** Linux rounds a timer up to the granularity of its level in the timer wheel, which is 8^n jiffies for up to 63 * 8^n. On a kernel with
`HZ=250`, 40 keepalives that were due after 40 s came 0.02 to 2.02 s late, as that rule predicts. For 7,200 s it gives:

| `HZ` | 100 | 250 | 300 | 1000 |
|---|---|---|---|---|
| Latest keepalive, computed | 7,528 s | 7,332 s | 8,074 s | 7,463 s |

So on three of the four, an idle connection could lose its session before its first keepalive. No run of that length was made.

**Fix.** The default is 8,400 s, which also leaves time for four repeated keepalives.

**Cost.** An abandoned connection, and the closure after the loss of both replicas, last 16 minutes longer.

**Test.** `SessionLifetimeTest.FlowLivesForTwoIdleHoursAndIsResetAfterTheTimeout`.
