# Buddies stayed in their owners' failure domain

**Found by** a model tester of failover. Of ten shards in two domains, one domain failed and only one of its shards returned. Some slices kept both replicas
in the other domain without end, so its failure would have lost them.

**Cause.** An owner watched only its first three candidates in other domains, and dead ones used up that number. It also skipped for good a candidate that
had ever failed it, unless that was among its first three.

**Fix.** While its buddy shares its domain, an owner watches every active shard of the other domains. One that has failed before must pass its hold-down.

**Cost.** In that state each worker sends heartbeats to all of those shards.

**Test.** `FailureDomainTest.BuddiesMoveToTheOnlyShardOfAFailedDomainThatReturns`, which failed for three of the five shards.
