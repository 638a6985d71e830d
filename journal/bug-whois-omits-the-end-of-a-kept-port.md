# `whois` omitted the end of a session that kept its port

**Found by** a model tester's checker, in about one of 300 answers after faults. The tenant and the VM were right.

**Cause.** Two, both only for a port that a fault has kept bound.

- A snapshot or a restart reports the ended session again, and the search stopped at that record.
- The answer came from the first log that had a binding. That could be a former replica's, which lacked the port's next session, or a paused buddy's with a late start. The other logs' ends then belonged to no matching session.

**Fix.** The search continues past such reports for a minute. Among logs that name the same flow, one whose replica was confirmed at that time wins, and then one with a committed end.

A third cause needed no kept port. For a query at a session's first packet, only the logs of its first replicas had the exact start. Later replicas had the end, but a start that was rounded past the query.
Likewise, the replicas that had logged an end could lose the slice before the query's time. Such a log now adds that end to its answer, and it counts if another log binds that session.

**Not bugs.** The checker also reported `bound` after a session's end, with that end, which is how a kept port looks. And it reported `unknown` for a free port while no replica was running.

**Tests.** `WhoisTest.FindsTheEndBeforeTheReportsOfAKeptPort`, `WhoisTest.ReportsTheEndOfASessionWhoseRoundedStartFollowsThePeriod`, `MergeRepliesTest.PrefersTheSessionThatACurrentReplicaKnows`.
