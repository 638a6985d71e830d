# A held packet limited the sessions that did not fit in the fast path

**Found by** a model developer, in `large-pair` with [a small table](fast-path-capacity.md): `worker_rate_limit` dropped 42,000 packets around the faults.

**Cause.** Such sessions need tokens only while the worker lags. The fast path read the lag from the time up to which the worker has *finished* its
packets. That time stops at a first packet that waits for a buddy, and in a worker's first second, although the worker may be idle.

**Fix.** The worker also publishes how far it has *read* its queue, and the fast path uses that. Held packets have their own shares.

**Test.** `FastPathCapacityTest.FirstPacketThatAwaitsABuddyLimitsNoOtherSession`, which was an expected failure.
