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

The exact signal is the socket's fill level, which the driver does not pass to the core. That was not tried.

**Tests.** `TemporaryBacklogCostsNoSegment`, `StandingBacklogThatFitsInTheSocketCostsNoSegment`, and the expected failure `StandingBacklogOfMostOfTheSocketCostsNoSegment`.

`router-overload.toml` as above, as broken flows (longest TCP stall in s):

| Without XDP | Neither fix | The first | Both |
|---|---|---|---|
| Router | 0 (0.2) | 0 (0.2) | 0 (6.9) |
| Shards | 12 (17.0) | 2 (15.2), 3 (16.8) | 4 (16.2) |

The loss in host pauses remains. The filter was removed for that, and restored, because the original bug breaks connections.
