# Nodes could differ in settings that they must share

**Found by** a model tester of the operator's tools (the port range) and a model tester of the failover (the lease).

**Symptom.** A rolling restart that changed `ports.first` passed `status --check` until one shard had the only copy of everything. One shard with
a lease of 60 s also passed it, and after a partition it translated on ports that its successor had bound again after 15 s.

**Cause.** Each node checked the timing rules against its own file only, and nothing compared the nodes.

**Fix.** Every node reports the cluster-wide settings that it uses. `status` warns if they differ in a key that must be equal, or if the worst
combination of their timers breaks a timing rule. Any other difference is `info`, so that it can still be rolled out under `status --check`.

A warning does not prevent a double binding, so a shard also registers its lease, packet age and quarantine. After registering it reads those of
the others, and shortens its lease or lengthens its quarantine where a pair would break the rule. Of any two running shards one registered later,
so no running shard has to change a timer.

| Rejected | Why |
|---|---|
| The new owner waits for the longest lease that it knows of | Its view of etcd may be older than the holder's start |
| Every holder follows the shortest lease in etcd | The same, for a holder that is cut from etcd |
| Refuse the start | A stopped shard's registration looks like a partitioned one's, so a change of all files at once could never start |

**Cost.** An adapted shard keeps the adapted timers, and a warning, until its next restart.

**Not covered.** Nodes of 0.5.0 report and register nothing. A removed shard is ignored, so if it keeps running and is added again, only `status` notices a conflict.

**Test.** `test_shared_settings.py`, `AdaptTimingTest` and `SettingProblemsTest`.
