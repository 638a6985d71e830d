# An overloaded node without XDP broke established flows

**Found by** a model developer, in `router-overload.toml` without XDP on the router: [226,000 flows broke](load-rig.md). Shards without XDP
turned out to fail in the same way. The overload also outlasted its cause, because retransmissions kept the socket full.

**Cause.** [The earlier shedding](router-overload.md) was deleted with the user-space router. A full socket drops the packets of all flows
and tenants alike, while new connections keep adding load.

**Fix.** `fabric::OverloadFilter`, in both kinds of node. Discarding a datagram is much cheaper than forwarding it, so a saturated worker keeps its queue
short by dropping SYNs, and the packets of an account beyond a quarter of the queue. It confirms neither to the sender, which therefore sees a lossy path and
prefers another, as it did before.

## Runs

`router-overload.toml --load-fraction 0.25 --threads 3 --shard-workers 1` on 5 cores, beside compilers. A router forwarded about 75,000 packets for each CPU-second.
The generators were late, so no run is valid for timing. Each figure is one run.

| Without XDP | Code | Broken flows | Longest TCP stall, s | Failed connects | Drops at the full socket |
|---|---|---|---|---|---|
| Router | Before | 45,047 | 60 | 171k | 4.4M |
| | A fixed share of 2,048 datagrams; no SYN beyond 4,096 | 77 | 54 | | 385k |
| | A share of a quarter, and at least 1,024; no SYN beyond 2,048 | 0 | 9.5 | 147k | 342k |
| | And admission that returns over 2 s | 0 | 2.4 | 188k | 0 |
| | And a full queue needs 50 ms, the least share is 512, and one SYN passes for 256 packets. Chosen | 0, 0 | 8.9, 8.5 | 151k, 143k | 261k, 154k |
| Shards | Before | 12,714 | 61 | 95k | 5.6M |
| | Chosen | 0 | 15.0 | 194k | 529k |

- A fixed share punished the largest ordinary tenants when new connections were the cause. Every example of a broken flow was theirs.
- The last variant is worse than the one before it. I chose it by reasoning, not by a run: without those limits, one bulk transfer that
  saturates a worker would stop all new connections.

| Not built | Why |
|---|---|
| A socket for each group of tenants (`SO_REUSEPORT`), or a socket filter | Both see only the first datagram of a merged train, which mixes tenants. Flows would be reordered, or the wrong packets dropped |
| Shares of the router's TUN device | Its packets have no arrival time |

## Cost for bulk transfers

Sixteen iperf3 streams for 8 s through a router and two shards without XDP on one core, while the same tenant also made connections one after another. Two runs each:

| Code | Upload, Mbit/s | Its retransmissions | Download, Mbit/s | Connects over 500 ms |
|---|---|---|---|---|
| Before | 260, 275 | 7,300, 7,400 | 1,020, 1,050 | 0 of 497 |
| After | 360, 271 | 19,900, 13,600 | 974, 923 | 2 of 404 |

## What remains

The socket still overflows while admitted connections overshoot, and a stall of 15 s is at the checker's bound for a broken flow. A node cannot
recognize a new UDP flow here. No choice of drops helps if established traffic alone exceeds the capacity.

**Tests.** `OverloadFilterTest` models the queue. `RouterIsolationTest.FullSocketCostsOnlySynsAndAdmissionRecovers`,
`OnlyASaturatedWorkerLimitsATenantToItsShareOfTheSocket` and `SaturatedWorkerTest.FloodUsesOnlyItsShareOfTheSocket` cover the two nodes.

## Regression: downloads blocked connects

**Found by** a model tester. Beside 240 cubic downloads, 10,689 to 12,506 of 20,000 connects timed out (four runs); without the filter, none (four runs).
Loss-based TCP fills any queue and takes what dropped SYNs free.

**Fix.** The filter counts each flow's recent packets, and while bulk flows have most of the queue it drops only theirs. The replies from a router's
device count as part of the queue. No connect timed out in seven runs, one of them on the final code.

| Attempt | Result |
|---|---|
| Bulk means four packets of the flow in the queue | 579 and 1,003 timeouts. The share itself keeps each flow near that |
| Bulk by recent packets, on the socket only | 0 and 71 timeouts, and routers still dropped 9,000 and 12,000 SYNs. A router's socket has only the ACKs of downloads |

New connections can now take half of the capacity from bulk flows, also from ones that do not slow down. If small flows fill the queue, all tenants still lose SYNs.

**Tests.** `BulkFlowsThatKeepTheQueueFullCostNoSyn`, `DownloadThatSaturatesTheWorkerCostsNoSyn`, `FloodOfSynsLeavesBulkFlowsHalfOfTheCapacity`.

