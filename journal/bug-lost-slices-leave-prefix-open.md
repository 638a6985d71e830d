# A prefix whose slices etcd had lost was opened at once

**Found by** a model tester of backup and restore.

**Symptom.** After the loss of all shards together with etcd's data, or a restore of a backup from before a shard's addition, `shard add` gave the
ports of live lost flows to new ones, without any quarantine.

**Cause.** Only etcd recorded that a prefix had been used.

**Fix.** Every shard writes the prefix and epoch of every slice to `used-prefix` in its flow log's directory, and registers those that etcd lacks. New
slices on such a prefix start closed.

The first version recorded only the shard's own prefix. With the directories of two of three shards erased, 8 of 12 slices opened at once.

A second tester gave a tenant a longer idle timeout than the cluster's. Its record was lost too, so the closure ended early, and 70 of 150 replies reached another tenant.
The file and the registration now also hold the longest timeout. A first version registered it only together with lost slices, which missed a backup from before `tenant set`, and did not retry a failed write
(`test_closure_outlasts_a_tenant_timeout_that_etcd_has_lost`, `test_shard_retries_a_failed_write_of_its_prefix_history`).

**Rejected.** Starting every prefix closed would make each first start need `slice reopen`, until operators run it without thought.

**Cost.** A cluster that is set up again on the same machines with an empty etcd needs `slice reopen`.

**What stays.** If no shard with that file has started before the addition, [nothing tells it from a first one](limits-without-a-fix.md). The manual has a procedure for it.

**Tests.** `test_prefix_whose_slices_etcd_has_lost_is_added_closed` and `test_lost_prefix_is_added_closed_without_its_disk`, whose case `no_disk_remains` is expected to fail.
