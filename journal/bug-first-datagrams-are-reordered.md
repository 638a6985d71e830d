# The first datagrams of a new UDP flow were reordered

**Found by** a model tester of the hosts, with bursts of four datagrams and no fault. 0.6.0 kept their order.

**Cause.** A worker has two queues. A datagram without a session takes that of the first packets, which each iteration reads last, and one with a pending session takes the other.
The second datagram of a burst often misses the session while the worker creates it. The third finds it, and the next iteration processed the third before the second.

**Wrong guess.** That XDP overtook datagrams on their way to the worker, [when the session's hold ends](bug-fast-path-overtakes-waiting-packets.md). The orders showed otherwise: in 82 of 84, the second datagram came after the fourth.

**Fix.** After a batch with a datagram or a ping, the worker reads its first packets once more in the same iteration, unless it has a backlog.

| Bursts of 400 in another order, on a busy machine | Runs |
|---|---|
| Before | 51, 33, 61, 53 |
| After | 0, 0, 0, 0 |

| Rejected option | Fault |
|---|---|
| Pending sessions' datagrams take the queue of first packets | They would need credits, so an overload could refuse packets of an admitted flow |
| XDP counts each session's queued packets, and translates only at 0 | A stream that is faster than the worker would never leave the worker, and would lose packets at its rate limit |

**Cost.** One more read of a usually empty queue in such an iteration. It was not measured.

**What stays.** A datagram can still be overtaken behind a backlog of first packets, or if the worker is preempted as the hold ends.

**Tests.** `DataPathTest.DatagramThatMissesItsNewSessionIsProcessedInTheSameIteration`. `OpenSliceIssuesTest.FirstDatagramsOfANewFlowKeepTheirOrder` preempts the worker, and is expected to fail.
