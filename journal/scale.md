# Running at full size

## Problem

The target was 64 shards at 5.8M packets/s on separate machines at MTU 1,500. The available machines
were virtual, and connected by user-space tunnels.

A UDP test among three 8-vCPU machines carried 50,000 datagrams/s each way without loss. At 100,000,
the p99 delay rose to 30-220 ms. With a hundred peers on 3 vCPUs, the slowest machines already queued
for seconds at 30,000 to 40,000. A router at full load needs about 200,000.

## First attempts: version 0.1.0

| Run | Result |
|---|---|
| 8 shards, an eighth of the peak's packets, 14 machines | No live packet lost. Stalls of 100-177 ms. 30 refusals counted although no first packet was lost. |
| 8 shards at the full 720,000 packets/s, with 16 routers on 42 machines | The rate was reached, but loss began before the first fault, and 18% of packets were lost in steady time. 1,087 double bindings. |
| 64 shards, an eighth of the rate, 98 machines | Collapsed within seconds of the start, at over 200 takeovers a second. |
| The same after quota retransmissions were paced | No false takeover, and 12M sessions. Some routers' tunnels saturated: 77M packets were discarded as stale, and 3.5M flows broke. |
| 8, 16, 32 and 64 shards at 5% of the rate | No broken flow. At 64: 30 slices falsely taken over, 1,300 packets lost, a stall of 722 ms, 707 refusals too many. |

The load was lowered to fit the network, after the runs above had failed. No bound was changed. All
runs together took 383 core-hours.

**Quota messages amplified false takeovers.** A few machines had gaps of over 60 ms even when idle.
After a takeover, a slice reported each of 2,722 tenants to its ledger and repeated every unanswered
report each 25 ms. One shard translated 1,200 packets/s while it relayed 103,000 frames/s, and its
machine sent 143 MB/s. That delayed more heartbeats and caused more takeovers. With 8 shards and 342
tenants the same mechanism had done no visible harm. A budget for these messages removed the collapse.

**A lost second FIN outlived its session.** The closed timeout started when the gateway had seen both
FINs. If the second was then lost for longer than that timeout, the port was freed while the endpoints
still held the connection. Stopping the host agents for 5 s under a linger of 3 s reproduced broken
flows on one machine, and `workloads/crashes.toml` now contains that case.

**The audit amplifies overload.** Every unanswered audit packet is repeated each second. Once loss had
begun, the repeats of 12M flows drove the delivered rate of one generator from 25,000 to 7,000
packets/s. Part of the 3.5M broken flows is therefore the test's own doing.

## Fitting the full rate

The tunnels limit both datagrams and bytes, so three changes were needed together. The figures are for one of
32 routers, each way. Only the last row was measured.

| Change, cumulative | Datagrams/s | Mbit/s |
|---|---|---|
| None | Over 200,000 | 1,100 |
| Hosts and servers on the router's machine | Over 100,000 | 560 |
| Stubs in both directions. A link has only 2,800 packets/s, so they hardly share datagrams. | Over 100,000 | 170 |
| A batch interval of 3 ms | 21,000 | 117 |

Batching alone, with 8 shards, one run each on the same machines:

| Interval | Datagrams/s that a router sends | Packets per CPU-second, shards; routers | First packet, p50 | Stall at a crash |
|---|---|---|---|---|
| 0.2 ms | 16,000 to 21,000 | 210,000; 224,000 | 10 ms | 85 ms |
| 4 ms | 11,000 | 339,000; 429,000 | 25 ms | 96 ms |

It is off by default because of that delay. The price of local routers turned out to be higher: a host cannot
avoid its router's slow machine.

## The first five runs with 64 shards

All offered the full rate, and all were invalid through late probes. Seven runs with 8 to 32 shards passed the
strict tier, with stalls of 79 to 119 ms; four of them were valid. This series took 326 core-hours.

| Run | Commit, seed, interval | Slices falsely taken over | Stalls at the three faults (ms) | Result |
|---|---|---|---|---|
| 1 | 1b548c1, 1, 3 ms | 8 | 116, 103, 116 | No packet of a live flow lost; 3,795 connects failed |
| 2 | 1fdb889, 1, 3 ms | 16 | 102, 1,314, 116 | 488,000 packets lost |
| 3 | 1fdb889, 2, 2 ms | 24 | 83, 96, 107 | Strict bounds held; 5,470 packets lost |
| 4 | 23c604d, 1, 3 ms | 0 | 79, 86, 94 | Strict bounds held; `docs/capacity.md` |
| 5 | fa8adf8, 3, 3 ms | 32 | Seconds | 24M packets lost, and 637,000 flows broken |

**Run 1: a false takeover cost over 7 s of admission.** A machine's network stopped for 45 ms while its shard held
8 slices. Their snapshots shared a window of 128 chunks at a round trip of 10 ms, and took 6.6 s. The window now
grows with the minimum round trip. In a unit test, one of 16 snapshots takes 0.74 s, where the fixed window implies
2 s; the case did not recur at scale. The failback then aborted on a backlog of checkpoints (ownership.md).

**Run 1: a takeover took time for each tenant.** A new owner built the quota accounts of 2,722 tenants before it
announced its route: 4 to 7 ms for each slice, against 0.5 ms with 342. It admits nothing without a buddy, so it now
builds them later. The takeovers of one iteration then came at most 2 ms apart.

**Run 2: one router was saturated.** Its worker needed 70 to 87% of a CPU, against about 50% elsewhere, and the
hypervisor withheld up to 2.3 of the machine's 8 vCPUs. Its socket dropped 73,000 datagrams, and its part had
practically all the loss. The checker reported lost mappings, because replies were lost for 200 ms after a crash,
but every flow passed the audit.

