# The session table's layout

## Problem

A shard with a /28 has a million ports and holds as many for its buddy. With 187,500 sessions on each
side it must fit in 256 MiB. At 6,250 new flows a second the 65 s quarantine adds 406,000 entries on
each side, more than there are sessions.

## Departure from the starting design: a dense array

The starting design indexes sessions directly by (address, port). Ports are drawn at random, so every page of
that array is touched although 82% of it is empty: 126 MiB at 64 bytes a session, before any index or
quarantine. That is arithmetic; the direct array was not built.

Instead a 4-byte index by port points into a dense array, which takes 31 MiB for the same sessions.
Snapshots, listings and timers then walk only existing sessions. A reply costs two dependent loads
instead of one, and the packet path prefetches both for a batch.

Timers are an array of deadlines with a minimum for each block of 64, not a wheel. A packet only
stores its time in the session, and a timer that fires early sets itself again. A takeover records
one tick and starts an incremental pass.

## Measurements

`nat_benchmark`, run alternately on a 32-vCPU EPYC VM with a load average of 33 to 60, so cache
misses were expensive and the noise is large. Each row adds to the previous one.

| Variant | A session's life on both replicas, us | Snapshot of a slice, ms | Refusal, us | Dropping a table, ms | Shard, MiB |
|---|---|---|---|---|---|
| First version | 3.18, 2.59, 2.69 | 59, 47, 52 | 8.6, 9.4, 9.2 | 1.6, 2.0, 1.4 | 100 |
| Prefetch, a small cache of released ports, 8 probes instead of 32 | 2.16, 2.20, 1.78 | 38, 38, 39 | 2.4, 2.6, 1.7 | 1.5, 1.9, 1.3 | 92 |
| **Prefetch that the compiler keeps (chosen)** | 1.80, 1.89, 1.86 | 34, 32, 36 | 1.5, 3.7, 2.8 | 1.1, 1.5, 1.1 | 92 |
| Huge pages for each large array | 1.83, 1.69, 2.12 | 35, 49, 25 | 2.1, 2.7, 2.4 | 0.8, 0.5, 0.6 | 189 |

An earlier series separated the second row. A session's life took 2.99, 3.40 and 4.02 us at first,
2.97, 2.84 and 3.40 with prefetch alone, and 3.16, 2.64 and 3.07 with the small cache too.

- **Prefetching at first gained little.** The disassembly showed why: GCC treats a function that only
  prefetches as pure and deletes its calls. An empty `asm volatile` keeps them.
- **Huge pages were rejected.** They gain nothing above the noise for sessions, and rounding each
  array up to 2 MiB doubles the memory. One arena per table would waste less, and was not tried.
- **Dropping a full table took 1 to 2 ms** on the worker. A retired table is now unmapped 512 KiB per poll.
- What remains is mostly cache misses on random ports. The buddy applies log records one at a time,
  so only the misses within one record overlap.

## Parts

`SessionTable` also computed lifetimes across takeovers, scheduled checkpoints and fed the flow log.
Those jobs are now `SessionLifetimes`, `CheckpointSchedule` and `FlowReporter`, held by value. The calls that each packet
makes are inline. The table keeps what changes a session: the owner's log, packets and timers, and the replica's records.
