# Slow snapshots

**Found by** the load runs. Two copies took 2.6 s in `large-shard.toml`, and 1.3 to 3.8 s as a learner at full size, where a round trip is 25 to 30 ms.
With four workers, one worker of the learner fell silent for over 60 ms, and its snapshots started again 500 ms later.

Figures from real processes come from 13 CPUs of a machine that was building beside them. Most of those runs were invalid for late generators, so they are leads. The simulator's are exact, and have no CPU time.

## The silent worker

The guess was that it waited for a chunk of the session array. My own was an RCU grace period in the growth of the descriptor table. Both were wrong: a profile with context switches showed no long sleep.
For the first 100 ms every worker was in `smp_call_function_many_cond`, under `QuarantineQueue::PushOldest()`.

A /27 slice has 8 MB of chain heads, too many to populate first. Each release read its head, which mapped the kernel's zero page, and then wrote it. Replacing that page interrupts the CPUs of all other workers.
A chunk has 170 releases, and the worker reads its clock after 8 datagrams, so it could miss four heartbeats. A write that changes nothing now precedes the read, in the log's path too.
Populating the whole array was rejected, because it would delay the first chunk by about 13 ms for each slice.

| `large-shard.toml`, four workers, before admission during a snapshot, one run each | Two copies, s | Longest wait, ms | Refused | Learner's CPU, us a session | Link timeouts |
|---|---|---|---|---|---|
| Before | 1.51 | 891 | 18,155 | 1.10 | 1 |
| The write first | 0.91 | 873 | 0 | 0.71 | 0 |
| And a chunk's prefetches in one loop | 0.81 | 748 | 0 | 0.65 | 0 |

No test shows this change, because the fault is only a duration.

The second change applies [`PrefetchEach()`](page-walks.md) to a whole chunk. The prefetches of the index fell from 306 to 98 ms of the profile, and `ApplySnapshot/27` of `nat_benchmark` from 122, 122 and 152 ms to 106, 108 and 142.
**An index that is built at the end was not tried.** A partial buddy must find each session at once, and after this change the index's misses are under a fifth of the time.

## The only candidate

An owner without a buddy dropped a learner whose link was down, and skipped it for 500 ms. It now keeps that learner and its progress while no other candidate's link is up, and records no failed attempt.
In `OnlyCandidateTest` two copies follow the outage within 80 ms instead of 496. Retrying every failed candidate at once was rejected: one that has no room for the snapshot would get an offer in each iteration.

**My first version caused false takeovers.** An owner with a learner delays its first rewrite of the record, because the learner is a witness. An owner that was cut from all shards now kept such a learner.
`FailoverTest.OwnerCutFromEveryShardAtAnyTimeKeepsTheSlice` showed it. Only a learner with a link counts now.

## The window

A stream had at most 64 segments in transit, and 32 if the round trip varied. An ack now ends with a window of 512 and the rest of its bitmap. Release 0.7.0 ignores those bytes, and gets 64 as before.
Chunks take at most 448, which leaves 64 for records. A record can still wait for the retransmission of an earlier chunk.

A temporary scenario crashed the owner of 160,000 sessions (about 4,500 chunks), or of four slices with 100,000 each. "Batches" holds each shard's datagrams for 10 to 12 ms, and sometimes 30, like the full-size rig.

| Path | From the takeover to two copies, ms: before | After | Longest one-way delay, ms: before | After |
|---|---|---|---|---|
| Round trip of 12 ms | 1,078 | 225 | 6 | 6 |
| 24 ms | 2,132 | 431 | 12 | 12 |
| 24 ms, 1% loss | 2,571 | 639 | 12 | 12 |
| 12 to 24 ms, reordered | 1,634 | 330 | 12 | 12 |
| Batches | 1,023 | 267 | 28 | 30 |
| Batches, 1% loss | 1,211 | 391 | 26 | 30 |
| 24 ms, 100 Mbit/s | 2,140 | 526 | 19 | **36** |
| The same, with a buffer of 2 ms | 7,295 | **5,876** | 14 | 14 |
| 2 ms, 10 Mbit/s | 3,893 | 3,893 | 73 | 21 |
| Four slices, 24 ms | 1,012 | 426 | 12 | 12 |
| Four slices, batches | 645 | 344 | 25 | 32 |
| Four slices, 10 ms, 100 Mbit/s | 780 | 801 | 33 | 23 |
| Four slices, 20 ms, 300 Mbit/s | 846 | 406 | 15 | 19 |

