# A silent uplink lost packets for as long as etcd was down

**Found by** the review of the output paths, which listed it as not covered.

**Cause.** An owner without an uplink leaves its slices by a handoff, which is a write to etcd. Until then its route outranked the buddy's.

**Fix.** If the handoff has not applied within `failover.ack_timeout`, an unusable owner announces the route that it uses during a handoff, which ranks below
the buddy's. It keeps granting the buddy's lease, so the buddy translates the established flows without a time limit.

**What remains.** The buddy relays to the owner what only a worker translates, so new flows, and outbound pings and fragments, still need etcd.

A shard that is cut from a host and from all other shards still takes that host for dead. It cannot tell the difference. Declaring it unusable would stop
the last running shard from taking over whenever a host is down, and make a pair that is cut in two swap roles without end.

**Tests.** `OutputPathTest.BuddyTranslatesForAnOwnerWithASilentUplinkWhileTheStoreIsDown`. `OutputPathTest.ShardThatIsCutFromAHostAndFromAllShardsLosesItsSlices`
is expected to fail.
