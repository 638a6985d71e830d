# `session whois` said `unbound` of a bound port

**Found by** a model tester of the operator's tools.

**Symptom.** With `--at`, a deposed owner denied the sessions that its successor had created, once the successor's replicas were
stopped. Without `--at` and without etcd, the command denied live connections, and `session list` omitted them and exited 0.

**Causes.**

- An owner that is cut off writes coverage until its lease ends. A lease shows that the table's ports are not reused, but not that the
  table is complete: the successor creates sessions within milliseconds.
- Without etcd, the list of slices comes from the shards that answer. A slice that none of them holds was taken as empty.
- Writing the test showed a third: without etcd, the live query believed a deposed owner.

**Fix.** A coverage record now has the time up to which the replica's role is confirmed, which is the end of its lease minus
`failover.lease`. `unbound` needs a confirmation after the queried time. The field uses bytes that were zero, so the format keeps its
version. For records of 0.5.0 the reader takes the record's time minus the lease.

Without etcd, the live query needs the buddy to confirm the owner. Each shard reports how many slices the cluster has, so a listing
knows whether it lacks any.

**Rejected.** Subtracting the lease from every record needs no new field, but would make the last 10 s `unknown` in a healthy cluster.

**Cost.** A query for the present moment can take 2 s instead of 0.7 s. The last second or so of a table gives `unknown` instead of
`unbound`, and the last 10 s in a log of 0.5.0. Without etcd, `session list` exits 1 if a slice has no buddy.

**Tests.** `test_deposed_owner_does_not_deny_the_sessions_of_its_successor`, `test_live_sessions_without_etcd`,
`WhoisTest.UnboundNeedsALaterConfirmation` and `WhoisTest.LastLeaseOfATableWithoutConfirmationsIsNotCovered`.