**Run 3: all slice messages of the cluster went through one router.** They had no ingress router, so they all hashed
alike, to router 16. That router's part had the loss, when a machine that had taken over 8 slices resumed admission;
routers shed 4,169 packets as `shard_congested`. The quota reports are the likely cause. Messages are now spread by
their pair of slices. This was found after run 5.

**Run 5: one machine's network was slow throughout.** Round trips to it reached 326 ms before the load began, and
1.1 s later. Nodes discarded 22M packets for their age. The other 31 parts lost 355,000 packets, about as many as the
shards refused. The early port reuses that the report lists are flows of that machine whose retransmissions never
reached a shard, the limit that cpu-starvation.md describes. That machine's own logs were too large to collect.
[slow-routers.md](slow-routers.md) reproduces this failure at a small size, and fixes it there.

## Three more runs, with slice messages spread

Commit bf74c19 ran three times on one new set of machines, with the same layout and an interval of 3 ms, for 131
core-hours. `docs/capacity.md` has the figures, under seeds 4, 5 and 6. All three held the strict bounds, missed the
100 ms target, and were invalid: 4 to 8 of the 96 generator threads sent a late probe.

**Screening found nothing.** Before each run, 71 idle machines probed each other for 15 s. A machine was to be replaced
if its round trips exceeded 5 ms at the median or 15 ms at p95. The worst values were 3.8 and 7.1 ms. The five surplus
machines were the slowest of their sizes with seeds 4 and 5, and arbitrary ones with seed 6, through a mistake in a script.

**These runs do not show that run 5's failure is fixed.** No machine was persistently slow, and spreading slice messages
does not help a host whose only router is. The evidence on run 3's failure is better, but no controlled comparison: no
router shed a packet as `shard_congested`, even after a false takeover of 8 slices at the full rate.

- **False takeovers** happened six times, once before the load began. Each time, an independent UDP probe measured round
  trips of 45 to 290 ms to the owner's machine, so the silence was real. None lost a packet of a live flow.
- **Seed 4 lost 37 packets** within one second, away from any takeover. At about that time the socket of one router
  overflowed by 20 datagrams.
- **Seed 6 failed 557 connects** that began in the second of the machine's crash. The fault window excuses them. One
  machine took over all 8 slices, and needed 3.8 to 4.4 s for their snapshots, which covered the attempts at 0, 1 and 3 s.
  Its round trips then rose to 234 ms, although its workers were only half busy, and first packets were lost for 3 s
  more. That probably included the last attempt, at 7 s. What loaded its network then was not recorded; the quota
  reports that follow a takeover are a candidate.
- **The longest stalls of seeds 4 and 6 were failbacks**, without loss, while round trips to the old owner reached 44
  and 50 ms.
- **Seed 5's 9.9 s until two copies** is probably not the crash's: the logs show every new buddy after 2.8 s. The figure
  coincides with a link between two other shards that was down for 4 ms.

## What did not help

- **Touching and freeing memory before a run**, against slow first faults. Round trips of up to 220 ms followed for
  half a minute, with false takeovers, probably while the hypervisor reclaimed the pages.
- **Choosing the quietest 68 of 100 machines.** The noise moved: the machines that spoiled runs 2 and 5 had ranked
  15th and 14th of 54.
- **Idle threads that keep every vCPU running.** Steal time fell, but the longest gap rose from 17 to 100 ms.

## A process for each host

`scripts/load-rehearsal` runs the real topology on one machine, at a low rate. `docs/capacity.md` has the fourth run.

| Hosts, shards, routers; CPUs | Result |
|---|---|
| 250, 8, 16; shared | The one generator thread was saturated by the probes, which `--load-fraction` does not reduce. |
| 1,000, 32, 8; 18 for all roles | At the add, routers stalled: 107 links went down and probes waited 221 ms. The routers then shed SYNs for 15 s although they were 37% busy (router-overload.md). |
| The same, with 7 of the 18 for hosts and generator | Idle hosts took 4.8 of those, the generator starved, and 10,786 flows broke. Four slices also lost both replicas (buddy-layout.md). |
| 2,000, 64, 16; 32 | The strict bounds held, with stalls up to 87 ms. But hosts lost their links 41,000 times: the routers had a longer heartbeat interval on their command line, which the tool did not pass to the hosts. It now does. |
| The same, with default heartbeats | A part failed before the load began. Within 15 s, 8,800 links went down, etcd requests failed and 93 slices were taken over. The hypervisor withheld 192 s beside 370 s of CPU time. Not diagnosed further. |

**A new map woke all hosts at once.** A router worker published the version to its 250 hosts in one iteration. It now offers it to
two each millisecond. The third and fourth runs lost no shard's link at an add, but they also had separate CPUs for the routers, so the gain of
the pacing alone is not known.

**Idle cost is wakeups.** A host wakes about 35 times a second, and took 0.23% of a core among 250 hosts and 0.43% among 1,000,
probably through colder caches. A shard's idle cost grows with the router workers: 6 to 7% of a core with 8, and 13% with 16,
without batching. Traffic replaces those heartbeats, and fewer of them would weaken the detection within 40 ms, so they stay.

## Open

- No valid run with more than 16 shards. That needs machines with dedicated cores.
- The edges have not crossed a real network at this size, and at the full rate no host had a second router. Nor has a real full mesh
  of 2,000 hosts and 32 routers run.
- One of run 5's false takeovers lost packets of another machine, sent within 20 ms of it. The cause is unknown.
- Each false takeover suspended admission for 2 to 5 s, and a machine that inherited both shards of another refused flows for
  longer than a connect retries. [admission-after-takeover.md](admission-after-takeover.md) removes the first and shortens the
  second, but only the simulator has measured that.
