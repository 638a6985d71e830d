# Planned changes raised false alarms

**Found by** model testers of the clients and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `ShardnatSliceUnavailable` fired after `shard remove` | It took every slice with recent sessions for an existing one | It is silent while all of the cluster's slices are routed | `alerts_test.yml` |
| `ShardnatPortsNearlyExhausted` fired when the shard was added again | Its ports start in quarantine | It skips a slice without sessions | The same |
| `status --check` failed for 60 s after a restart with fewer workers | Peers keep an accepted link for that long | A report omits such a link if a later process of that node has one that is up | `test_status_omits_the_links_to_removed_workers` |
