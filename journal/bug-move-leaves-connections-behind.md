# Closed connections kept their sessions after a move or an agent's restart

**Found by** a model tester's record of requests under single faults: 89 to 195 closed connections had a session a minute later. 0.5.0 had none.

**Cause.** Only the host agent's table [answers a probe](bug-keepalives-break-live-connections.md). A local cluster had no directory for it, and
`vm move` left it behind. With a directory, 35 sessions remained. Each had a server's RST behind unacknowledged data, at most 5 s before a move.

**Fix.** The table [needs no directory](bug-outdated-connection-table.md), and `vm move` copies the VM's entries once the old attachment has ended.
By then the new host has forwarded segments, so it logs them from before the attach, and applies them to the copies. It answers no probe
meanwhile, since "unknown" would delay the next one by 130 s.

| Option, not built | Why not |
|---|---|
| Copy before the attach | The VM may then reuse a "closed" tuple on the old host |
| Detach, copy, attach | The copy lengthens the outage, and an interrupted command leaves the VM on no host |
| Copy afterwards, and keep the new host's entries | It misses a RST or half of a close in between |

The command copies no connection unless etcd shows that no other attachment lay between the two.

**Cost.** Two or more admin requests before the attach, and two scans of the old host's tables by its worker.

**Other changes of attachment.** `vm attach` to the VM's present host copies the entries in the same way. So does a rollback, without the tuples that
the failed destination has seen.

**No fix.** If that destination, or the previous host of a `vm attach`, does not answer, nobody knows which segments it has forwarded. Only a segment
could ask the VM, so those sessions stay: `test_host_that_replaces_a_dead_one_reports_a_close` is expected to fail.

**Tests.** `KeepaliveTest.ConnectionThatClosedUnnoticedEndsAfterAMove`, `test_next_host_reports_a_reset_that_the_shard_could_not_verify`,
and the moves in `ProbeResponderTest`.
