# A single fault lost a packet

**Found by** the simulator, in 5 of its first 100,000 seeds on 0.5.0, and then in [amplified seeds](amplified-seeds.md). Seeds 36556, 50211 and 94498 are
[another bug](bug-prefix-withdrawn-during-takeover.md).

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 77352 | A buddy that was cut from a running owner kept its copy for a takeover that never came. This follows a handoff, or a degraded path to the owner | The copy goes through the fabric after two heartbeat timeouts, as a replaced buddy's already did | `BuddyCopyTest.CopyReachesARunningOwnerThatIsCutFromAllShards`, `InterruptedHandoffTest.OneWayCutLosesNoPacketOfEstablishedFlows` |
| 81496 | The cut was one-way, so the buddy announced each of the owner's rewrites too. Routers kept preferring its healthier path, and returned what it relayed | A buddy announces only the versions that it got while its link was up | `BuddyCopyTest.RoutersLeaveABuddyThatCannotSendToItsOwner` |
| Amplified | A duplicate completed a round's count while a datagram for the worker was behind the probe. The router discarded that copy, and the process died | After an excess count, a path's rounds are resolved only by later echoes, for 10 s | `NextHopMonitorTest.DuplicateHidesNoLateDatagramOfAStoppedWorker` |
| Amplified | A router whose path to the buddy had recently been lossy sent its copies to another router, which had not yet noticed the owner's crash | While a replica is silent, copies go to the other one | `ReplayRouteTest.CopyAvoidsARouterThatHasNotNoticedTheCrash` |

The buddy's own translation after 600 ms had hidden the first cause for pings and datagrams, but not for TCP segments or lookups.

A path's first duplicate can still hide a datagram. A checksum of each round would end that, but changes the echo's format. Always waiting for later echoes
would multiply the probes of sparse traffic on every network, and in a trial it raised the duplicates of one test's failovers to 545, where 100 are permitted. `NextHopMonitorTest.FirstDuplicateHidesNoLateDatagramOfAStoppedWorker` is expected to fail.

**Open.** With these fixes 3 of about 3,600 amplified seeds lost a packet. In one a router replayed nothing after a crash, as a first duplicate would cause; that was not confirmed.
In two a buddy relayed a packet into a cut that ended before the link timed out. The link's next acknowledgment then discarded the copy. A shorter timeout would only narrow that, so a fix needs the owner to
count what it receives. 0.5.0 reports no such count, so a mixed cluster would repeat every relayed packet.
Relaying only after the owner's next heartbeat was tried. It would delay every relayed packet by up to 15 ms and miss a cut that starts later. Two scenarios that expect an immediate relay failed.
`BuddyCopyTest.RelayedPacketSurvivesACutShorterThanTheLinkTimeout` is expected to fail.
