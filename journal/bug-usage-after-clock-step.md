# A step of a shard's clock hid its usage

A model tester of the environment started a shard 8 hours ahead, and corrected the clock after 6 s. `tenant usage` then reported 116 of 200 datagrams, with exit code 0.
A model reviewer added that a step beyond the retention deletes all files.

## Cause

The open minute only rose, because a file's name must identify its content. Expiry trusted the clock.

## Fix

- After a backward step of over a minute, the process continues under a new writer's number, so it can write any minute again.
- The [ledger](bug-usage-cursor-skips-counts.md) moves counts of a future minute to the present, as it moves late ones. A sum without `--to` includes them at once.
- A shard keeps the files of the latest `retention_days` + 1 days *that have files*. A step adds one such day, and needs no state or second clock to be harmless.
- A reader bounds each shard's retention by its own clock.

Bounding the calendar by the monotonic clock was rejected: it keeps the error of a machine that booted with a wrong clock, which is the usual case.

## Cost and limits

Files expire by whole days, and later in a cluster that has days without traffic. A shard whose clock is behind delays the cursor by as much, and loses nothing unless it is behind by more than the retention.

## Tests

`FileStoreTest.ClockStepBeyondTheRetentionDeletesNothingAndCountsFollowItsCorrection`, the model test of the ledger, and the future file in `test_late_counts_reach_the_cursor_once_and_change_no_returned_minute`. The tester's script now gives 200 of 200.
