# The delay of a flow's first packet

The target is a p99 of 1 ms. Version 0.1.0 had 1.2 ms at peak without events, and 3.1 to 5.6 ms on `workloads/peak.toml`.
We first blamed that workload's faults. But their windows are not steady time, so they are not in the metric.

## Hops

A temporary library recorded the time of every `sendmmsg` and `recvmmsg` that carried one of a sample of SYNs. This is one
run on 18 CPUs of a shared machine, at 620,000 packets/s with one worker for each router. It alternated between the settings
every 2.5 s; the table has the first round, in microseconds.

| Stage | p50, pinned | p99, pinned | p99, not pinned |
|---|---|---|---|
| Host to router | 72 | 280 | 483 |
| In the router | 73 | 232 | 252 |
| Router to owner | 40 | 239 | **2,320** |
| Owner to buddy and back | 94 | 592 | **3,164** |
| Owner to router | 92 | 296 | 426 |
| In the router | 28 | 93 | 126 |
| Router to upstream | 59 | 192 | 196 |
| Whole path | 502 | 1,645 | 4,447 |
| Whole path, second round | 639 | 2,427 | 5,085 |

The median is the routers' iteration of 120 to 180 us, which a packet waits for and passes twice. No hop can go: P1 needs the
buddy's ack, and the fence needs the second pass through a router.

The tail was the scheduler. A shard sleeps half of the time, and its wakeups took a whole time slice, which fits being woken on
the CPU of a router that never sleeps. `shardnat load` now sets `process.cpus` for every node. That gain belongs to the test
setup: shards on their own machines never share a CPU with a router.

## Summaries

After an add and a drain, a fifth of the buckets have a previous holder for as long as one old connection lives. Each new
flow there visited every holder and waited for its buddy. A first packet crosses this many links:

| Design | No holder | One | Three | One, from a stale host |
|---|---|---|---|---|
| Visit each holder (0.1.0) | 6 | 12 | 20 | 10 |
| The host sends to the first holder. Not built: hosts would need the holder lists. | 6 | 10 | 18 | 10 |
| Ask the holders in parallel. Not built. | 6 | 12 | 12 | 10 |
| The home keeps the hashes of each holder's flows | 6 | 6 | 6 | 8 |

The holder already scanned its table to release buckets, so a summary adds 4 bytes per moved session on the wire. A Bloom
filter of fixed size for each bucket would be full exactly in the buckets with the most new flows. Sorted hashes would make
the pages independent of each other, but sorting would stall a drained shard for an estimated 8 ms.

Summaries also replaced the optional barrier of 10 ms for datagrams: the second pass is now rare, so the first waits for nothing.

## Other attempts

The send orders alternated every 0.5 s within one run, on a busy machine.

| Change | Result alone |
|---|---|
| A time slice of 100 us (`sched_setattr`) | p99 of 3.8 and 4.6 ms against 4.4 and 5.1; with pinning, 1.2 and 2.8 against 1.6 and 2.4. Not kept. |
| Send the trains for shards first and those for hosts last | p50 of 897 against 955 us in one run, and 536 against 534 in another. It mostly moved the wait to the egress. Replaced by the next. |
| Send the trains that carry a SYN or a datagram first, then those for shards | p50 of 485 against 534 us, and p99 of 3.4 against 3.7 ms, at a fifth of the peak on 7 CPUs. Kept. |
| Flush a router's output after each socket | p50 of 1,272 against 897 us, because the iteration grew from 300 to 490 us. Not kept. |
| Copy a slice's counters as arrays for `status` | `malloc` had been about a tenth of the samples in a shard's iterations over 200 us. Not timed alone. |
| Build a map without one tree insertion per holding | That had been half of the CPU time outside workers during ten changes, on the thread that also delivers the next map. |

## Result

[Performance](user-space-performance.md#first-packets) has the figures; the target is missed. Summaries were not timed alone.
In one shortened pair of runs with ten changes on 32 CPUs, pinning alone took p99 from 5.8 to 2.6 ms.

Three causes remain after placement changes, from a traced run with four changes on 18 CPUs:

- A stale host's flows pass through their former home, which adds 0.33 to 0.37 ms at the median. They were 10% to 15% of the flows.
- Until a summary arrives, flows visit the holder: 0.4% of them during the changes, with medians from 3.7 ms.
- A shard that gets a new replica stops for 7 to 11 ms to populate its arrays, up to three times in a row. This is the
  suspected cause of the stalls of 32 to 48 ms that established flows saw with ten changes, against a target of 20 ms.

## Long iterations

A preloaded library logged each iteration over 1 ms, and `perf` samples were matched to those intervals. The workload was half of
the peak on four pinned shards, with three adds, three drains and a crash.

| Work in one iteration | Longest | Change |
|---|---|---|
| Populating the arrays of four staging tables | 9.2 ms, three in a row | 64 KiB per table and iteration |
| Page faults in the flow index that a snapshot reserves | 7.7 ms | Populated in the same steps |
| A paced snapshot's burst of 16 chunks | About 0.4 ms, estimated | 4 chunks |
| Finding a slice's holders and held buckets in a new map | 0.6 ms per change on average | None |
| A router encodes the map for its hosts | 2.3 ms | None |

Steps alone would not help, because the first chunks touch a new page with nearly every entry. So the follower delays the ack that
starts the snapshot until its table is populated, by at most 31 ms. It does not after a false takeover, when admission waits for that
ack. A populating thread was rejected by reasoning: it holds the address space's lock, which the worker's `malloc` needs.

With steps of 128 KiB, the longest iteration of any shard in one run was 3.0 ms, on a shard that received about twelve snapshots at
once after the crash; hence the smaller step. Other flows stalled for at most 7 ms. The changes were not timed alone.

The delay of first packets in that run had a p99 of 0.8 to 0.9 ms before the first change, 1.9 to 8.8 ms in the seconds with a change,
and 1.2 to 2.0 ms between them. Long iterations filled under 1% of the shards' time, so the extra hops listed above remain the likely cause.

At full peak with ten changes, three alternating runs on 32 CPUs, with shortened phases. The newer side, commit e2d80dd, also has
every other change of 0.3.0, including those of the generator. Two runs of 0.2.0 were invalid by late probes.

| ms | 0.2.0 | Newer |
|---|---|---|
| Longest stall of an established flow | 37, 39, 35 | 19, 17, 30 |
| First packet, p99 | 3.7, 4.4, 2.6 | 5.5, 1.9, 2.8 |
| First packet, p99.9 | 26, 26, 25 | 22, 20, 23 |

So the stalls shrank, but p99 did not move beyond the noise. The stall of 30 ms was not traced. The next thing to try is the
time until a summary arrives: every change restarts each holder's scan, and flows visit the holder meanwhile.

[Expiries at the start of each tick](first-packet-tail.md) continues with the XDP data path.
