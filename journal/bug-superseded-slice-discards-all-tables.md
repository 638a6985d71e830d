# One superseded slice cost a shard all of its tables

**Found by** a model tester of [the seed's fix](bug-restarted-shard-forgets-records.md), whose regression it is. After a restore, 200 of 200 connections were reset, where 0.7.0 lost 22 to 47.

**Causes.** Both decided for the whole shard.

1. An outdated and a rebooted shard started first, and served eight slices. Each current shard found one of its slices superseded, and started empty.
2. Two rebooted shards reset their common slices, and the operator reopened those. The current shards then discarded their tables if etcd lacked a map, a token or a rule.

**Fixes.**

- A shard drops only the slices that have been reset and reopened without it, and logs each. Their records also leave the state with which its workers start, which would write them back.
  The lost record can still name this incarnation, if the other replica resumed without etcd. So an owner starts a first epoch empty only while the record has no buddy.
- A seed is ignored only once no slice of the map waits for its earlier replicas. Until then a reset slice lacks its referrals, so the reopening has admitted nothing.
- The outdated shard [waits for the others](bug-outdated-replica-after-a-restore.md#an-outdated-shard-that-starts-first).

**What failed.** At first a shard also dropped a slice that an outdated shard had continued without a reset. Only a new incarnation in the record shows that, and the next change of buddy erases it.
So one replica dropped its table, and a later shard could write back the record that names it. A reset leaves a lasting mark. Without one the newer record wins, as in 0.7.0, and one side's flows are lost either way.

**Rejected.** A refusal of `slice reopen` while any slice is unavailable, which would also block a cluster whose etcd has lost nothing.

## The late map

Outdated shards can admit flows under the backup's map, with no reset. A later shard wrote its newer map back, with releases which said that those slices had no session.
It now adds each bucket of an open slice that was written after its seed to the map's holders, and omits that slice's releases. The version stays, since copies of one version may differ in their holders.

**Rejected.** A new version for the merged map, which would contradict a third shard's seed with the real next one. Discarding the tables, which is cause 2 again.

**What stays.** The newer map may have removed the slice, and a bucket has room for 8 holders. A slice whose lost record is the newer one loses these flows with its table.

**Tests.** `test_restore_order.py`, `ShardSaverTest.OnlyASupersededSliceIsDiscarded`, `SeedTest.RepairsTheStoreAfterAReopeningWhileASliceWaitsForItsReplicas`,
`SeedTest.NewerMapKeepsTheBucketsOfASliceThatHasAdmittedFlowsSince`.
