# A restart beside a silent shard stopped billing

**Found by** a model tester of the usage ledger. Release 0.7.0 has it too.

**How it showed.** One shard was down, and the other holder of its files restarted with an intact disk. The cursor answered 503 until the first returned.

**Cause.** A holder counted as complete only after it had compared its files with its partner's, and kept that in memory.

**Fix.** A shard creates the file `caught-up` once it has fetched and verified all that it must hold. What it misses while it is stopped goes to a third shard. So with one silent member, such a holder and the other answering shards have every copied count.
With two silent members, or a new disk, the comparison is still required.

**Rejected.** Sealing without any complete holder, because a month's sum could then lack a shard's counts without an error.

**Cost.** If a disk is restored from an old image while its partner is down, the counts in between are late: they appear once, in a later minute.

**Tests.** `test_minute_is_sealed_after_a_restart_beside_a_silent_shard`, `ReplicatorTest.RestartedHolderCoversASourceOnlyWithItsDiskAndOneSilentMember`.
