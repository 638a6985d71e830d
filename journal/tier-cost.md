# The cost of the XDP tier

The first runs of `tier_mixed` saturated at about 450,000 packets/s on two CPUs, and had a p99 of 3.9 ms at every rate. The target is 4 times
Linux NAT's packets per CPU-second. **It is missed, and so is 2 times.** [The last section](#after-release-060) has the latest measurements.

Three runs of the finished rig on an undisturbed VM gave 1.44, 1.38 and 1.37. The sweeps had suggested 1.7, probably because their coarse steps
and single trials understated the peer. Without a router, one sweep gave 389k per CPU-second where the tier had 289k.

The figures below are single sweeps on 32-vCPU EPYC VMs with Linux 6.18. Each sweep had another VM, and the peer's rate within the limits varied from 126k
to 167k per CPU-second among them. So differences under 15% between sweeps mean little.

## Where the time goes

At 1,000,000 packets/s, in ns for each packet of the tier:

| CPU | In the profile | Lost by the spinner | Largest parts |
|---|---|---|---|
| The router's queue | about 400 | 810 | The program 110, the copy 98, veth 138 |
| One of two shards' queues | about 290 | 670 | The translator 139, veth 64, waking the worker 25, the output 22, hash maps 15 |
| All processes | 880 | 960 | Workers: 446 in user space, with no function above 32, and 385 in the kernel |

The gap on the queues' CPUs is about 0.4 CPU each. It is probably the timer that stands in for interrupt moderation, 10,000 times a second:
at 100,000 packets/s the router's CPU was already 51% busy. The peer saturates its one CPU and never sleeps. The tier cannot run that close to
saturation, because a packet crosses four veth rings of 256 entries, and one lasts 0.26 ms at this rate. For the same reason a contended
hypervisor ruins the tier's figure (0 to 0.57 times the peer) and hardly changes the peer's.

The workers' CPU is 76% busy at 300,000 packets/s and 96% at 1,000,000, so most of their cost is for each iteration, not for each flow.

## Changes

| Change | Where | Effect |
|---|---|---|
| Eight generator lanes, not one | Rig | It offers about 1.4M packets/s, not 400k |
| No GRO on the nodes. With `gro_flush_timeout`, it holds UDP datagrams for a timer tick | Rig | With the next row, p99 at 300k/s fell from 1.44 to 0.73 ms |
| A CPU for each shard's queue | Rig | Saturation rose from 770k to 1.2M packets/s |
| A host with one router probes it slowly | Product | 4,500 probes/s, not up to 80,000. The router's program fell from 213 ns to between 110 and 188 |
| Events and hosts' messages do not wake a busy worker (`bpf::WakeupState`) | Product | Interrupts sent by a shard's CPU fell from 119 to 25 ns a packet, and p99 at 900k/s from 1.43 to 0.91 ms. The rate within the limits rose from 253k to 289k per CPU-second |
| Packets of sockets take a second queue to the switch | Rig | 298k to 331k, on another VM and without the peer |
| A CPU for threads other than workers, whose route lookups take milliseconds | Rig | Not known: every later VM was contended |

## What failed

| Attempt | Result |
|---|---|
| Everything on one CPU, like the peer | 0.33% loss at 200k/s |
| All receive queues on one CPU | 241k per CPU-second at 400k/s, and 6% loss at 500k |
| Both shards on one CPU, without moderation | 333k at 900k/s, but with 0.4% duplicates |
| Moderation of 0 or 160 us | 287k and 291k at 900k/s, against 312k and 289k with 100 us. With 160 us, p99 is 1.7 ms |
| `process.batch_interval = 80us` | 10% cheaper at 1M/s, but p99 is 1.0 to 1.5 ms. It stays off |
| Further CPUs that copy the switch's output to the lanes | The same loss. It was removed again |
| `BPF_F_TEST_XDP_LIVE_FRAMES` as the generator's sender | The development kernel refuses it |

The first guess for the delay was a scheduler time slice, but moving the workers to their own CPU left a p99 of 1.4 ms or more.

## What remains

- Above 900,000 packets/s most loss is in the ring from a shard to the rig's switch, for an unknown reason. At 1.2M/s, with 0.6% loss, the tier reaches 366k.
- In `tier_new_flows` a third of the packets pass a worker, so its pauses set the p99: 4 ms at 5,000 connections/s. One CPU of workers completes 44,000 a second.
- A SYN-ACK still goes to the worker.
- Release 0.5.0's other cases, not repeated since: `direct_mixed` 1.40 times the peer (0.73 to 2.33) on a contended VM, against a target of 6; four receive queues
  2.66M small packets/s, 3.4 times one, against 3.5; 254 MiB resident for 187,500 sessions and the buddy's replica.

