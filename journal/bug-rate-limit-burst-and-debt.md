# A rate limit admitted too much, and then too little

**Found by** a model tester of placement and tenants.

**Symptom.** Under `--new-flow-rate 10`, a burst to many servers had 158 flows admitted, and flows far below the limit were then refused for 15 s.
Raising a rate under traffic refused thousands of flows for up to 19 s.

**Cause.** Each slice admitted from a whole bucket of its own and reported afterwards, and the ledger's debt had no bound. A ledger that still had
the old rate turned the reports of slices with the new one into a long debt, which they adopted.

**Fix.** A slice asks the ledger for tokens before it admits, and returns those that it does not use. No bucket goes into debt, so an answer under
another rate has no lasting effect and needs no generation.

**Rejected.** A bound on the debt ends the refusals, but leaves the burst. A share of the bucket for each slice refuses a burst to one server.

**Cost.** Each first packet of a tenant with a rate limit waits for one round trip to the ledger; this was not measured. If the ledger has not answered
in 50 ms, the slice admits from its own bucket, so during that fault each slice can admit the whole rate, as before.

**What failed.** Waiting for a token first counted as `quota_unavailable`, which hid 500 of the refusals that a slow buddy caused in a scenario.

A model tester then found two faults in the fix. Slices asked for a token for each waiting packet, so 100 flows of 10 packets got as few as 83
of a bucket of 100; they now count flows. And the request had the type of the old report, so a 0.5.0 ledger charged denied tokens too, and a
tenant got 3 of 200 flows after an excess. Such a ledger now drops it, so during an upgrade the limit errs upwards.

**A new owner's full bucket.** A model tester had 3,297 flows admitted where 3,100 were allowed, while four shards were evacuated in turn. An empty bucket would refuse flows within the limit
after a planned handoff. So the ledger's slice now logs the changed buckets, in at most one record for 64 tenants per iteration, which 0.5.0 ignores. No token waits for that commit.
Tests: `RateLimitTest.*` and `QuotaManagerTest.NewOwnerOfTheLedgerAdmitsNoSecondBurst`.

**A moved ledger's full bucket.** A ledger that an add or a removal moved to another *slice* also started full: 20 flows at a rate of 10. The previous ledger cannot pass its bucket on,
because a removal ends its slice. But each slice's local bucket follows the ledger's answers, so the slice with the last answer knows the balance. Every slice whose local bucket is not full
now sends it to the new ledger, ahead of its own requests, and the ledger keeps the lowest. That is idempotent, so it is repeated without an ack, for at most 1 s. Requests that arrive
before it still get tokens, as they do while map versions differ and the ledger is silent. Tests: `QuotaManagerTest.LedgerThatMovesToAnotherSliceAdmitsNoSecondBurst` and
`MovedLedgerHasExactlyTheRemainingTokensAfterALostMessage`.

**Tests.** `test_burst_within_the_rate_is_admitted_whatever_its_packet_count`, `QuotaManagerTest.BurstOverManySlicesGetsOneSecondOfTheRateAndLeavesNoDebt` and `LedgerThatLearnsOfAHigherRateLastLeavesNoDebt`.
If slices admit without the ledger's tokens, the second admits 400 flows instead of 10. If slices adopt a ledger's debt, the third refuses 1,000.
The first covers a fault of the fix, and passes on 0.5.0.
