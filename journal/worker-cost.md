# The cost of a worker in 0.8.0

**Problem.** One worker completed 84,000 connections/s as owner and buddy, against a limit of 370,000 and a target of 185,000. It was unknown what this release's fixes had cost.
**The target is still missed.** Three alternating runs of `one_worker` on a 32-vCPU AMD EPYC VM, with the seconds for which the vCPUs waited in that run and one of `tier_mixed`:

| 47c36822 | 4f0c1dd2 | Ratio of medians |
|---|---|---|
| 84k (2), 87k (10), 84k (0) | 60k (36), 93k (6), 98k (1) | 1.11 |

The newer side has all other changes of the release too, including those to credits and first packets' batches.

## Comparing builds on a busy machine

Runs of one `shard_benchmark` on separate CPUs gave 91k to 212k. **Running the builds at the same time on one CPU, and timing each by its thread's CPU clock,** made their ratios repeat within about 2%.
They then disturb each other's caches, which may overstate a gain in locality. The variant has 90,000 connections/s, a /28 and a quarantine of 1 s. Its ratios below are of five or six such pairs, unless stated.

## What the fixes cost

5f86d8f7 had 0.965 to 0.997 times the rate of 0.7.0, 0.983 at the median. Callgrind counted 26,700 instructions for a connection against 26,200. The new ones encode, authenticate and log the stamp of a session's end.

## Changes

Shares are of a worker's samples in `perf`.

| Change | Gain by itself |
|---|---|
| The flow log's queue reuses its first eight groups of entries. It had returned each page to the kernel, so the worker took a page fault for every 100 events | Faults were 3.4% at saturation. At peak they fell from 0.3% to under 0.05%. It keeps up to 1.3 MiB resident |
| The index of UDP sessions has an entry for each pair of addresses, not for each session | From 0.9% to 0.1% at peak |
| A cache of peers' links, and of routers' health | The three functions were 2.2% with 64 shards and 24 routers. That was not profiled again. With 3 shards, `UseLink()` fell from 0.4% to 0.2% |
| Prefetches of a session's id and its tenant's share, and a separate loop for a commit's releases | Not separated from the previous row |
| All of these, and the release's other changes until then, in `shard_benchmark`, which has no page faults and no UDP | 1.017 to 1.039 times 5f86d8f7, and 0.99 to 1.04 times 0.7.0 |

## Tried, and not kept

| Attempt | Ratio | Why not |
|---|---|---|
| Huge pages for the whole heap (`glibc.malloc.hugetlb=1`) | 1.10 to 1.19 | A first touch [stalls the worker for up to 14 ms](new-flow-cost.md#what-a-miss-costs). The benchmark's own data gains too |
| 8, 16 or 32 MiB of heap for each worker, collapsed into huge pages at the start | 1.04, 1.07, 1.12 | It adds no later stall, but 16 MiB took 0.35 s on this VM, in each restart, and memory is already over its target |
| Link-time optimization | 1.00 to 1.04 | The build time |
| A larger thread cache in `malloc()` | 1.05 to 1.21 | It suggested the next row. Most of the gain was probably in the benchmark's own buffers |
| An allocator that recycles the blocks of the flows' deques | 1.018, in three pairs | It would hide stale references from AddressSanitizer |

## What stands in the way

The target allows 5.4 us, and a connection takes 10.7. Shares of a saturated worker before the changes, in 8 s with more closes than creates:

| Stage | Share |
|---|---|
| The buddy's records and commit notices | 22% |
| First packets: their queue, prefetches and admission | 15% |
| The owner's commits, three quarters of it Deletes | 14% |
| System calls that send and receive | 14% |
| Control steps: acks of notices, probes, quarantines and rewrites of saved records | 12% |
| Close notices | 11% |

- **No stage is large enough.** Without the buddy's whole role and all system calls, the rate would be about 145,000.
- **The misses are in the tables' design.** Prefetch functions take a fifth. Even in a loop of nothing but prefetches, a bucket of the index costs about 80 ns, and a connection touches eight on the two replicas.
  The index and the sessions are BPF arrays, which cannot have huge pages.
- **The rest is flat:** 26,000 instructions, and no other function above 3%. The next step is fewer records and tables for each connection, which changes the protocol and the pinned tables.

## At peak

With 3 shards at the peak's 6,250 connections/s each, a worker sent about 10,000 link datagrams a second: a segment, an ack and a commit notice for each small batch. A send took about 20 us, including the local switch,
the receiver's kernel and its wakeup. Those sends were 34 to 42% of the worker, and sleeping 10 to 15%. [Commit notices cannot wait](deferred-deletes.md), and later batches would miss [the first packet's target](first-packet-tail.md).

With 64 shards on separate machines, the kernel had 51% of a worker's samples. The largest function cleared new pages (3.9%), probably for the flow log's queue. The directory of VMs took 2.1% and the hosts' probe schedule 3.2%.
Neither was changed: their misses are single ones, with no batch in which to overlap them.
