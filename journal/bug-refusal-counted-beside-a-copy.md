# A refusal was counted although a copy had another result

**Found by** the simulator, in 13 of its first 100,000 seeds on 0.5.0 and 4 of 20,000 others. Seven were analyzed. All have overlapping faults.

| Seeds | Cause | Fix |
|---|---|---|
| 2732, 11138 | The packet waited on a referral's target, which revoked the referral meanwhile. The home then admitted or refused a copy, and the target counted the original's timeout | A timeout under a revoked referral counts as `wait_timeout` |
| 13180 | The slice that had refused the packet lost both replicas. After its reset it passed a copy on to a new home | A reset slice drops copies of first packets that are older than the reset |
| 227784503, 227784568, 227796790 | The packet waited on a previous holder without a buddy, while its copy skipped that holder | None |

With the two fixes applied to 0.5.0, the first three seeds pass, and so does 227782109.

**The open case.** Counting such a timeout as `wait_timeout` makes all seven seeds pass. But then a holder that cannot reach its buddy refuses flows without
counting them, after a single fault, which the brief forbids and `LookupTest` checks. A fix needs the home to learn of the holder's refusal first.

**Tests.** `OverflowTest.TimeoutIsARefusalOnlyWhileCopiesStillFollowTheReferral` and `OverflowTest.ResetSlicePassesOnNoCopyOfAnOlderFirstPacket`.
`SummaryTest.HolderCountsNoRefusalOfAPacketWhoseCopySkipsIt` is expected to fail.
