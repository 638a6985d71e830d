# Waits for a lease were hidden, or reported as lost sessions

**Found by** model testers of operations and of the operator's procedures.

**Symptom.** After a machine's loss, a healthy shard's drain stayed at 0 sessions for 20 minutes, and no output said why. A shard that replaced the lost one was reported for 19 minutes as
"sessions were lost in a reset", fired `ShardnatSessionsLost`, and came with the advice to reopen all slices, which does not help there and is unsafe for others.

**Cause.** A displaced session's port is withheld by the closure, which the count of retained ports omitted. One number, `closed_seconds`, stood for both the wait for lost flows and the wait for a lease.

**Fix.** The count includes those ports, so `lease_not_returned` appears, and the drain's progress names the lease. A slice also reports `loss_closed_seconds`, which is 0 unless flows may have been lost.
The metric and the advice follow that. A wait for a lease alone is `lease_not_returned`, and critical only if it makes the gateway refuse flows.

**Rejected.** Setting `closed_seconds` to 0 for such a wait: the slice does admit nothing, and `address allocate` relies on that field.

**Cost.** One counter for each slice. A reopened slice that waits for a lease no longer counts in `shardnat_slice_closed_seconds`.

**Test.** `test_drain_names_the_lease_that_withholds_displaced_ports` and `test_replacement_of_a_lost_machine_reports_no_lost_sessions`.
