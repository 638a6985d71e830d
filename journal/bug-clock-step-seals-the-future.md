# A step of all clocks sealed the future

**Found by** a model tester of the usage ledger. Release 0.7.0, which has no ledger, recovered with a new cursor.

**How it showed.** The clocks of all shards and of the API were 30 days ahead for 12 s, as with one faulty time server. For the next 30 days all counts were late, so sums by period failed and the cursor waited.

**Cause.** A seal ended at the lowest of those clocks, and never moves back.

**Fix.** Each shard compares its calendar with its monotonic clock, and reports a forward step until that has lasted for its own size, or for a day. While most shards report one, nothing after the step is sealed.
After the correction, the counts of the wrong minutes move to the first unsealed one, as for one shard's wrong clock. Backward steps wait just as long for their confirmation, or else their correction would count as a forward step.
A majority decides because one shard that booted with a slow clock must not stop billing, and one restart during the fault must not seal the future.

**Rejected.**
- Unsealing when the present is before the seal's end. A common backward step looks the same, and would move a month's counts into one minute. A stored cursor would also skip the reopened minutes.
- A seal that advances at most twice as fast as the monotonic clock. It still seals as much future as the fault lasts, and lags for years after a boot in 1970.

**Cost.** If most shards' clocks are rightly stepped forward by over a minute, the cursor waits and sums of ended periods fail for as long as the step, at most a day, or until those shards restart.

**Open.** The future is still sealed if the step is confirmed, or if half of the shards start with the wrong time. Nothing inside the cluster tells that from a long outage. `LateFileTest.CountsKeepTheirMinuteAfterAllClocksWereAhead` is expected to fail.

**Tests.** `test_forward_step_of_all_clocks_seals_no_future_minute`, `StepDetectorTest`.
