# A backup brought back a swap that an earlier restore had lost

**Found by** reasoning about a simulator seed, and then shown in a scenario. etcd applies a swap to buddy B, is backed up, and loses the swap before any
shard sees it. The owner replaces the paused B and admits a flow. Then that backup is restored while the shards run, against the manual.

**Symptom.** The new buddy discarded its table, B took over with its old one, and the flow was lost.

**Cause.** Records are ordered by epoch first, so both current replicas adopted the swap.

**Fix.** A replica refuses a swap that has a higher epoch, no higher generation than a record that its owner knows, that owner as buddy, and a third shard as
owner. The owner never accepted such a record, so nothing was committed under it. The replica writes its own record back with an epoch and a generation above both,
which B and the routers accept too. The owner then restarts its role as after a takeover.

**Wrong guesses.** Writing the record back unchanged would lower the epoch, which B and the routers refuse. The buddy cannot judge by its own record: an owner that has
not heard of its last write accepts the swap and acks under it. So the buddy uses the generation that the owner has offered.

**Tests.** `RepeatedRestoreTest.EitherReplicaOverwritesALostSwap`. The checker reports the restored record itself, and the test accepts that one report and no other.

## The outdated replica reads the swap first

**Cause.** A buddy asked the witnesses before it submitted a swap, but acted at once on one that it found in etcd. And a third shard forgot the replacement when its watch delivered the swap.

**Fix.** A shard remembers a record that was overwritten by one which cannot descend from it. A new owner without a StepDown, and without its own attempt in the last 2 s, asks the witnesses first.
It waits while one knows a record of at least that generation which does not name it.

The witness cannot decide alone, because the replacement may be the write that was lost. So it sends that record, and the new owner asks the two replicas in it. If either accepts the swap,
nothing was committed under the replacement. The messages are those of 0.5.0, whose witnesses only lack the memory.

**What failed.** With no answer from any witness, the new owner first waited 250 ms, as before a swap. The old owner swapped back meanwhile, and four scenarios failed.

**Cost.** Such a takeover waits for a round trip, or two heartbeat intervals if a witness is silent. If both replicas of the replacement have crashed, the slice stalls until it is reset.

**What stays.** Without a reachable witness the record still forks, [as after any restore](etcd-data-loss.md).

**Tests.** `RepeatedRestoreTest.OutdatedReplicaThatReadsALostSwapFirstLosesNoFlow` and `SwapPrevailsOverAReplacementThatOnlyAWitnessHasSeen`.

## The checker's report in a seed

Seed 94026 at b595a8c restores such a backup, and fails with the report that these tests accept. The owner overwrote the swap 589 ms after the restore.
With those reports skipped in a debugger, the seed ran to its end with no other violation. The checker is unchanged, so a seed can still fail in this way.
