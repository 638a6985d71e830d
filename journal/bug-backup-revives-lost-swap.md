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

**What stays.** If B reads the swap and replaces its buddy before either replica reaches etcd, the record has forked, as
[after any restore without a witness](etcd-data-loss.md). Here a reachable third shard does not prevent it. A restore with no shard running revives no table. The Promela model does not have the new rule.

**Tests.** `RepeatedRestoreTest.EitherReplicaOverwritesALostSwap`. The checker reports the restored record itself, and the test accepts that one report and no other.
`RepeatedRestoreTest.OutdatedReplicaThatReadsALostSwapFirstLosesNoFlow` is expected to fail.
