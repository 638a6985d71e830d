# An outdated replica took over through a restored etcd

**Found by** the model that wrote [the analysis of forks](etcd-data-loss.md), which left it to the operator's procedure.

**Symptom.** A buddy is cut off and replaced. etcd is restored to a state that names it. It reaches etcd but no shard, takes over with its old table, and both sides bind the same ports.

**Cause.** With every witness silent, a buddy trusted etcd alone.

**Fix.** That analysis shows that the buddy cannot tell this from a real failure if etcd looks unchanged. But both documented procedures require a new
cluster token, which changes the cluster id in every response. A buddy remembers the id from its last contact with the owner, also across a restart. If no witness
answers, it first reads etcd, and takes over only if the id is the same. The read must come first, because a swap cannot have a condition on the id.

**Rejected.** Waiting for every witness after a restore. The procedure allows stopped shards, and each would block all takeovers until its forced removal.

**What failed.** The first version took the id whenever the link to the owner was up. After a short pause it still is, so the buddy adopted the new id. Now only a message of the owner counts.

A model tester of the fixes found two more faults. A process that started after etcd took the new id from its watch, took over, and reset a quarter
of the connections. Each replica now saves the id beside its table. And a buddy did not count the owner's rebooted machine as a witness, so with the third of three shards
stopped, half of the slices never got an owner. It now does, although that machine knows no more than an outdated witness.

**Cost.** A takeover without any witness needs one more request. After a restore it waits for a second shard.

**What stays.** The fork remains possible if etcd keeps its id, as a copied data directory does, or if the only witnesses that answer are outdated too (`RestartAndStoreLossTest.OutdatedWitnessAllowsNoTakeover`).

**Tests.** `StoreLossTest.ReplacedBuddy*`, `RestartAndStoreLossTest.RebootedOwnerIsAWitnessOfItsTakeover`.

## An outdated shard that starts first

A model tester started a shard that had crashed before the loss together with a rebooted one, 5 s before the others. With that empty witness it took four slices over, and gave the four that it had owned a new buddy.

**Fix.** A process whose tables are older than the restore changes no slice record until all members run, or most run with their tables, or 60 s have passed. The current shards have then written their records back.
It detects the restore by the cluster id, or by a lower revision than its own. Established flows need no write, so they do not wait.

**Rejected.** Not counting an empty witness, which brings back the stall of three shards, and does not stop the outdated owner. A majority of any shards, which two rebooted ones and the outdated one are.
A wait without an end: if half of the machines are lost with etcd, only their forced removal would end it, which loses their slices' sessions. For the same reason a shard that has kept running does not wait.

**Cost.** If half of the shards have no tables and one stays down, a slice that has lost a replica admits no flow for that minute.

**Tests.** `test_outdated_and_rebooted_shards_wait_for_the_current_ones`, `OutdatedShardTest`, `RestartAndStoreLossTest.RestartedBuddyTakesOverOnceMostShardsRunOrTheBarrierEnds`.
