# A prefix whose slices etcd had lost was opened at once

**Found by** a model tester of backup and restore.

**Symptom.** After the loss of all shards together with etcd's data, or a restore of a backup from before a shard's addition, `shard add` gave the
ports of live lost flows to new ones, without any quarantine.

**Cause.** Only etcd recorded that a prefix had been used.

**Fix.** A shard writes its prefix and the epoch of its slices to `used-prefix` in its flow log's directory, and registers that epoch. If etcd has no slice
of that epoch or a later one on the prefix, the new slices start closed.

**Rejected.** Starting every prefix closed would make each first start need `slice reopen`, until operators run it without thought.

**Cost.** A cluster that is set up again on the same machines with an empty etcd needs `slice reopen`.

**What stays.** A prefix that also moves to another disk, or whose shard has no flow log, leaves no record anywhere. The manual has a procedure for it.

**Test.** `test_prefix_whose_slices_etcd_has_lost_is_added_closed`.
