# A full etcd, or one without a member, looked healthy

**Found by** the project's own review of its assumptions; both were documented limits.

**Symptom.** Over its quota, etcd serves reads and refuses every takeover, and only a log line said so, after the first had failed. The loss of a member was not listed.

**Fix.** Every 5 s each shard sends a transaction with a write and a condition that is never true. etcd applies its quota before it evaluates the condition, so the probe changes no record and
fails exactly when a takeover would. etcd's list of alarms would not do: it is empty until a write has failed. The result is in the shard's report, so `status` and an alert both have it.
`status` also reads through each configured endpoint.

**Cost.** One Raft entry every 5 s for each shard. `status` takes 600 ms while a member is silent.

**Test.** `test_full_etcd_is_unhealthy_before_any_write_has_failed` and `test_loss_of_one_etcd_member_fails_the_check`.
