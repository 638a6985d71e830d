# A sum of usage fell, or was incomplete without an error

A model tester of the operator's tools killed all shards just after a query, and the next sum was 11 to 22 packets lower. A model tester of the API got 60 of 9,052 packets from a sum with status 200, while a shard was cut off.

## Cause

A query moved the counts from the pinned tables into the process's memory, and answered before they were saved. A silent shard was only a warning, because it was assumed to have stopped.

## Fix

A shard saves and copies what it has summed before it answers, and fails if it can do neither. Doing so in the listing was rejected: the sum may read a later version, and the listing's timeout is short.

A sum of a period that has ended is [sealed](bug-usage-cursor-skips-counts.md), and so exact even with a silent shard, whose last counts go to a later period. Any other sum needs every member, or exits with 1.

## Cost

A query of the open minute waits for an fsync on two shards. While a shard is down, the API needs `to` for a sum.

## Tests

`test_returned_counts_are_on_two_disks` and `test_sum_with_a_silent_shard_is_an_error_unless_its_period_has_ended`.
