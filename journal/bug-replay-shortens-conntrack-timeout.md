# A replay broke idle connections behind a VM's conntrack

**Found by** a model tester of the clients.

**Symptom.** After four crashes of a router, 25 of 3,000 connections of a masqueraded container were reset when their server spoke 5 minutes later. 0.5.0 has it too.

**Cause.** The host replays its whole unconfirmed round. The server answers each copy of delivered data with the same ACK. Linux's conntrack takes three of those for retransmissions,
and lowers the entry's timeout from 5 days to 300 s until the next exchange.

**Fix.** The host omits data that the server has acknowledged, as it already did for closed connections (`HostReplaysNoAcknowledgedData`).

**The simulator's server.** `RouterCrashAtAnyPhaseLeavesAGapUnder50Ms` and `StartOfEachRouterLosesNoPacket` then lost packets, because that server acknowledged the highest segment that it had seen, also across a gap. It now stops at a gap until that is filled, for up to 200 ms. The probes of `shardnat load` still acknowledge across gaps.
Their assertions are unchanged.

## Replays that precede the acknowledgment

With a round trip above about 25 ms a host's replay precedes the acknowledgment, and a router tracks no acknowledgments.

**Wrong guess.** That the agent cannot drop the duplicate ACKs, because they equal the answers to a VM's keepalives and window probes. Each such answer follows a segment of the VM.

**Fix.** The agent drops an ACK that has no information if the connection's previous segment, in either direction, was such an ACK too. That needs no knowledge of a replay, so it covers
those of routers, and no timer. The first duplicate passes, because its D-SACK tells the VM that a tail loss probe was unnecessary.

**Measured.** Four crashes of a router under 3,000 masqueraded connections with a round trip of 40 ms left 45 short timeouts before the fix, and none with it.

**Cost.** A VM gets only the first D-SACK of a run that follows the acknowledgment of all its data.

**Tests.** `HostReplayCausesFewerThanThreeDuplicateAcks` and `RouterReplayCausesFewerThanThreeDuplicateAcks`. The first counted the copies at the server, and now has the server answer them and counts the ACKs at the VM.
`ProbeResponderTest.Delivers*` has the segments that must pass.

**What stays.** A VM answers replayed replies in the same way, which shortens the timeout of a conntrack at the server: 2 of 6,000 connections in eight crashes of a shard.
`ReplayedRepliesCauseFewerThanThreeDuplicateAcks` is expected to fail. The same rule does not help, because a copy precedes each of those ACKs, and deliveries have no mark that tells a copy from a retransmission, which needs its answer.
A rate limit was not built, because it would also drop the D-SACKs of ordinary downloads.

A model tester of this fix showed the same for the VM's own conntrack, once the VM has a receive queue: three runs of three crashes reset 4 of 10,500 idle masqueraded connections,
with that timeout set to 15 s. One run on 0.5.0 shortened one entry and reset none.
