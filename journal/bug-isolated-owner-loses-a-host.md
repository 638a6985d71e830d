# An owner that was cut from a host and from all shards lost that host's replies

**Found by** the review of the [output paths](output-path.md), which listed it as not covered.

**Cause.** With no relay to ask, the owner took the host for dead. Its rewrites of the slice record kept the buddy from taking over.

**Fix.** An owner with a dead host and no link to any shard stops those rewrites. An owner that no buddy has acked in its epoch continues them,
so a pair that is cut in two changes owners at most once for a host that is really dead.

**Wrong guess.** It seemed that such a shard had to be unusable. That would stop the last running shard from taking over whenever a host is down.

**Cost.** An isolated owner loses its slices if any host that it knows is down. If the new owner of a cut pair is the one that is cut from the host, the loss lasts until either cut ends.

**Tests.** `OutputPathTest.ShardThatIsCutFromAHostAndFromAllShardsLosesItsSlices`, `ShardThatIsCutFromAHostLongAfterAllShardsLosesItsSlices` and `IsolatedOwnerTest`.
