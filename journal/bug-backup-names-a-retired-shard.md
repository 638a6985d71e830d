# A backup that named a retired shard blocked all new flows

**Found by** a model tester of backup and restore.

**Symptom.** After the restore, `shard remove --force` of a shard that had been retired since the backup did not help. The slices of which it
was the buddy were never reset, and every reset slice waits for all others before it admits a flow.

**Cause.** A slice reset itself only after both replicas had restarted, and a retired shard never does.

**Fix.** It also resets if one replica has restarted and the other's shard is removed. A removed buddy that still runs takes over first, as before.
If it is only silent, it has no partner to renew its lease, which ends before the quarantine. Two removed replicas could renew each other's,
so that case still needs `slice reset`.

**Tests.** `test_forced_removal_of_a_retired_shard_that_a_backup_names_unblocks_new_flows` and
`ResetTest.FollowsTheRemovalOfOneReplicaAndTheRestartOfTheOther`.
