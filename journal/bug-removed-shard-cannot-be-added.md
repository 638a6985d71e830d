# A removed shard could not be added again

**Found by** a model tester of the operator's tools.

**Symptom.** `shard add` said that a running shard was down, if it had been removed and `operator.toml` did not list it.

**Cause.** The client ignores the admin address that a removed shard has registered, since that machine may be gone.

**Fix.** It uses the addresses of the shards that `shard add` names.

**Test.** `test_removed_shard_that_only_etcd_lists_can_be_added_again`.
