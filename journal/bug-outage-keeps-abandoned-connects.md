# An outage kept abandoned connects for too long

**Found by** the simulator. After repeated pauses of all shards, with 0.2% random loss, a host reported an outage for seconds after the last fault.

**Cause.** An outage delayed the expiry of unanswered SYNs too, by up to 60 s. With their own 60 s, that exceeds the promised 80 s.

**Fix.** They get no delay. The VM has no connection yet, and its next SYN opens another session.

**Test.** `OutageExpiryTest.AbandonedConnectEndsDuringAnOutageOfItsHost`.
