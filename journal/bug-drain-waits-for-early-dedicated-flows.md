# A dashboard test's drain did not end

**Found by** CI, in one run of `test_added_addresses_and_a_stopped_drained_shard`.

**Symptom.** `shard drain --wait` reported "2 flows that it referred to other slices remain" until the test's timeout. The shard had no session.

**Cause.** `address allocate --wait` returns once every slice gives the tenant that address. The address's group admits flows without a referral only after one more scan.
The test opened its flows at once, and kept them open. In 1 of 6 repetitions with 24 flows, all were referred (`dedicated_flow_referred`); in the others, none.
A drain waits for the flows that its shard has referred, because the referral is the only record that leads from a flow's bucket to its session.

**Wrong guess.** That a referral had outlived its session. Both sessions were alive.

**Fix.** The product kept its design, which only `docs/architecture.md` had stated. The operations guide now does too, and the test opens its flows after `tenant_homed`. Its assertions are unchanged.

**Rejected.** Handing the referrals to the buckets' next homes would shorten such drains, but is a new protocol for a case that costs only time.
