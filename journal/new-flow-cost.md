# The cost of a new flow

## Problem

A shard core saturated at 108,000 connections/s, but met the 1 ms limit only up to 34,000, against a target of
about 125,000. Near saturation over 80% of the core was in user space, mostly in cache and TLB misses.

Unless stated, rates are totals for two shards on one core each. Compilers ran on the other CPUs of the 32-vCPU VM, which
alone gave a p99 of 4 ms at times. So only large differences mean anything, and most steps were not timed alone.

## What a miss costs

Nanoseconds per random access to 128 MiB, in one run:

| Pages | Dependent loads | Independent loads in a tight loop | One prefetch per 90 ns of other work | Worst page fault |
|---|---|---|---|---|
| 4 KiB | 317 | 16 | 184 | 1.2 ms |
| 2 MiB | 189 | 12 | 113 | 14 ms |

A lone prefetch that misses the TLB is not free: the old prefetch functions were 15% of the profile. Misses must be
issued together. Huge pages were rejected again, now because a worker would stall for 9 to 14 ms on each first touch.

## First round

- **Port states are bitmaps.** The [permutation](port-allocation.md) took several dependent misses for each change of
  state, and a port has four changes on each replica. A draw now guesses up to six times and then selects by rank through
  counts for each 1,024 ports, so it is still uniform and finds the last port.
- **The flow index grows with the sessions**, by linear hashing. It was sized by the ports: 8 MiB for a /27.
- **The buddy prefetches a whole log segment** instead of one record, and records are decoded without a variant.
- **Closes are checkpoints.** A connection logs four records instead of six, and two round trips instead of five are
  immediate. Routers replay a packet until its checkpoint is logged, and a replica that still misses a close only keeps
  the session longer.
- **Expiry is paced by the number of due timers**, not by the position in the array. Sessions that are created together
  have adjacent ids, so pacing by position could fire a tick's timers in a tenth of the tick. The ends of quarantines were
  not paced at all.
- **The timers of all slices share multiples of the clock**, and so wakeups and datagrams. Slices with a backlog use
  phases of their own.

With one router worker, 150,000 connections/s had a median delay of 2.6 to 8.7 ms with only the first two changes. With all,
300,000 had a median of 0.42 ms and a p99 of 0.95 ms.

## Later steps

| Change | Result |
|---|---|
| Prefetch the next waiting packet | Delivered of 400,000 offered: 331k and 281k, against 155k and 48k |
| Prefetch the port counts (5% of the profile), shrink the table of wait queues after a burst (6%), and do not look a session up again after its commit (5%) | p99 at 250,000: 0.88 to 1.31 ms, against 0.96 to 1.72, in six trials each. Of 400,000: 400k, 396k and 400k, against 254k, 294k and 400k |
| Find a frame's slice and a router's link in arrays | They were 6% and 3% of the profile of `shard_small` |

## What failed

- **Index prefetches in one tight loop instead of during parsing.** The table above suggested it, but the batch function
  rose from 12% to 20% of `shard_small`. The overlap with parsing is worth more. Commit ec4ceee has it.
- **Link-time optimization at `-O3`** of the 18 hottest files: about 209 ns per packet in user space, against 205.
- **`process.batch_interval` of 100 us on all nodes** added 0.5 ms or more to the median below saturation.
- **20 us on the router alone** saved a shard a quarter of its received datagrams, but p99 rose by about 0.1 ms.

## Result and what remains

[docs/performance.md](../docs/performance.md) has the figures. One run on another VM, where the peer was a third slower, gave
20.9x for `shard_small`, 2.1x for `shard_large` and 8.4x for `shard_new_flows`; three runs on a quiet VM did not reproduce it.
Three more runs of the same code, on a VM whose virtual CPUs
waited 46 to 243 s per run for their host, gave these rates per core within the limits:

| Case | shardnat | Peer |
|---|---|---|
| `shard_small` | 1,839k, 2,269k, 1,428k | 35k, 286k, 159k |
| `shard_large` | 32k, 241k, 353k | 45k, 190k, 234k |
| `shard_new_flows` | 34k, 24k, 50k | 3k, 17k, 20k |

- Four router workers send a shard about 60,000 trains a second at any packet rate. Receiving them takes up to 30% of its core.
- At 250,000 connections/s through one router worker, 57% of the core is in user space, and no function is above 7%.
- Beyond saturation, a load of nothing but connections collapses: of 465,000 offered, 61,000 completed in one trial of 1 s
  and 377,000 in another. First packets wait up to 900 ms in order, and a worker that never sleeps leaves a NAPI thread on
  its CPU only one turn per 4 ms, so batches outgrow the cache.
- With four workers and 1M connections/s offered, the shards' workers were 82 to 98% busy and the router's four 90 to 96%, so
  the router is part of that limit. Beyond it the largest functions are those that queue and remember refused packets.

[A shard beyond saturation](shard-overload.md) has the cause of that collapse, and its fix.

## Did 0.2.0 forward more slowly than 0.1.0?

Its ratios to the peer were lower, but came from another day. Three alternating runs on one quiet machine, with the same rig and
search for both, gave these packets/s per core. The newer side is commit 833a3ad.

| Case | 0.1.0 | Newer |
|---|---|---|
| `shard_small`, within the limits | 2.47M, 2.37M, 2.57M | 2.80M, 2.80M, 1.92M |
| Saturated | 4.77M, 4.42M, 3.80M | 4.90M, 4.89M, 4.96M |
| `shard_large`, within the limits | 368k, 400k, 338k | 368k, 298k, 353k |
| Saturated | 632k, 662k, 663k | 549k, 614k, 602k |

Only the last row is a regression, of 9%. In a profile, checkpoints, which 0.1.0 did not have, explain about 3%; the rest was not
found. The host matters more: on another VM, single trials of similar code met the limits at 3.0M, at 500k, and at 100,000
connections/s per core.

At 2M small packets/s the kernel takes 41% of the core and shardnat 27%. The only function above 3% is the batch lookup, at 7%.
With large packets, 70% of its samples are on its prefetches, which points to TLB misses. Huge pages would remove those, but
were rejected above for their stalls.

## Remembered refusals

For 7.5 s after a worker's start or a possible replay, a session that ends within 5 s of its last packet is [remembered](refusal-counts.md) on both replicas.
With the 1 s timeout of `shard_new_flows` that is every session. Two hash tables indexed the entries. Inserting and erasing were
then the largest cost of a shard, and growing the tables stopped it for 6 to 13 ms. Entries leave in order of age, so they are now
chained from newer to older, and a chain ends at the first entry that has left. Nothing is erased from an index or rehashed.
The gain in throughput is unknown, because the host was far busier in the second profile. I first took the cost for a permanent one:
my trials had begun inside that period, as did the benchmark's, which now waits.
