# The history omitted and repeated sessions

**Found by** model testers who checked clients' records against `session history`.

**How it showed.** Six connections of 1.2 s from one source port gave four rows. After a pause of 3 s, or an outage of etcd during a change of buddy, sessions were listed twice, and `whois` said `bound` for a free port.

**Cause.** Each replica gave a deletion the time at which it happened to log it, and the reader took any two deletions of one tuple within 2 s for one session. A learner logged its committed deletions only at its next event.

**Fix.** The owner reads its calendar once, when it ends the session, and replicates that time and the session's age (`nat::EndStamp`). All logs then have the same record, and the end time with the public endpoint identifies the session. Every replica logs an end as soon as it learns of the commit.

The stamp has the form of an Update of session 0, in the log record of the Delete. Release 0.7.0 skips an Update of an unknown session, but fails on an unknown type, so a new type would have ended the rolling upgrade.
Records without a stamp, of earlier releases, are still merged by time, but only across logs, one from each, and with matching start times.

**Rejected.**
- The start time as the identity: each replica rounds its own to 100 ms, and a paused buddy's is late.
- The connection number: the record on disk has no room for it, and the two records would still have different positions in the order of pages.

**Cost.** 26 more bytes of replication for each end. Segments have the format `SNATFLW3`, which 0.7.0 refuses to read.

**During the upgrade.** A model tester lost a machine in the middle of an upgrade, and got 104 rows for 100 connections. A replica of 0.7.0 logs the release of a kept port as a deletion, up to 20 minutes after the stamped end.
Equal start times would identify it, but the two records can be pages apart. Its upgraded partner logs the release at the same moment, though, so a page with unstamped records now also reads the releases, and a deletion that merges with one is omitted.
Records merge if their periods overlap, because 0.7.0 gives a kept port's last connection the start of the first.
A session is still listed twice if its port outlasts the last upgraded replica that knew of its end, which takes further faults (`HistoryTest.ListsASessionOnceWhosePortOnlyAnEarlierReleaseFreed`).

**Tests.** `test_history_has_each_quick_reconnection_of_one_tuple`, `HistoryTest.ListsEachQuickSessionOfOneTupleOnce`, `HistoryTest.ListsASessionOnceWhosePortAnEarlierReleaseFreedLater`, `FlowReporterTest.DeleteIsLoggedAtItsCommitWithTheOwnersTime`.
