# Two replicas handed a slice back and forth

**Found by** the simulator: a record changed 40 times in 42 ms, after etcd had returned empty.

**Cause.** A shard had missed the end of its own evacuation. It wrote the old intent back to etcd, and its buddy, which knew the new one, waited for its next batch
of repairs. Meanwhile the buddy failed the slice back and the shard evacuated it, once a millisecond. The existing guard waits only until an owner's watch shows its own epoch,
which proves nothing about a store that has lost data.

**Fix.** A planned handoff waits until the ownership is 100 ms old. The handoffs lose nothing, and end with the repair. Waiting for a shard's own repairs
was not chosen: a repair that keeps failing would block every evacuation.

**Test.** `DisputedIntentTest.ReplicasHandTheSliceBackAndForthAtABoundedRate`.
