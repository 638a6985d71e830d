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

**Limits.** The count is cautious: with more than three shards, two missing logs may share no slice. It misses the loss of one log for a time in which a slice had no buddy, and a disk that was replaced or a shard that was removed under 0.7.0. Without etcd, the command does not know of removed shards.

**Tests.** `test_history_says_that_the_logs_of_a_replaced_disk_and_a_retired_shard_are_missing`, `HistoryTest.ScanTellsOfDeletedSegmentsAndLostRecords`, `test_restart_of_spares_loses_no_records`, `FlowLogTest.RestartWithoutSegmentsIsALossOnlyAfterARecord`.
