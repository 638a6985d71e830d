# A lossy shard kept its slices for a minute after a move

**Found by** the author of [the rule that blames a move](saturated-network.md#degradation-that-follows-a-move), as its cost. Release 0.7.0 moved the slices after 5 s.

**Cause.** Any degradation within 5 s after a move counted as saturation for 60 s, unless routers bypassed the shard. They do not if the fault is the uplink's, or if a second shard is degraded.

**Fix.** A saturated link has a full queue, and a faulty one has none. The attribution ends after 5 s in which no router has seen a loss together with a raised round trip. Routers report that in a new field.

**What failed.** I first used the throttle's signal, and `SliceThatSaturatesAnyShardStopsMoving` failed. I blamed its threshold of 5%, and then its majority of routers. The cause was that a path
without one clean sample had no usual round trip, and so never showed a queue. It now uses its minimum until then. The wider signal stayed, because a path is degraded from 2% of loss.

**What it costs.** Behind a policer or a queue under 1 ms, on the BGP fabric and with routers of 0.7.0, saturated shards pass slices on every 5 s again, as in 0.7.0.

**Test.** `SaturatedNetworkTest.LossWithoutAQueueJustAfterATakeoverMovesSlicesAfterTheHoldDown` fails in both cases without the fix.
