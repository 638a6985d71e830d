# A slice that had no buddy in a backup was reset open

**Found by** a model tester of backup and restore. The backup dated from when only the first shard had been added. After the documented restore, 24 and 17 of 120 new
connections got the endpoints of another tenant's idle ones.

**Cause.** A reset counted as a loss only if the record had a buddy, because a slice admits nothing before that. A restored record says nothing about what came after it.

**Fix.** Every reset counts as a loss.

**Cost.** A shard that restarts between its addition and its first buddy gets closed slices, although they had no flow.

**Test.** `test_slice_that_had_no_buddy_in_the_backup_is_reset_closed`.
