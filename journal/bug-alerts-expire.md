# Alerts ended while both replicas were still down

**Found by** a model tester of the deployment.

**Symptom.** 15 minutes after both replicas of a slice had failed, no alert fired.

**Cause.** A dead node exports nothing, so the rules remembered its series for 10 or 15 minutes. A longer window would only move the limit, and keep alerting for removed slices.

**Fix.** Every shard exports how many slices the cluster has, and `ShardnatSlicesMissing` compares that with the routed ones. It also fires if no shard answers. `ShardnatTargetDown` covers any dead target.

**Test.** `alerts_test.yml` evaluates both after 2 and 3 hours.
