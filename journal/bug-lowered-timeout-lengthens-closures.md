# A tenant's former timeout lengthens every later closure (open)

**Found by** a model tester of the operator's tools.

**Symptom.** A tenant's timeout went from 30 days to the default while one shard was stopped. After that shard's start, every closure lasted 30 days instead of 8,465 s.

**Cause.** `PrefixHistory::CompleteRegistration` takes a recorded timeout above etcd's for one that etcd has lost. `PlanRegistration` keeps it in every later registration.

**Options, all rejected by reasoning and none built.**

| Option | Why it fails |
|---|---|
| Record the tenants' generations or their sum, and report a loss only if etcd's are lower | After a restore, `tenant set` works while all shards are stopped. The generations then pass the lost ones, and the closure is too short. |
| Drop the value at the shard's next registration | That shard's file may be the only other copy, and the lost flows may still be live. |
| Let it expire | It needs a wall clock, and would last the same 30 days. |

A file with generation 1 and a long timeout, and an etcd with generation 2 and a short one, arise both from a lowered timeout and from a restore followed by two changes.
To tell them apart, etcd would have to keep each tenant's longest timeout ever, including through writes by release 0.5.0. A closure that is too long costs
availability, and one that is too short gives a tenant another's replies, so the behavior stays.

**Workaround.** If etcd has lost nothing, delete the line `longest_timeout_ns` from the stopped shard's `used-prefix` before its start. No command clears the value afterwards.

**Test.** `test_timeout_that_was_lowered_while_a_shard_was_stopped_lengthens_no_closure`: `plain` is expected to fail, and `workaround` passes.
`test_closure_outlasts_a_lost_timeout_of_a_tenant_that_was_changed_since` runs the history that rules out the first option.
