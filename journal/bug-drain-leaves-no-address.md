# A shard's drain took the last usable shared address

**Found by** a model tester of the operator's commands. 0.7.0 did too.

**Symptom.** With the other shards' addresses drained, `shard drain` succeeded, and every new flow was refused.

**Cause.** Only `address drain` checked that a shared address remains.

**Fix.** `shard drain` has the same check, and the same condition against a concurrent drain. A forced removal has none, because it must work for a lost shard.

**A regression on the way.** The first version had only a unit test, which passed a whole state. The command reads no address records by default, so a model tester found that every drain timed out once the lowest address had a record. It now reads them.

**Tests.** `test_shard_with_the_last_shared_address_is_not_drained` and `AddressActionsTest.ShardWithTheLastSharedAddressesCannotBeDrained`.
