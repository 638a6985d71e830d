# The new-flow rate while its ledger is silent

**Problem.** After 50 ms without an answer, each slice applied the tenant's whole rate, so 256 slices could admit 256 times the limit.

Flows admitted in 10 s of silence, at a limit of 100 a second, with 1,000 a second offered to 15 of 16 slices:

| Rule | Admitted |
|---|---|
| Each slice applies the whole rate | 9,960 |
| An equal part for each slice | Not run. A tenant that uses one slice would get 1/16 of its limit |
| The slice's recent rate, or an equal part if that is more | 1,722, because the ledger had served the slices unevenly, and those that it had starved got a part on top |
| The same, with the equal part scaled by the last known level of the ledger's bucket (chosen) | 900 to 1,300, the test's bounds |

A packet beyond the share is not refused. It waits as it does for a grant, so a takeover of the ledger refuses no burst that is within the limit.
The shares add up to more than the rate, and less than twice it, only if slices that were idle become busy during the silence.

**Tests.** `QuotaManagerTest.RateLimitIsClusterWideWhileTheLedgerIsSilent` and `BurstAboveTheShareWaitsForASilentLedger`.