## After release 0.6.0

At b697e1c0, three runs of `tier_mixed` gave 1.04, 1.34 and 0.91 times the peer. Release 0.6.0, alternating with them on its own version of the rig, gave 0.88, 1.40 and 1.45.
No vCPU was withheld (under 0.4 s in all for each run). Three such runs show neither a gain nor a regression.

Three of the six searches ended at 579,000 packets/s, which means that they failed the first rate, 600,000, and passed every later one. A transient after the start
may have capped those results, because the search never retried a failed rate. It now tries again each rate that failed before any had passed, on both sides.

With that search, df8dfbed gave 1.51, 1.55 and 1.26 on an idle VM, and 0.6.0 with its own search 1.22, 1.50 and 0.96. The saturated rates and those at 100,000 packets/s are
equal within their ranges, so the rise from 1.04 is probably the search's, not the product's.

### The other cases

Three runs each of d8101850's product code, on idle VMs except for the first pair of `tier_new_flows`, whose vCPUs waited 27 and 14 s:

| Case | shardnat | Peer | Ratio | Release 0.6.0, alternating |
|---|---|---|---|---|
| `direct_mixed`, packets per CPU-second | 390k, 396k, 425k | 189k, 214k, 214k | 2.06, 1.86, 1.98 | Its rig does not run |
| The same at 100,000 packets/s | 91k, 80k, 94k | 140k, 190k, 159k | 0.65, 0.42, 0.59 | |
| `tier_new_flows`, connections per CPU-second | 4.0k, 6.7k, 11.3k | 22.3k, 23.2k, 24.8k | 0.18, 0.29, 0.45 | 0, 0.09, 0.08 |
| The same, saturated, for each core | 11.9k, 12.7k, 17.6k | 23.0k, 23.2k, 23.4k | 0.52, 0.55, 0.75 | 0.19, 0.25, 0.18 |

In `direct_mixed` a packet takes 1,517 to 1,649 ns on the queues' CPUs and 750 to 846 in the workers. In `tier_new_flows` the limit on the p99 delay ends the search at 7,000 to 21,000
connections/s, where five CPUs pay mostly their fixed costs: the workers took 94, 57 and 37 us for a connection in those three runs. A first packet crosses four moderated queues, and the peer's does not wait for its replica.

### A packet's time beside the limits

In ns for each packet of the tier, as lost by the spinners. The limits are those of saturated prototypes that create no sessions, on another VM of the same type
with Linux 7.3: one XDP pass with NAT for a shard, and the same with a copy for a router.

| CPUs | The two runs at 579k/s | The run at 905k/s | Limit |
|---|---|---|---|
| The router's queue | 1,176; 1,015 | 805 | 850 |
| Both shards' queues | 2,571; 2,008 | 1,552 | 710 |
| Workers | 1,261; 1,247 | 825 | |
| Other threads | 134; 196 | 82 | |
| Total | 5,141; 4,466 | 3,262 | 1,560 |

One profile with all queues on one CPU, at 380k/s on a busy development machine, in ns for a packet:

| Part | ns |
|---|---|
| veth's first access to a frame, on two hops | 460 |
| The session lookup's two dependent cache misses | 450 |
| The rest of the translator | 350 |
| Interrupts that wake workers | about 320 |
| The router's program; its copy | 185; 156 |
| Hash lookups of next hops | 100 |

### What stands in the way

- **Two XDP passes exceed the target's budget.** At this peer's 228k, 4 times allows 1,100 ns. The limits add up to 1,560 ns, or 2.8 times, with no worker.
- **Fixed costs dominate.** The three queues' CPUs are 1.19 CPUs busy at 100k/s and 2.42 at 700k/s (below). The router is at its limit at 905k/s,
  but the shards split the load over two CPUs, pay that cost twice, and take 2.2 times theirs.
- **Workers take a quarter**, 0.72 to 0.75 CPU at both 579k/s and 905k/s.
- **Fewer CPUs lower the rate within the limits**, so no layout with a router was much cheaper.

Not tried: reusing confirmed copy chunks so that they stay in the cache, and a session index that hosts echo.

### Layouts

**A gain from a layout is the rig's, not the product's.** One ladder of rates for each, on the code of aa912961 and an idle 32-vCPU VM with Linux 6.18:

| Layout of receive queues | Packets per CPU-second at the highest rate within the limits | Saturated |
|---|---|---|
| The peer | 209k at 200k/s | |
| The rig's: three moderated CPUs | 206k at 700k/s | |
| All on one unmoderated CPU, like the peer | 232k at 400k/s | 294k at 525k/s |
| The same with four queues for each node | Collapsed at 400k/s | |
| Router and shards on two unmoderated CPUs | 210k at 550k/s | |
| The same, moderated | 229k at 550k/s | |
| No router, one unmoderated CPU | 376k at 700k/s | 511k |

