# A downgrade made dedicated addresses shared

**Found by** a model tester of the operator's procedures. After a downgrade to 0.6.0 and an upgrade, a tenant got no connection, and after an undrain another tenant got its address.

**Cause.** 0.6.0 does not know a slice's kind, and drops it when it resets the slice. The group then looked like a part of its shard's prefix.

**Fix.** The address pool, which 0.6.0 never writes, still names the group. A process that reads such a record restores the kind as it repairs any lost record.
The group is dedicated, unless it has buckets and none of its addresses was ever allocated.

**Rejected.** Storing the kind in the pool, which the pools of 0.7.0 would lack. A new format version for groups, which running shards of 0.7.0 would refuse.

**Cost.** A shared group without buckets, as after a drain under 0.6.0, becomes dedicated.

**Tests.** `DowngradeTest`.
