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
