# A replay broke idle connections behind a VM's conntrack

**Found by** a model tester of the clients.

**Symptom.** After four crashes of a router, 25 of 3,000 connections of a masqueraded container were reset when their server spoke 5 minutes later. 0.5.0 has it too.

**Cause.** The host replays its whole unconfirmed round. The server answers each copy of delivered data with the same ACK. Linux's conntrack takes three of those for retransmissions,
and lowers the entry's timeout from 5 days to 300 s until the next exchange.

**Fix.** The host omits data that the server has acknowledged, as it already did for closed connections (`HostReplaysNoAcknowledgedData`).

**What stays.** With a round trip above about 25 ms the replay precedes the acknowledgment, and a router tracks no acknowledgments
(`HostReplayCausesFewerThanThreeDuplicateAcks`, an expected failure). The agent could drop the duplicate ACKs, but they equal the answers to a VM's keepalives and window probes.
Dropping them only just after a replay was not tried. Replaying no TCP data would end it, but would lose packets in every crash.

**The simulator's server.** `RouterCrashAtAnyPhaseLeavesAGapUnder50Ms` and `StartOfEachRouterLosesNoPacket` then lost packets, because that server acknowledged the highest segment that it had seen, also across a gap. It now stops at a gap until that is filled, for up to 200 ms. The probes of `shardnat load` still acknowledge across gaps.
Their assertions are unchanged.
