# `session whois` omitted `end_time` after a restart

**Found by** a model tester of the operator's tools.

**Symptom.** After a rolling restart between `--at` and the deletion, 14 s apart, `end_time` was null for 20 of 20 sessions.

**Cause.** A shard used only the first record after the given time, which was a snapshot's. The command kept the first shard's answer, although that
shard may have given up its replica before the deletion.

**Fix.** A shard follows the binding's later records to its deletion. The command takes the latest `end_time` of the replies that describe the same session.
Neither changes the result or the tenant. A query reads no more segments than before.

**Test.** `WhoisTest.FindsDeletionAfterActiveRecords` and `test_whois_reports_the_end_time_after_the_first_replica_has_moved`.

## An `end_time` for a live session

**Found by** a model tester of that fix, which at first took any reply's `end_time`: 25 of 25 answers were false in 5 of 6 one-way cuts from a buddy to its owner.

**Cause.** A buddy logs a deletion before its commit. If the owner then replaces that buddy, it revokes the deletion, and the former buddy never learns of it. By reading, 0.5.0 gave the same answer if that buddy's name sorted first.

**Fix.** The revocation logs the session as active. Each reply now has the time of such a last record, and a deletion counts only if it is later by over 2 s, the allowance for clock skew.

**Cost.** A true deletion within 2 s of another replica's last report is omitted. Without the reply of a shard that logged the revocation, the false time remains.

**Tests.** `MergeRepliesTest.IgnoresADeletionThatTheOwnerHasRevoked` and `WhoisTest.RevokedDeletionIsNotTheEnd`.

**What stays.** A model tester of this fix paused the buddy for 3.5 s. It then applied the queued Delete and logged it 3 s after the revocation, so the false time counted:
in 6 of 12 rounds with a heartbeat interval of 100 ms, and in 0 of 10 with the default. A shard could report a deletion only once a coverage record's `confirmed_time` has reached it; that was not built.
`MergeRepliesTest.IgnoresARevokedDeletionThatAPausedBuddyLogsLate` is expected to fail.

## The buddy waits for the commit

A buddy now logs a deletion only once it is committed, or when it takes over. A revoked one is never logged, so the allowance of 2 s and its lost end times are gone.
The command still ignores a deletion that precedes another replica's last report, because the logs of 0.6.0 have such records.

**Rejected.** Requiring a later `confirmed_time` in the same log needs no change to the writer. But a buddy is confirmed by its own acks, while the commit can still wait for a learner.

**Test.** `AppliedDeleteTest`, which replaces the expected failure above.

## Logs of 0.6.0

Without the allowance, a revoked deletion in a log of 0.6.0 counted if the owner's clock was slow. Only those logs have deletions without an end reason,
so a shard's reply now has the reason, and the allowance applies to a deletion without one. `MergeRepliesTest.IgnoresADeletionThatTheOwnerHasRevoked` has that case again.

**What stays.** The record of a paused buddy of 0.6.0 looks like a true deletion after a handoff. Its expected failure is back too.
