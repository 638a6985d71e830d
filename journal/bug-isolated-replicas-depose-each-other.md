# Two isolated replicas deposed each other

**Found by** seeds with slow snapshots, about one in 1,700, as "flapping".

**Cause.** Two replicas have no router, no link to each other, and different witnesses. An unusable owner did not prove its liveness, so that a usable buddy takes over at once.
So each deposed the other after 250 ms, and a longer snapshot to a third shard never ended.

**Fix.** An unusable owner proves its liveness if it has itself taken over, and has a reachable learner. The rule for a silent host already had that exception.

**Rejected.** A wait that doubles with each deposition. It needs a cap, which a longer snapshot exceeds, and it delays the takeover from a dead owner by the whole wait.

**What it costs.** If such an owner dies, its buddy waits for the next proof, up to 1.8 s, unless the slice's traffic reaches it.

**Test.** `IsolatedReplicasTest.TakeoversLetALongSnapshotEnd` was the expected failure, and now also has a snapshot of 6 s.
