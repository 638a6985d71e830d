# Outdated shards brought back the slices of a removed shard

**Found by** a model tester of the seed's fix, once. Two shards that had stopped before a `shard remove --force` started first on an empty etcd.

**Cause.** They wrote the slices back and changed their replicas. The removal in the later seeds had no higher epoch and generation, so it lost, although the map without those slices won.

**Fix.** A process that knows a slice as removed, and whose map lacks it, writes a removal that descends from both records. The watch repeats that if the slice's owner writes first.

**Rejected.** Letting every removal win. A shard that was cut off for days could then remove a slice that the map still uses.

**Test.** `SeedTest.RemovesASliceThatOutdatedShardsHaveContinued`. The tester's run was not repeated.