The table precedes the last constant below. At a bottleneck the queue reaches one round trip while the window grows, and then stays near 10 ms (`SnapshotWindowTest`).

| Rule | Result |
|---|---|
| Scale the window by the shortest sample of each round | Samples lag two rounds: a queue of 200 ms at 10 Mbit/s |
| The delivery rate times the minimum round trip and a target delay | No overshoot. But one lucky sample made all others look like a queue: 1,865 ms for four slices in batches |
| Measure the path again whenever the window is at most 32 | 239 ms there. With a minimum of 13 ms and a usual 24, the window stayed near 100 and never got that small. By reasoning, streams would also take each other's queue for the path |
| **The path's delay is the worker's mean round trip while it has no snapshot, if that exceeds the minimum** | Chosen. It assumes that a worker's paths are alike |
| One millisecond's chunks in each flush | A sender with longer iterations never filled its window. It now makes up for 5 ms |
| A first window of 64, and at least 16 | At 1 Mbit/s first packets timed out behind them. It is 4 and the path's share of 40 Mbit/s, and at least 8 |
| The large window for planned snapshots too | A link takes a growing, reordered burst for loss, so every learner was dismissed (`SlowNetworkTest.HandoffDoesNotTimeOut`). They keep 32 chunks |
| Pacing the snapshot's end like a chunk | The scan of a growing test table never ended (`OwnerLogTest.SnapshotAdvancesWhileRecordsAloneFillTheWindow`) |

**On a short path a smaller window is better**, because a partial buddy's commits wait behind the chunks in its socket. Twelve losses of a machine with 4 shards at 40% of the peak's arrivals:

| Chunks for all snapshots of a worker | Longest wait of each loss, ms: median | Worst | Two copies at worst, s | `large-shard.toml`, one worker: wait, ms; two copies, s |
|---|---|---|---|---|
| 128 | 159, 164 | 176, 190 | 0.37, 0.36 | 174; 1.60 |
| **64** | 136 | 146 | 0.36 | Not run |
| 32 | 140, 129 | 156, 143 | 0.48, 0.34 | 262; 2.10, in a run whose other steps were slow too |

## From the fault to the first admission

| Wait | Change | Gain by itself |
|---|---|---|
| A learner delayed its first ack until its arrays were populated, by up to an eighth of `ack_timeout`: 31 ms, or 94 at full size | It acks at once and says that it is preparing. Only a planned snapshot waits | Up to that time (`SnapshotStartTest`). With the other changes, the time as a learner fell from 25 to 18 ms at the median, and from 59 to 37 at worst |
| The offer of the record that names the new buddy waited for the backoff of the first offer | The timer restarts | 27 ms at a round trip of 32 (`NewRecordIsOfferedAtOnce`), and nothing on a short path |
| A proposal reads the store first if its last answer is over 50 ms old | Not kept: a read beside the offer. It mostly helps slices that lost their buddy, which resume two heartbeats earlier anyway | Not measured |
| The link to a candidate opens on demand | None. At full size the learners started at once | |
| The link's timeout, and two heartbeats for the owner's rewrite | None. Shortening either makes false takeovers likelier | |

## A handoff that waited for a learner

One seed in 3,000 had a takeover where an unusable owner yielded. A learner whose snapshot has ended counts for commits, and closes its stream at the swap, so the last records were never committed.
The owner now drops it then (`HandoffTest.YieldDoesNotWaitForALearner`).

## What stands in the way

- **Two copies within 1 s of 2.5M sessions on one worker** need 0.35 us for each. The learner takes 0.65, and no function has over 6% of it. Two hash lookups for tenants, one for the VM, two lookups and two insertions in the index,
  a checksum and a flow log event each take 15 to 50 ns. The sender needs about 0.2 us. Four workers meet the target.
- **A path's rate is at most 448 chunks in each round trip**, or 180 Mbit/s at 24 ms. That is about 0.6 of what one learner can apply. A segment that fills a gap makes it apply up to that many at once, for about 15 ms.
- **A buffer of 2 ms at a bottleneck** still overflows, and the window then grows by only an eighth in each round. A version with a least window of 16 took 1.0 s in that row.
- **Detection and the swap** take about 100 ms at default settings, and 350 at the full size's.