## Regression: the backlog after a fault was dropped

**Found by** the same tester. One tenant sent 70,000 datagrams/s, near the capacity, and lost up to 18,396 in nine of ten crashes, pauses and evacuations.
Shares applied after 100 ms of saturation, although the socket could hold the backlog.

**Partial fix.** Shares start only in a backlog that has lasted for 2 s and nears the socket's or the packets' limit.

| Shares start | Result |
|---|---|
| After 2 s of backlog | Loss in one of two host pauses, and in none of six shard faults |
| And at 600 ms or 16,384 datagrams. Chosen | Loss in two of four host pauses (15,970, with a socket overflow, and 3,643), and in none of six shard faults |
| And only if another account is in the queue | In the queue model, a flood kept all others out of the full socket, and so counted as alone |

The exact signal is the socket's fill level, which the next section uses.

**Tests.** `TemporaryBacklogCostsNoSegment`, `StandingBacklogThatFitsInTheSocketCostsNoSegment`, and, then as an expected failure, `StandingBacklogOfMostOfTheSocketCostsNoSegment`.

`router-overload.toml` as above, as broken flows (longest TCP stall in s):

| Without XDP | Neither fix | The first | Both |
|---|---|---|---|
| Router | 0 (0.2) | 0 (0.2) | 0 (6.9) |
| Shards | 12 (17.0) | 2 (15.2), 3 (16.8) | 4 (16.2) |

The loss in host pauses remained. The filter was removed for that, and restored, because the original bug breaks connections.

## Shares start by the socket's fill level

**Found by** a model reviewer: the delay of 2 s let a flood overflow the socket, and three tests had been given a warmup or longer waits that hid this.

**Fix.** A backlogged worker reads `SO_MEMINFO` before each poll, and 7/8 of the buffer replaces the 16,384 datagrams. At that level, or at a wait of 750 ms, an account with a quarter
of the arrivals loses its excess at once, but only while the queue is that long. A flood's backlog also lengthens the others' parts of the queue.
So while one account has most of the arrivals, small ones are exempt until the shares have had 2 s to drain it.

Runs on 3 cores of a busy machine, fewer than above. The load runs had two generator threads, and are no timing results.

| Case | Before | After |
|---|---|---|
| 70,000 datagrams/s: host pauses with share drops | 1 of 6. Copies repaired them | 0 of 3, and none in a shard's pause, crash or evacuation |
| 100,000/s, about the capacity: datagrams lost without a fault; in three host pauses | 32,471; 30,182, 0, 53,023 | 0; 0, 0, 25,463 |
| A flood of 300,000/s: another tenant's lost echoes, of 1,500 | 0, 0, 2, 0 | 0, 0, 0, 0 |
| Its lost first UDP packets, of 1,500 | 16, 0, 62, 0 | 2, 11, 0, 5 |
| Its longest gap between replies, s | 0.7, 0.8, 0.9, 1.2 | 1.3, 0.9, 0.8, 1.1 |
| Connect timeouts beside downloads, of 20,000. On these cores 0.5.0 had 9,971 and 379 | 7,751, 3,685, 1,213 | 41, 126, 4,255, 111 |
| `router-overload.toml`, router without XDP: broken flows (longest stall in s) | 197 (17.5) | 0 (14.0) |
| Shards without XDP | 0 (10.0) | 0 (11.0) |

**What remains.** In its first seconds a flood still delays all packets by up to 750 ms in each node, so two such queues can make one too old.
A backlog that lasts for 2 s and reaches 600 ms is still dropped, although some of it could have passed.
`StartOfAFloodDelaysOthersByLessThanHalfOfTheMaximumAge` and `StandingBacklogBelowTheMaximumAgeCostsNoSegment` are expected to fail.
The first checks only the delay: in the model of one queue, the other tenant lost nothing in 20 combinations of flood rate and socket size.

**Tests.** `FloodOfOneTenantCostsOthersNoSegment`, `OnlyASaturatedWorkerLimitsATenantToItsShareOfTheSocket` and `FloodUsesOnlyItsShareOfTheSocket` have their first
limits and timing again. The last two now report a full socket, because with room their backlog must pass. Their weaker versions stay, with names that begin with `Sustained`.
`StandingBacklogOfMostOfTheSocketCostsNoSegment` passes.

## Limits that ignored the configured age

A model tester of the fill-level change set `failover.max_packet_age` to 3 s and paused the only router for 1.6 s. The shares then dropped up to 22,708 of 120,000 datagrams,
because their delays were constants for the default age. They are now fractions of that setting. The test is `OverloadFilterTest.LongerMaximumAgePermitsALongerBacklog`.
