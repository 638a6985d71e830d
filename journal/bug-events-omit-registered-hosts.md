# `events` silently omitted registered hosts without etcd

**Found by** a model tester of the operator's tools.

**Cause.** Only etcd has the admin addresses of hosts that registered with the API, and the command ignored its failure to read them.

**Fix.** It reports `etcd` among its `errors`, as it does a silent node, and still lists the other nodes' events with exit code 0. Asking the shards for those addresses was rejected, because it would hand them the hosts' tokens.

**Test.** `test_events_say_that_they_may_omit_a_registered_host_without_etcd`.
