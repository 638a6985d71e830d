# Expiries at the start of each tick

**Problem.** At peak, the delay of a first packet had a p99 of 1.5 to 2.2 ms in `peak-machine-losses.toml`, against a target of 1 ms. Nobody had traced it.
That workload's faults are 9 s apart and each excludes 15 s, so its steady time is only the 1 to 2 s before the first fault. The runs here have its traffic and no faults.

## The trace

Temporary code logged each first packet's times at the generator, at the shard's XDP program, and at its Create and its commit. A preloaded library timed the workers' system calls.
`perf` samples, folded by the 100 ms of a tick, showed the cause first: all workers were 80 to 94% busy in the first 4 ms, and 69% otherwise.

[Expiry was paced](event-loop.md#expiry-in-bursts), but each slice could scan about seven pages in each step regardless of the clock. At peak a slice has only a few times that in a tick.
Ticks are multiples of the clock, so all eight slices, and on one machine all shards, did this together. Each UDP session's expiry also sends a query to its host, and those left in flushes of up to 1.3 ms.
A first packet then waited for its owner, and again for its buddy.

## The change

A pass reads its first page at once and the others at their fraction of the tick, in steps on the multiples of 2 ms that the worker's other timers use. The records of expiries are deferrable, like those of close notices.

Three alternating runs on a 32-vCPU AMD EPYC VM, with 8 shards. The newer side also has [the flow log's and the UDP index's changes](worker-cost.md#changes).

| | Before | After | Before | After | Before | After |
|---|---|---|---|---|---|---|
| Steal, CPUs | 3.3 | 1.2 | **0.02** | **0.09** | **0.02** | 0.9 |
| p50, ms | 0.56 | 0.44 | 0.40 | 0.42 | 0.39 | 0.44 |
| p99, ms | 4.06 | 1.57 | **1.25** | **0.97** | **1.25** | 1.66 |
| p99.9, ms | 6.98 | 2.99 | 2.04 | 1.60 | 2.07 | 3.54 |
| p90 in a tick's first 5 ms; in the others | | Flat | 1.30; 0.56 to 0.64 | 0.66; 0.59 to 0.67 | 1.32; 0.55 to 0.61 | Flat |
| Packets per shard CPU-second | 90.3k | 88.2k | 90.8k | 88.6k | 91.3k | 88.3k |

**The peak at the tick is gone in every run, but only one run after the change had no steal, and it met the target by 3%.** Three local pairs with 3 shards, beside compilers, agree:
the p95 in a tick's first 4 ms fell from 1.47 to 1.64 ms to 0.52 to 0.71. Their p99 was 1.44, 1.45 and 1.19 ms before, and 1.19, 1.76 and 0.90 after.

**It costs 3% of the shards' CPU time and 0.02 ms at the median,** probably because a burst shared its wakeups and datagrams. The earlier design is that of release 0.7.0.

## What stands in the way

The hops in the run without steal, in microseconds. Its total differs from the table above, because the trace covers a longer time.

| | p50 | p99 | The largest hop of this share of the slowest 1% |
|---|---|---|---|
| The generator and the router, until the shard's XDP program | 82 | 399 | 51% |
| Until the worker has logged the Create | 45 | 222 | 8% |
| The buddy's ack | 183 | 481 | 40% |
| The send, until the server | 71 | 219 | 1% |
| Total | 407 | 920 | |

- **There is no margin.** Much of the first hop is probably the generator's own iteration, which runs the routers' and shards' programs for each of its packets.
- **A packet needs up to three wakeups of a worker**, and one CPU of steal raises the p99 to 1.6 ms. In a local run, the packet's owner or one of its peers was asleep for most of the wait in 28% of the slowest 1%.
  One long system call explained 14%, and one long stretch in user space 8%. The p99 around a tick's start is still about 0.1 ms above the rest.
- **A worker is 45 to 60% busy at peak**, [mostly with its buddies' datagrams](worker-cost.md#at-peak), so packets queue behind ordinary iterations.

## Wrong guesses, and what failed

- The first local runs had a p99 of 4 to 5 ms with hardly an iteration over 1 ms. With real-time priority for the workers it was 1.2 to 2.1 ms, so most of it was a woken worker's wait for a compiler's time slice.
- Control steps and shared expiry steps every 5 ms instead of 2 did not lower their share of the profile (5.5% against 4.6%). A segment in flight probably requests a step for its retransmission timer anyway.
- Not tried: spinning while an ack is outstanding. It would remove one wakeup, for 100 to 200 us of CPU time in each exchange.
