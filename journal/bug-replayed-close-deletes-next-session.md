# A replayed close deleted the session of the tuple's next connection

**Found by** the simulator, in 1 of 100,000 seeds of 0.5.0 (15814): during repeated pauses of all shards, the buddy lacked a translated session.

**Cause.** The message suggests a fault of replication, which was the first guess. The log was right:

1. The buddy's fast path translated a connection's close while the owner was paused.
2. The VM reused the tuple. The owner still saw an established session, and translated the new SYN through it.
3. A router replayed the old FINs to the owner. They matched the tracked sequence numbers, so the session became closed.
4. A second copy of the new SYN met a closed session, which the owner deletes and creates again.

Between the Delete and the Create, the server knew an endpoint that the buddy did not hold. The seed drew the same port again. After a drain
the second SYN leaves from another address, and the answer to the first is dropped.

**Fix.** The tracker already ignored a RST between a new SYN and its SYN-ACK. It now ignores a FIN too.

**Cost.** If the "new" SYN was itself a stale copy, a real close is noticed only by the probe that every unverified close causes.

**Test.** `ReplayedCloseTest.CopyOfTheNextSynDeletesNoSession`, which sees two public addresses on 0.5.0.
