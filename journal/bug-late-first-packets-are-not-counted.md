# First packets that waited too long were not counted

**Found by** the simulator, once its seeds excused only the first packets whose refusal a shard had counted. Until then, a seed with small tables, few ports or a cap excused all that the limit could affect.
The narrow excuse failed 21 of 266 seeds with single faults and a limit, all of which had small tables.

**Cause.** A first packet waits for up to `first_packet_timeout`, a fixed 900 ms, but may leave only within `failover.max_packet_age`, which the operator can lower. In between, three things happened:

- The packet was admitted, and then dropped as stale. No refusal was counted, and a datagram left a session behind.
- A long queue is served from its newest end once its oldest packet is near the timeout. That point came only after the packets had gone stale.
- A handoff gave the packet to the next owner, which dropped it as `hold_timeout`.

With 400 ms, an outage of the buddy lost 61 of 100 SYNs and counted 10. The default settings had the fault too, for a packet in its last moment: 13 were lost, and 12 counted.

**Fix.** One rule says when a first packet is too old: 20 ms before the lower of the two limits. It applied only after a session's commit, and now also to a retried packet and at a handoff. It costs one comparison for each packet that has waited.

**Rejected.** Lowering `first_packet_timeout` itself. A renewal waits for a fixed time, and would never finish for a sparse flow if its packet expired first.

**What was the checker's fault.** Ten of 357 seeds with small tables still failed. In each, a shard crashed or stopped while the packet had waited for 700 to 900 ms. A fault's excuse began only 500 ms before it,
and a packet that a fault loses is not counted. For a tenant at a limit it now begins earlier by the wait. All 357 then passed.

**Tests.** `LongWaitTest.FirstPacketIsDeliveredOrRefusedWithAnyMaxPacketAge`, `LongWaitTest.HandoffRefusesTheFirstPacketsThatAreTooOldForTheNextOwner`, and `CheckersTest.LimitExcusesOneFirstPacketForEachRefusalOfItsFlow` for the checker.
