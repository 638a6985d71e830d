# The loss of all shards with etcd's data raised no alert

**Found by** a model tester of the operator's tools, with a real Prometheus.

**Symptom.** All 60 flows were lost and every slice was closed, but `ShardnatSessionsLost` did not fire.

**Cause.** The rule looked for a rise in a slice's count of resets. Slices that are added again start at 0, and no metric showed a closure.

**Fix.** Owners export `shardnat_slice_closed_seconds`, and the alert also fires while it is positive.

**Tests.** `deploy/monitoring/alerts_test.yml` and `test_prefix_whose_slices_etcd_has_lost_is_added_closed`.