In the rig's layout at 700k/s, the busy CPUs were: workers 0.86, other threads 0.10, router 0.77, shards 0.82 and 0.83. At 100k/s they were 0.35, 0.06, 0.46, 0.32 and 0.41.
With the workers on the queues' one CPU too, a separate trial saturated at about 280k/s.

Three later ladders of b697e1c0's code, on a slower and contended VM (its vCPUs waited 5 to 31 s in each run), did not reach those figures. With one unmoderated CPU,
none met the limits at 400k/s, the first step above 100k/s. Without a router they gave 111k, 281k and 225k, beside the peer's 110k, 176k and 152k.

### An XDP change without a measurable gain

The change matches a bucket's tags in 64-bit words, loads a VM's cache lines early, and moves the router's atomic count before its copy. **It was not merged.**
Medians and ranges of three alternating runs on that contended VM (4 to 37 s of waiting):

| | Without | With the change |
|---|---|---|
| `fastpath_benchmark`, 200,000 sessions, outbound, ns | 1,256 (904 to 1,414) | 1,045 (895 to 1,594) |
| The same, inbound | 1,140 (977 to 1,355) | 948 (905 to 1,792) |
| One session, outbound | 640 (596 to 841) | 669 (585 to 808) |
| Highest delivered rate, all queues on one CPU | 422k (272k to 433k) | 300k (277k to 387k) |
| The same without a router | 539k (474k to 541k) | 541k (528k to 591k) |

All ranges overlap, and only the inbound median lies outside the range without the change. Three alternating runs of `direct_mixed` on an idle VM then decided it:
409k (405k to 440k) packets per CPU-second with the change, and 396k (390k to 425k) without. The queues' CPUs took 1,505 to 1,667 ns and 1,517 to 1,649. It stays out.

### The cost of usage counting

In the same runs, `fastpath_benchmark --benchmark_filter=Translate` was also built without the translator's `CountPacket()`. With 200,000 sessions, six pairs
(three runs, both directions) differed by a median of 79 ns, or **1.8% of `tier_mixed`'s 4,466 ns**. But they range from -229 to 368 ns (-5% to 8%), so the cost
is not distinguishable from zero. With one session the median was 17 ns. With the XDP change, the build without counting was the slower one in four of six pairs.
This covers only the XDP program, not the workers' collection of the counts.

## Release 0.8.0

Nothing was changed in the XDP programs for speed. [The workers](worker-cost.md) became a little cheaper, and [spread their expiries](first-packet-tail.md).
Three alternating runs of `tier_mixed` against 0.7.0, in their order. The vCPUs' wait includes a run of `one_worker`.

| Build | vCPUs' wait, s | Packets/s | Per CPU-second | The peer | Ratio | ns: queues, workers, other threads |
|---|---|---|---|---|---|---|
| 47c36822 | 2 | 762k | 258k | 244k | 1.06 | 2,828, 945, 101 |
| 4f0c1dd2 | 36 | 909k | 311k | 149k | 2.08 | 2,380, 754, 81 |
| 47c36822 | 10 | 394k | 146k | 158k | 0.92 | 4,794, 1,867, 203 |
| 4f0c1dd2 | 6 | 688k | 214k | 212k | 1.01 | 3,274, 1,135, 263 |
| 47c36822 | 0 | 737k | 250k | 173k | 1.45 | 2,876, 963, 163 |
| 4f0c1dd2 | 1 | 1,045k | 342k | 230k | 1.49 | 2,184, 676, 65 |

The newer build passed a higher rate in each pair, but the ranges overlap, and the unchanged peer varied by a factor of 1.6. **The 2.08 does not meet the target:** that run's peer was the slowest of the six.
Six earlier runs of 0.7.0 gave 1.18 to 1.55, and the median of all twelve is 1.34.

**What stands in the way of 2 times:**

- **The queues alone use the whole budget.** At the peer's 230k, twice its rate allows 2,175 ns. In the best run the three queues' CPUs took 2,184, so a free worker would only just reach it. Their limit is 1,560.
- **The cost is for each second, not for each packet.** Workers used 0.69 to 0.78 CPU in all six runs, and the queues 1.9 to 2.3, at rates from 394k to 1,045k. So the result is set by the highest rate whose p99 stays under 1 ms,
  and all six searches ended at a p99 of 0.86 to 0.98 ms. That rate depends on the hypervisor more than on the code.
- The two untried changes above would save an estimated 3% each, which this benchmark cannot resolve.
