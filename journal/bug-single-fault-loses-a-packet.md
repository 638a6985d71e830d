# A single fault lost a packet

**Found by** the simulator, in 5 of its first 100,000 seeds on 0.5.0, and then in [amplified seeds](amplified-seeds.md). Seeds 36556, 50211 and 94498 are
[another bug](bug-prefix-withdrawn-during-takeover.md).

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 77352 | A buddy that was cut from a running owner kept its copy for a takeover that never came. This follows a handoff, or a degraded path to the owner | The copy goes through the fabric after two heartbeat timeouts, as a replaced buddy's already did | `BuddyCopyTest.CopyReachesARunningOwnerThatIsCutFromAllShards`, `InterruptedHandoffTest.OneWayCutLosesNoPacketOfEstablishedFlows` |
| Amplified | A router whose path to the buddy had recently been lossy sent its copies to another router, which had not yet noticed the owner's crash | While a replica is silent, copies go to the other one | `ReplayRouteTest.CopyAvoidsARouterThatHasNotNoticedTheCrash` |

The buddy's own translation after 600 ms had hidden the first cause for pings and datagrams, but not for TCP segments or lookups.
