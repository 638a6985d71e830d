# The load generator sustained its own overload

**Found by** a model tester of capacity: after an 8 s burst at peak, 459,000 flows broke, and the loss lasted to the end of the run.
`peak-burst.toml` repeats it, with 521,712 broken flows. The shards refused nothing, and 5 of the 16 generator threads dropped 11M datagrams.

**Cause.** In each iteration a thread ran every timer that was due, but read at most 1,024 packets. Above its capacity the iterations
grew to 2.4 s, its queue overflowed, and its flows retransmitted. That kept it above its capacity after the burst.

The threads run the product's host agent, which was the other suspect. In a profile of the collapse, the agent and the generator together had 7% of the
time. The rest was the kernel and the XDP programs, which carry each sent packet on the sender's CPU.

**Fix.** An iteration advances the schedule by at most 2 ms, and retransmission timeouts follow that schedule. An overloaded thread falls behind
and catches up. Its late flows and probes still make the run invalid, and so does a schedule that is unfinished at the end.

| `peak-burst.toml`, 32 cores, one run each | Machine | Broken flows | Lost packets | Failed connects |
|---|---|---|---|---|
| Before | Idle | 521,712 | 15.4M | 447,566 |
| After, with shorter phases | Load average 75 | 0 | 0 | 0 |

The tester's second trigger is `peak-mass-close.toml`. With this fix and [that of the shards](bug-saturated-worker-breaks-flows.md), one invalid run failed no bound.
Full worker queues lost 179,000 packets while the connections closed, and none afterwards.

**Tests.** `GeneratorTest.BurstAboveTheThreadsCapacityOnlyDelaysFlows` and `ScheduleThatIsUnfinishedAtTheEndMakesTheRunInvalid`.
