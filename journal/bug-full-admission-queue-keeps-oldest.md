# A full admission queue kept the packets with no time left

A model reviewer of the tests' history found that `OwnerWithAFullQueueCrashes` had been weakened. After the old isolation of 300 ms, the new
owner admitted 49 flows instead of over 300.

**Cause.** The routers' oldest copies filled the tenant's share, and expired before the new buddy was ready. The newer ones were dropped.

**Fix.** A packet that finds its tenant's admission queue full displaces that tenant's oldest. The test has its old isolation and bound.

**Not restored.** It also expected 1,000 refusals to be counted before the crash. The tunnel has no acknowledgment of single packets, so
routers still hold copies of those, and the new owner admits some: counting them would break P4. See [refusal-counts.md](refusal-counts.md).
`OwnerWithAFullQueueCountsEveryPacket` requires instead that all 2,400 are counted within a second.
