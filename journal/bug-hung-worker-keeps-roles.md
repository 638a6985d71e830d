# A shard with one hung worker kept half of its roles

**Found by** a model tester of failover. One of a shard's two workers was suspended. The other kept its slices, and `status` stayed critical.

**Cause.** Routers probe a shard as a whole, and so avoided it. But they reported a degraded path only to a shard whose probes were answered, so the running
worker counted as healthy.

**Fix.** A router reports every failing path to the shard. The running worker then hands over.

**Test.** `HungWorkerTest.OtherWorkerLeavesItsRolesBecauseRoutersAvoidTheShard`. It fails with the fix reverted.
