# A restart beside a silent shard stopped billing

**Found by** a model tester of the usage ledger. Release 0.7.0 has it too.

**How it showed.** One shard was down, and the other holder of its files restarted with an intact disk. The cursor answered 503 until the first returned.

**Cause.** A holder counted as complete only after it had compared its files with its partner's, and kept that in memory.

**A fix that was undone.** A shard created a file once it had fetched all that it must hold, and then counted as complete while only one member was silent. I assumed that what it misses while it is stopped goes to a third shard.
A model tester of the fix stopped the third shard too, let the source run alone, and then crashed it and started the others. The sum of an ended period was 40 of 840 packets, with exit code 0, and that read sealed it. A wrong sum is worse than a waiting cursor.

**Not tried.** The holder could save that its partner fell silent while it was still complete, with that partner's registration, and rely on that only while the registration stays.

**Rejected.** Sealing without any complete holder, because a month's sum could then lack a shard's counts without an error.

**Tests.** `test_minute_is_sealed_after_a_restart_beside_a_silent_shard` is expected to fail. `test_sum_fails_without_the_only_shard_that_ran_in_its_period` guards against the undone fix.
