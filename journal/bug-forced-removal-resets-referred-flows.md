# A forced removal reset flows whose sessions were on other slices

**Found by** reasoning about referrals. The manual listed it as a limit.

**Symptom.** After `shard remove --force`, a flow that the shard had referred elsewhere got a RST once its host asked the new home.

**Cause.** The referral was the only record that led from the flow's bucket to its session.

**First fix, replaced.** Targets reported these *orphans* to their new homes every second, and no home waited. The reason was that `--force` is used when shards are dead,
and one more dead slice would stop admission everywhere. A packet that preceded the report still got a RST, or for UDP a second public endpoint.

**Fix.** That objection holds only if a home does not know which buckets are affected. So the map records for each bucket the last version that removed its home or a holder.
Every slice then runs the recovery of a reset slice, asking for orphans, and logs the version that it has recovered. Until then it admits nothing, sends no RST and confirms no miss
in those buckets. Two more rules close what a review of the design found:

- A removed shard may still run and refer flows. A target answers only under a map without it, and then gives it no session.
- A bucket can move again before its new home has either map. That holder would confirm a miss, so a flag in the lookup makes it fetch the map.

**Rejected.** Dropping the segment instead of the RST leaves the second endpoint. Naming the targets as previous holders fails for a bucket with more than eight targets.

**Cost.** New flows in the removed shard's buckets wait for every slice, and drains finish only after that. Each slice scans its table once for each other slice; this was not measured.
The stored map keeps about 2 bytes for each marked bucket. A 0.5.0 target answers without orphans, a 0.5.0 home does not wait, and a 0.5.0 command marks nothing.

**Tests.** `ForcedRemovalTest.*`, `OverflowTest.RemovedReferrerThatStillRunsGetsNoSession` and `LookupTest.HolderWithAnOldMapConfirmsNoMissAfterAForcedRemoval`.

**A regression.** A model tester found that a slice which was already draining adopted the orphans too, so its drain lasted as long as they did. Under the removal's own map version, only the home now adopts them (`SliceThatDrainedBeforeAForcedRemovalAdoptsNoOrphan`). The map does not say since when a slice is a previous holder, so if it changes again before the reports, all of them still do.
