# Single packets were lost around a replacement and a removal

**Found by** the simulator, in 5 of its first 100,000 seeds on 0.5.0. Two of them have [other causes](bug-single-fault-loses-a-packet.md).

**Seeds 36556 and 94498.** An owner crashed while its replacement of the buddy was in transit, and restarted at once. The old buddy withdrew its route, the new one had
no lease yet, and the restart ended the owner's. For the 10 ms until the takeover the routers had no route, so they withdrew the prefix upstream and a reply
never reached them.

A router holds a packet without a route for `failover.max_packet_age`. It now keeps the prefix for as long, with the lower preference.
The test is `RouteGapTest.ReplyIsHeldIfTheOwnerRestartsDuringTheReplacement`.

**Seed 50211.** A first packet reached a slice that had just been removed, which held it until it expired. That is
[this bug](bug-removed-slice-holds-packets.md). `RemovedSliceTest.FirstPacketThatArrivesAfterTheRemovalIsAdmittedElsewhere` fails on 0.5.0.
