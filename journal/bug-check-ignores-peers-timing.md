# `shard check` accepted a timing that the start refused

**Found by** a model tester of the operator's tools.

**Symptom.** With a `failover.max_packet_age` too long for another shard's port quarantine, `check` passed and the start then failed.

**Cause.** The fix for differing leases gave the start a comparison with the other shards' registrations, and `check` did not get it.

**Fix.** `check` calls the same function on the state that it reads from etcd.

**Test.** `test_shard_check_refuses_a_packet_age_that_exceeds_the_quarantine_of_others`.
