# Page walks limit a worker

**Problem.** After [the budget of a connection](connection-budget.md), one worker completed about 80,000 connections/s, against a goal of 130,000. Every large table was prefetched
for a whole batch, and yet the prefetch functions took a fifth of the time: about 70 ns for each address.

## The cause

A prefetch that misses the TLB does not retire until its page walk ends, and in a VM that walk has two levels. So the CPU overlaps only the prefetches that fit in its reorder buffer
together. Ours were 40 to 100 instructions apart, because each followed a hash or a division.

Nanoseconds that one random access to 512 MiB adds, on an AMD EPYC VM with 4 KiB pages, in two runs of a test program:

| Instructions that compute an address | Batch | Prefetch at once | All addresses first, then one loop of prefetches |
|---|---|---|---|
| About 25 | 48 | 30, 34 | 21, 22 |
| About 70 | 48 | 73, 72 | 25, 25 |
| About 70 | 8 | 113, 91 | 61, 65 |

`PrefetchEach()` therefore collects a stage's addresses, and issues them in one loop. [An earlier attempt](new-flow-cost.md#what-failed) failed for packets, with one address each.
A connection has about 40.

## Changes

| Change | Gain by itself |
|---|---|
| `PrefetchEach()` in admission, the buddy's segments, removals and the ends of quarantines. The VM maps are prefetched before their search | 1.32 times in a variant of `shard_benchmark`: 132k, 129k, 137k against 104k, 92k, 100k. Four earlier pairs gave 0.96 to 1.21 |
| A port's chain of releases is read only if the port is restricted. A flag in a release replaces another read at the end of its quarantine | Not timed. The first read was 1% of a profile |
| `prefetchw` for buckets, sessions and counters, which XDP's CPUs hold | Not timed |
| A queue's shares are discharged after each read, and a slice's entry is written only if it changes | Not timed |
| Held first packets need no search for their queue, and no B-tree | Not timed |

The variant has lifetimes of 4 s, a quarantine of 2 s and 90,000 connections/s. Its runs shared a machine with a load average of 50 to 190, on which one binary varied by a factor of 1.6.
That is why the small changes have no figure.

## Results

Connections/s of `one_worker` in three alternating runs against d8101850, on 32-vCPU AMD EPYC VMs. In parentheses are the seconds for which the run's vCPUs waited for the host.

| Newer side | d8101850 | Newer | Ratio of medians |
|---|---|---|---|
| With the long iterations of the next section | 83k (10), 82k (7), 69k (9) | **34k** (35), 98k (37), 103k (1) | 1.20 |
| c6083bd1, without them | 72k (9), 86k (0), 97k (0) | 94k (2), **41k** (0), **42k** (0) | **0.49** |

**Three of the six newer runs were in a slow mode, which was the rig's.** One of four local runs reproduced it, at 52k against 101k to 129k. A shard's BGP session came up 0.5 s after its start,
so it handed its slices over for 5 s. Meanwhile the rig wrote its static routes from the owners of that moment. For the whole run, one shard then received every packet and relayed half of the first ones.
The slow runs above kept no logs, so that they had this cause is inferred. The rig now routes to the native shards, and waits until they own their slices.

With that rig, 743f50ea gave 88k, 84k and 79k. d8101850 alternated with it on the old rig, and gave 31k, 83k and 97k, so the older build can have the slow mode too.
**The changes on this page show no gain in `one_worker`.** The newer side also has the tables' shares, the flow tags and an index of twice the size, whose costs were not measured apart.

## What failed, or was not kept

- **Several batches of first packets in one iteration**, for up to 1.5 ms while they are backlogged. `shard_benchmark` with iterations of 1.5 ms gave 111k, 149k and 89k, against 92k, 140k and 149k
  with 0.4 ms. Held packets and deferred flow events leave the cache meanwhile. It also breaks a rule of `Admission::Poll()`, which retries only twice one batch, so that a backlog there
  might never end. I blamed that for the run at 34k, but the slow mode returned without it.
- **Huge pages**, in three runs of `shard_benchmark` before these changes. Medians: 124k without, 136k for the heap, 139k with the port tables too, and 154k with the index and the sessions,
  which as BPF arrays cannot have them. A first touch can [stall the worker for 14 ms](new-flow-cost.md#what-a-miss-costs). A kernel whose transparent huge pages are `always` may give the heap some.
- **The guess that an iteration's own work dominates at peak was wrong.** See the next table.

## Where the time goes

Percent of a worker's samples in the rig of `scripts/bench workers`, with 2,000 hosts and 40,000 VMs, on a busy machine. The first column is before these changes. The second is after them,
with the long iterations.

| | 6,000 connections/s | Nearly saturated | Limit |
|---|---|---|---|
| Sleeping, waking and reading the socket | 22 | 4 | One exchange with the buddy for each batch |
| Sending link datagrams | 10 | 5 | The same |
| Sending SYNs | 7 | 10 | A socket buffer each, 0.8 us |
| Admission, with its queue and prefetches | 11 | About 21 | |
| Commits, without the sends | 6 | 12 | |
| The buddy's records | 9 | 19 | |
| Notices, hellos and echoes | 8 | About 9 | |
| Probes and acks to hosts, with their sends | 7 | 8 | Fixed by the number of hosts |
| Rewrites of saved records | 6, in a sample that probably had more than its share | Under 1 | |
| The rest of the control steps | 7 | 6 | |
| Visiting the slices in other iterations | 2 | Under 1 | |

## What stands in the way

- **130,000 a second.** The prefetch stages are still a fifth of a saturated worker's time, most of it in the issuing loops. A connection touches eight index buckets on the two replicas,
  each on another 4 KiB page. The kernel takes 23%, and no other function has 2%. The rest of the way needs huge pages for the BPF tables, or fewer records and tables for each connection.
- **The cost at peak.** The kernel's wakeups and sends take 39%, and [only later batches](event-loop.md#which-input-wakes-a-worker) reduce those. Skipping idle slices would save 2%.
- **A first-packet p99 of 1 ms** was not worked on. Before these changes `peak.toml` gave 0.92 to 1.08 ms on an idle VM. One known stall is the start of a rewrite of saved records,
  which lists and sorts every VM that the worker has heard. With 40,000 VMs that was 1.5% of the samples, in a few calls.

## Memory

One shard's `smaps` in `peak-failovers`, after its first failovers, with two index units for each port. The target of 650 bytes for each of 187,500 flows is 116 MiB.

| Part | MiB | Why it stays |
|---|---|---|
| Chunks of sessions and VMs | 72 | 96 bytes for each copy, closed sessions included, are about 45. The rest is probably the peak of a failover, because no chunk is returned |
| The index | 32, and 48 with [three units for each port](fast-path-capacity.md) | The kernel allocates a BPF array in full, and XDP reads it during any rehash |
| Quarantines and saved records | 22 | 32 bytes for 65 s on each replica |
| The program and 80 libraries | 24 | Shared by the processes of a machine, but counted in each |
| Anonymous memory | About 29 | 8 are the ports' chains |
| The two rings | 8 | |
| Other maps | 10 | Mostly unused, so about 5 could go |

**Nothing was changed.** Copies, quarantines, the index and the code alone exceed the target, and the unused fixed tables are under 3%. Returning empty chunks would bring a shard back
to its steady size after a failover. The target itself needs an index that grows.

[The cost of a worker in 0.8.0](worker-cost.md) continues from here.
