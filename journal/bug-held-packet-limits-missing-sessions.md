# A held packet limited the sessions that did not fit in the fast path

**Found by** a model developer, in `large-pair` with [a small table](fast-path-capacity.md): `worker_rate_limit` dropped 42,000 packets around the faults.

**Cause.** Such sessions need tokens only while the worker lags. The fast path read the lag from the time up to which the worker has *finished* its
packets. That time stops at a first packet that waits for a buddy, and in a worker's first second, although the worker may be idle.

**Fix.** The worker also publishes how far it has *read* its queue, and the fast path uses that. Held packets have their own shares.

**Test.** `FastPathCapacityTest.FirstPacketThatAwaitsABuddyLimitsNoOtherSession`, which was an expected failure.

## What remains

A worker that really stalls or lags still limits these sessions. `large-pair` at 1/8 load, with 131,072 entries and 12,500 packets/s, ran once for each row on a busy machine:

| Code | Lost packets | Lost mappings | Late recoveries |
|---|---|---|---|
| Before | 58,962 | 10 | 1,074 |
| After | 16,313 | 0 | 0 |
| And no limit below a lag of 100 ms instead of 5 | 12,177, now as `worker_queue_full` | 0 | 0 |

The last change mostly moved the loss, and would let a flood delay other tenants by 100 ms, so it was dropped.
`FastPathCapacityTest.ShortStallOfTheWorkerLimitsNoSession` is expected to fail.
