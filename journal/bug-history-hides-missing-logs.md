# The history said nothing of missing logs

**Found by** a model tester who replaced and retired shards.

**How it showed.** `session history` was empty with exit code 0, and `whois` was `unknown` for 12 of 150 requests.

**Cause.** The command counted only the members that did not answer. A new disk, a removed shard, deleted segments and lost records all looked like a complete log.

**Fix.** Each log has a time before which it lacks records, and the history is incomplete where two do. A shard that registers again with an empty log writes that time to `replacement-time`. A gap in the segments' numbers shows deleted segments, and coverage records show lost ones.
The generation of a removed shard's intent is the time of its removal.

**Rejected.**
- Copying a shard's log at its removal: 89 GB a day at full load, on shards whose disks set the retention. A removed shard still answers for as long as it runs.
- Deciding by the coverage of each prefix, which would be exact. Nothing records when a prefix was added, so the time before that looks like a loss.

**A regression.** A model tester restarted two spares before `shard add`, and the history was incomplete for good: a shard without slices writes no segment, so its log looked replaced.
Now only an added shard can have lost a log, and the file `unused` stands in for the segments until the first record. The file alone would not cover a spare of 0.7.0, nor the first rule an added shard that has had no slice.
A shard of 0.7.0 that was added and never had a slice still counts as replaced at its upgrade.

**Limits.** The count is cautious: with more than three shards, two missing logs may share no slice. It misses a disk that was replaced under 0.7.0, which wrote no time for it (`test_history_notices_a_disk_that_was_replaced_under_the_previous_release` is expected to fail), and [a power loss](bug-killed-shard-loses-log-records.md).
While a slice replaces a lost buddy, only the owner logs the end of a session that the snapshot has not reached, because a Delete lacks the inside endpoint (`FlowReporterTest.NewBuddyLogsAnEndThatPrecedesItsSession` is expected to fail).

**A shard that continued from its tables** did not record its new directory, as writing that test showed (`test_history_notices_the_new_disk_of_a_shard_that_has_kept_its_tables`).

**Without etcd** the command did not know of removed shards. Each shard's answer now has their times (`test_history_knows_of_a_retired_shards_log_without_etcd`).

**Tests.** `test_history_says_that_the_logs_of_a_replaced_disk_and_a_retired_shard_are_missing`, `HistoryTest.ScanTellsOfDeletedSegmentsAndLostRecords`, `test_restart_of_spares_loses_no_records`, `FlowLogTest.RestartWithoutSegmentsIsALossOnlyAfterARecord`.
