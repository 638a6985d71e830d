# A retired shard fired `ShardnatNodeNotReady`

**Found by** a model tester of the operator's tools, who drained, removed and stopped a shard and deleted its target.

**Cause.** The rule remembered a node for 15 minutes, so that a dead one fires it. An earlier fix for retired shards had missed this rule.

**Fix.** It counts only nodes that are still targets.

**Test.** `deploy/monitoring/alerts_test.yml`.
