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

## Replayed replies

**Found by** a model tester of that fix. A VM answers replayed replies in the same way, which shortens the timeout of a conntrack at the server, and of the VM's own once the VM has a receive queue.
With that timeout set to 15 s, three runs of three crashes of a shard reset 4 of 10,500 idle masqueraded connections.

**Cause.** Conntrack counts consecutive ACK segments with the same direction, numbers and window. The VM's own sees them before the agent does, so the copies must not reach the VM.

**Wrong guess.** That deliveries have no mark that tells a copy from a retransmission, which needs its answer. They have their age.

**Fix.** `DeliveryHistory` keeps a hash of the headers and the arrival time of recent data segments. The agent withholds an equal segment if its age and a margin exceed the time since the first arrival.
Of an original and its copy, the later one has been in the gateway for all of that time, whereas a retransmission has just entered it. The margin is for the network's delay, which no node measures. It is the age again, up to 5 ms.
So the rule needs neither timestamps nor IP IDs, and no change of the shards or the protocol.

| Rejected design | Reason |
|---|---|
| Deliveries carry the flag of a copy | After a pause without XDP the original comes last, and has no flag |
| Equal headers within a fixed time | A server without timestamps and with IP ID 0 retransmits equal bytes |
| Data below the connection's highest delivered number | The VM may have dropped it |
| Data that the VM has acknowledged | A VM with a queue or a delayed ACK has not done so yet |
| A rate limit | It would drop the D-SACKs of ordinary downloads |

**Measured.** 3,000 masqueraded connections behind a queue of 3 ms each got a burst of six segments during each of eight faults. The figures before the fix are from one run each, and a run without faults had none.

| Fault | Short timeouts in the VM and at the server, before | After |
|---|---|---|
| Crash of a shard | 7 and 8 in 8 crashes | 0 and 0 in 32 |
| Pause of 40 ms without XDP | 69 and 71 in 8 pauses | 12 and 16 in 48 |

Half of the runs after the fix had no timestamps and IP ID 0.

**Cost.** 1 MiB for each agent, and about 40 ns for each delivered data segment, including a second parse, in a loop on a busy machine.
If the VM has dropped the original, the copy no longer repairs that, and the server retransmits as it would without a fault.
A retransmission with equal bytes is withheld if it enters the gateway within the margin after the first arrival.

**Limits.** The history is a cache. It missed none of 1,937 copies that followed 6,300 other segments, which is 7 ms at 10 Gbit/s, and 13% of those that followed 30,000.
Segments without data pass, because equal ones can be real duplicate ACKs.

**Tests.** `ReplayedRepliesCauseFewerThanThreeDuplicateAcks`, `VmGetsEachReplyOnceIfItsOriginalFollowsItsCopy` and `DeliveryHistoryTest`.

## What stays

Copies of a VM's data reach the server, and a conntrack there sees the duplicate ACKs before any agent does. With the queue behind that conntrack and the bursts reversed, eight crashes shortened 4 timeouts there and none in the VM.
No node that survives knows which segments the failed one had sent. `ServerGetsFewerThanThreeCopiesOfDeliveredData` is expected to fail.

A shard without XDP that pauses after it has written a batch's ages sends originals that look like retransmissions. That probably explains what remains after pauses, but no capture confirmed it.
Only an IP ID or a timestamp could tell them apart, and a server may keep those constant. `DeliveryHistoryTest.WithholdsALateOriginalWhoseAgeOmitsAPause` is expected to fail.

A model tester of the fix had retransmissions withheld, with a server without timestamps and IP IDs, and shards that ran for 1 ms in 30. The margin was then the whole age, so it grew with the queue.
The bound of 5 ms protects servers beyond that round trip, but not the tester's, whose round trip is near 0: 51 of 300 responses still waited for TCP's timeout, against none without the history.
The fix stays, because the old bug reset connections. `DeliveryHistoryTest.DeliversTheQueuedRetransmissionOfANearbyServer` is expected to fail.
