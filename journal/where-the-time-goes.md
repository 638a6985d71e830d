# Where the time goes

The main job is `peak-all-faults.toml` with XDP on separate virtual machines of 8 vCPUs: 64 shards, 24 routers, 2,000 hosts, 40,000 VMs, 12M sessions and 400,000 new flows/s on 90 machines.
[The rig's page](rig-on-separate-machines.md#procedure) has the procedure. Packets were cut to 60 to 100 bytes, because the network carries only 1.1 to 2.3 Gbit/s for each machine, and the busiest VMs were not put on one host.
Heartbeats, probes and `link_health_period` were 4 to 10 times the default, for this network's round trips. Each run is one seed on other machines, and all were invalid: late probes, and datagrams lost between machines.

A cell with three figures has the time at which half, 90% and the last of the machines or slices had finished. A cell with two has the median and the slowest 1%. Two limits are for 8 and 64 shards.

## The fifth and sixth runs

The fifth run (eb777055) was the first with flow tags and the long lease. Slices admitted nothing for about 2 s after each fault, while their machines were 55% idle. The sixth (b50b67df) has partial buddies, faster snapshots and the earlier quota exchange.
**A slice that lost its owner now admits again after about 0.6 s, and one that lost its buddy after 0.33 s. No flow broke in either run.** [Another page](failed-bounds-at-full-size.md) traces their failed bounds.

Both had the same settings. Their routers pinged their own machine, because [jitter counted as loss](bug-uplink-jitter-counts-as-loss.md) in the fifth.
**The sixth had a faster network**, and senders that measure their round trip. So its delays, traffic stalls and CPU times do not show a gain of the gateway. On 8 shards, admission after a domain's owners were lost fell from 990 ms to 535 (dd3d0a9a), on a network that was no faster.

Admission is read from each flow's home, and has resumed when a slice's last gap ends. The earlier runs give the longest gap, which is up to 1.2 s less.

| | Limit, and how it was counted | 8 shards, 13 machines (eb777055) | 64 shards: the fifth run | **The sixth run** | Why the last were last, in the sixth |
|---|---|---|---|---|---|
| Round trip between machines, ms | Measured without the gateway, beside five busy threads | 2; 9 | 13; 49 | 7; 25 | |
| **Phases** | | | | | |
| The whole job, s | 220: the load is open-loop | 240 | 358 | 334 | 52 s of setup, and 62 s to stop and check |
| Start until protected (the last slice), s | The nodes' start: 1.2 and 2.5 | 3.4 | 24.7 | 21.7 | Waiting: `shard add` writes one transaction for each shard, in turn |
| Hosts and VMs ready, s | Not counted | 6.9; 6.9; 6.9 | 55; 57; 57 | 50; 51; 53 | Agents start in turn. Then etcd records 42,000 VMs |
| Filling the sessions, s | 30 by the schedule | 30.0; 30.0; 30.0 | 30.1; 30.1; 30.1 | 30.1; 30.1; 30.1 | The schedule |
| Outside the faults: lost packets; lost first packets, % | 0 | 0.0002; 0.008 | 0.006; 0.086 | 0.0016; 0.0015 | A slower machine: one generator was up to 2.9 s late |
| No fault: a slice's longest stall in 1 s, ms | The network's jitter | 18; 22; 23 | 86; 128; 195 | 43; 224; 513 | The same. This is the control for traffic |
| Power loss: traffic resumes, ms | 70: five probes of 10, and a round trip | 72; 76; 76 | 215; 289; 289 | **122; 127; 127** | |
| Admission resumes after the owner's loss, ms | 320: 240 to detect, two swaps of 20, and the sessions at 1.8 Gbit/s | 965; 1,000; 1,000 | 2,110; 2,690; 2,690 | **530; 615; 615** | |
| After the buddy's loss, ms | 320 | 655; 780; 780 | 1,660; 2,150; 2,150 | **310; 330; 330** | |
| Two copies again, ms | 320 | 830; 1,130; 1,130 | 1,830; 2,640; 2,640 | 730; 940; 940 | Waiting for the snapshot's acks. Sampled every 100 ms |
| Pause: traffic; admission; two copies (the last slice), ms | 70; 320; 320 | 16; 985; 930 | 96; 2,460; 2,440 | 38; 555; 730 | The same |
| Partition of 5 s: traffic; admission of the isolated owner; of the others (the last slice), ms | 70; the cut's 5,000; 320 | 20; 5,090; 850 | 292; 5,110; 2,220 | 40; 5,100; 320 | The fault |
| Failure domain (2 and 8 shards): traffic resumes, ms | 70 | 79; 83; 83 | 190; 279; 297 | **118; 131; 133** | |
| Admission resumes after the owner's loss, ms | 320 | 990; 1,000; 1,000 | 2,490; 3,320; 4,660 | **625; 735; 885** | A slower machine: on that of shards 16 and 17, the swap took 84 ms and the partial buddy 141 |
| After the buddy's loss, ms | 320 | 1,110; 1,490; 1,490 | 2,120; 2,580; 6,580 | **325; 345; 365** | |
| The longest gap of the other slices, ms | The control for admission | 100; 135; 135 | 45; 140; 320 | 30; 45; 80 | |
| Two copies again, ms | 320 | 1,200; 1,300; 1,500 | 2,190; 2,800; 6,600 | 890; 1,190; 1,400 | Waiting for the snapshots' acks |
| Lost first packets of those slices | 0 | 10,600 | 160,000 | 5,450 | They were sent to the dead shards |
| **Requests from 45 to 60 s, ms** | A hop is half a round trip and half a `flush_interval`: 6, and 12 or 9 | | | | |
| First packet | Five hops: 30, and 60 or 43 | 35; 53 | 57; 295 | 47; 127 | The late generator |
| Established packet | Three hops: 18, and 36 or 26 | 23; 35 | 33; 131 | 28; 86 | The same |
| A first packet waits for the buddy's ack (mean) | Two hops: 12, and 24 or 17 | 13 | 29 | 18 | Pending sessions divided by the rate |
| **CPUs in that window** | From the limits of one core, for 8 and 64 shards | | | | |
| All shards | 0.71 us a packet and 2.7 us a connection: 0.64 and 5.3 | 2.8 | 41 | **32** | 6 times the limit |
| Of which XDP | 0.5 and 4.2 | 1.03 | 12.9 | 10.4 | 1.5, 2.2 and 1.8 us a packet |
| Of which workers, user; system | 0.14 and 1.1 | 0.79; 0.91 | 14.0; 11.2 | 10.3; 8.7 | 34, 63 and 48 us a connection |
| All routers | 0.85 us a packet: 0.6 and 5.1 | 0.39 | 7.2 | 5.5 | Without the driver |
| **Shares of a shard's machine, %** | | | | | |
| Computing: workers; XDP; other threads | | 5.3; 3.2; 0.3 | 9.8; 5.0; 1.1 | 7.4; 4.1; 1.0 | |
| Sending: overlay; the rest, mostly the machines' own tunnels | | 11; 2 | 16; 8 | 12; 6 | |
| Disk; steal | | Under 0.1; 2 | Under 0.1; 6 | Under 0.1; 5 | |
| Waiting: idle | | 76 | 55 | 65 | |
| A worker: running; waiting for a CPU; idle | | 21; 0.4; 79 | 39; 3; 58 | 30; 2; 68 | A worker never blocks on an ack or on etcd |

## What stands in the way

The targets are twice the limits: 640 ms for admission, and 140 ms for traffic. The sixth run met both for the power loss and the pause, and the second for the failure domain.

1. **After the loss of a failure domain, 13 of the 32 slices without an owner took over 640 ms**, and the last 885. The other slices' gaps were at most 80 ms, so the network's noise does not explain it. No snapshot is waited for any more.
   The takeover starts 337 ms after the fault (the median; at most 379), where the limit counts 240. Its swap and the partial buddy's then take 92 ms (235), and flows reach their servers again 184 ms (307) after those.
   That last part has the quota exchange, the commit and the delivery, and was not divided further. All of it scales with the heartbeat of 60 ms or with the round trip.
2. **Two copies are back after 2 to 4 times the limit.** A slice's older sessions have one copy until then.
3. **CPU for a packet is 45% higher with 64 shards than with 8** (6.6 against 4.5 us on shards and routers, with the earlier build for 8), and the goal is 25%. It was 81% in the fifth run. The machines differ as much as the builds, so that is no measured gain.
4. **Slower machines fail the strict bounds.** Each run had two of them, although the worst tenth or more had been left out after the screening.

[The margin](margin.md) was measured on 8 shards.

## The first four runs

**In the fourth run at full size, the gateway carried the peak through a power loss, a pause, a partition, the loss of a failure domain, an add and a drain, and no flow broke.** It had the quietest machines.
The first run (3d60c28f) had collapsed with no fault, and the second (d01e5621, like the 8 shards) and third after the loss of the domain. The fourth had the rules of 65d9ea36, but not yet the flow tags.
All had the same settings, except that the last two had spread buddies, which had become the default. Each ran once, and all were invalid: late probes, and datagrams lost between machines.

| | Limit, and how it was counted | 8 shards, 13 machines | **64 shards, 90 machines: the fourth run** | The second run | The first run | Why the last were last, in the fourth |
|---|---|---|---|---|---|---|
| Round trip between machines, ms | Measured without the gateway | 2; 11, idle, on like machines | About 12 at the median, at the run's rate of datagrams | About 14; 65, at the run's rate of datagrams | 11; 45. At 2.5 times that rate, 22; 100 | |
| **Phases** | | | | | | |
| The whole job, s | 220: the load is open-loop | 240 | 325 | 346 | 412 | 47 s of setup, and 52 s to stop and check |
| Start until protected (the last slice), s | The nodes' start: 1.2 and 2.5 | 2.9 | 15.4 | 14.3 | 18.4 | Waiting: `shard add` writes one transaction for each shard, in turn |
| Hosts and VMs ready, s | Not counted | 6.9; 7.0; 7.1 | 45; 46; 47 | 44; 45; 46 | 74; 77; 82 | Agents start in turn for 15 s. Then etcd records 42,000 VMs in 13 s |
| Filling the sessions, s | 30 by the schedule; 0.5 of CPU | 30.0; 30.0; 30.0 | 30.1; 30.1; 30.2 | 30.1; 30.1; 30.2 | 42.0; 42.4; 42.6 | The schedule |
| Steady peak, flows/s | 50,000 and 400,000 | 50,000 | **400,000 until the end.** Outside the faults, 0.009% of the packets and 0.02% of the first ones were lost | 399,000 from 45 to 135 s. 0.18% of the packets and 2.1% of the first ones were lost | 398,000 until 45 s, then 30,000 to 130,000 | Slower machines: that of shards 0 and 1 stalled from 55 s on, and a router's at 158 s |
| No fault: a slice's longest stall in 1 s, ms | The network's jitter | 20; 22; 26 | 41; 68; 122 | 130; 390; 700 | 63; 13,200; 14,000 | A slower machine. This is the control for the rows below |
| Power loss: traffic resumes, ms | 70: five probes of 10, and a round trip | 81; 87; 87 | 126; 327; 327 | 170; 420; 420 | 270; 590; 590 | A generator's machine stalled for 0.6 s in that window |
| Admission resumes, ms | 320: 240 to detect, two swaps of 20, and 240,000 sessions of 41 bytes at 1.8 Gbit/s | 930; 980; 980 | **1,240; 2,680; 2,680** | 1,050; 2,180; 2,180 | 1,640; 3,230; 3,650 | Waiting for the snapshot's acks |
| Two copies again, ms | 320 | 930; 1,040; 1,040 | 1,540; 2,730; 2,730 | 2,340; 2,830; 2,830 | 40,000; 60,000; never | The same. Sampled every 100 ms |
| Pause: traffic; admission; two copies (the last slice), ms | 70; 320; 320 | 23; 1,690; 1,930 | 86; 2,200; 2,230 | 300; 3,370; 4,540 | 7,600; never; never | The same |
| Partition of 5 s: the same | The cut's 5,000, for the isolated owner | 30; 5,050; 21,600 | 40; 5,040; 22,300 | 650; 4,970; 36,700 | 4,700; 6,050; never | The fault. "Two copies" is the next change of replicas, which an isolated owner does not need |
| Failure domain (2 and 8 shards): traffic resumes, ms | 70 | 91; 98; 98 | 125; 164; 169 | 210; 670; 850 | 830; 3,100; 3,300 | Near the control |
| Admission resumes, ms | 320 | 980; 1,120; 1,190 | **1,370; 2,060; 2,860** | 2,300; 4,700; 6,400 | 4,400; never; never | Waiting for the snapshots' acks. The last had a replica on the control's slowest machine |
| Two copies again, ms | 320 | 1,100; 1,390; 1,490 | 1,800; 2,600; 3,020 | 4,200; 13,400; 18,500 | 33,000; never; never | The same |
| Audit, packets' delay in ms | 18 and 36 | 23; 45 | 25; 49 | 262; 2,030 | 655; 2,750 | The sweep takes 10 s by the schedule |
| **Requests in the steady window, ms** | A hop is half a round trip and half a `flush_interval`: 6 and 12 | 45 to 60 s | 45 to 60 s | 45 to 60 s | 34 to 44 s | |
| First packet | Five hops: 30 and 60 | 41; 78 | 47; 147 | 61; 1,110 | 57; 6,550 | The stalling machine of shards 0 and 1 |
| Established packet | Three hops: 18 and 36 | 27; 57 | 28; 82 | 35; 1,050 | 33; 295 | Probably the same |
| A probe's longest stall in 1 s | 0 | 13; 22 | 24; 96 | 39; 390 | 32; 12,700 (from 45 s) | The same |
| A first packet waits for the buddy's ack (mean) | Two hops: 12 and 24 | 15 | 20 | 31 | 25 | Pending sessions divided by the rate. 0.03% were refused as `overload`, and none waits for etcd |
| **CPUs in the steady window** | From the limits of one core | | | | | |
| All shards | 0.71 us a packet and 2.7 us a connection: 0.64 and 5.3 | 2.7 | **34** | 43 | 39.5 | 4.2 and 6.4 times the limit |
| Of which XDP | 0.5 and 4.2 | 1.06 | 11.2 | 13.9 | 13.0 | 1.5 and 2.0 us a packet. The session lookup was the largest part in the first run |
| Of which workers, user; system | 0.14 and 1.1 | 0.79; 0.66 | 10.8; 9.5 | 15.3; 9.5 | 12.3; 11.3 | **29 and 51 us a connection.** No function has over 4% of a profile |
| All routers | 0.85 us a packet: 0.6 and 5.1 | 0.48 | 5.5 | 7.8 | 6.3 | Within twice the limit, but without the driver |
| **Shares of a shard's machine, %** | | | | | | |
| Computing: workers; XDP; other threads | | 4.5; 3.3; 0.4 | 7.9; 4.4; 1.0 | 9.7; 5.4; 1.6 | 9.2; 5.1; 1.1 | The busiest shard had 1.08 times the median's packets |
| Sending: overlay; the machines' own tunnels | | 11; 2 | 14; 7 | 14; 7 | 12; 7 | About 6 us for each frame that the overlay injects |
| Disk; steal | | Under 0.1; 2 | Under 0.1; 5 | Under 0.1; 6 | Under 0.1; 6 | |
| Waiting: idle | | 77 | 62 | 56 | 59 | |
| A worker: running; waiting for a CPU; idle | | 18; 0.5; 81 | 32; 2; 66 | 39; 3; 58 | 37; 4; 59 | A worker never blocks on an ack or on etcd |

An earlier run with 8 shards had the first run's build, default timeouts and a `flush_interval` of 4 ms. A first packet took 24; 61 ms, and an established one 14; 29. At the power loss traffic resumed in 34 ms and admission in 1,030, against a limit of 130.
A connection cost 53 us. It collapsed after the loss of two shards, when the overlay's threads saturated.

## What stood in the way after the fourth run

1. **Snapshots.** Admission stops for 4 to 9 times its limit. A stream has a fixed window of segments, so the round trip sets its rate.
2. **No margin is known.** The routers' machines send 340 Mbit/s, and the third run was congested at 700. The generator's retransmission timeout ignores the gateway's delay, so above about 200 ms it adds 40% to the packets, which real TCP would not.
3. **CPU for a packet is 53% higher with 64 shards than with 8** (6.9 against 4.5 us on shards and routers, with an older build for 8), and the goal is 25%. It was 92% in the second run, so much of that was false failures and slower machines.
   The second run's profiles show the rest in state that grows with the cluster and no longer fits the caches: `VmDirectory::SearchEntry` had 7 times the samples with 8 times the VMs, and `HostMonitor::FindOrAddHost` over 3 times.
   A router sends 3 times the probes for the same packets, and spread buddies have since doubled a shard's control datagrams, to 6,600 a second.

## The collapses

A path counted as slow from a round trip of 50 ms, and this network's was about 21 ms with a long tail. In the first run:

| Second | What happened |
|---|---|
| 0 to 45 | Hosts had left 7 of the 24 routers as slow. Those sent 140 Mbit/s, and the others 330 to 490 |
| 45 to 52 | All hosts prefer the same healthy routers, which became slow in turn. At 52 s, ten routers sent 600 to 1,200 Mbit/s, near the network's limit |
| 52 to 55 | False failures replayed packets: shards translated 9.8M a second for 5.7M sent, and the network carried 45 Gbit/s instead of 24 |
| 46 to 57 | Owners that saw slow paths handed their slices over. About half of the handoffs timed out and became takeovers, after which a slice has no buddy until a snapshot ends |
| From 56 on | **800 snapshots started each second, and about one ended.** An owner changed its learner every 100 to 300 ms. Such slices refused 450,000 SYNs a second, whose retransmissions sustained the load |

Then [hosts' choice of routers and the copies were bounded](limits-of-scale.md#slow-paths-at-scale), the 50 ms became 200, [owners kept their slices](saturated-network.md), and a snapshot's window followed the round trip.
The second run had all these changes, so their separate gains are unknown. Routers sent at most 464 Mbit/s at a median of 392, and 2.4% of their packets were copies.

After the loss of 8 shards at 135 s, the slices without a buddy refused SYNs, whose retransmissions and the copies raised the network's load from 29 to 47 Gbit/s. The median delay passed 200 ms, so most paths were slow again.
About 10 handoffs a second then timed out into takeovers, and up to 300 snapshots started each second. 40,000 to 130,000 flows a second were admitted until the load ended.

The third run had [the rules against that](saturated-network.md#the-collapse-at-full-size). Slices stayed admitting, but the network stayed congested, because [hosts' probes](limits-of-scale.md#hosts-probes-in-a-congestion) grew elevenfold. The fourth had those bounded too.

| After the loss of the domain | Second run | Third | Fourth |
|---|---|---|---|
| Machines in use with over 1 vCPU of steal time in the screening | Not kept | 4 | 0 |
| New sessions a second, from 10 s after it | 67,000 to 290,000 | 318,000 to 430,000 | 403,000 |
| Routers' copies a second, at most | 1.7M | 890,000 | 112,000 |
| Hosts' probes a second, at most | 1.3M | 3.8M | 214,000 |
| A router's machine sends, Mbit/s (the median, at most) | 740 | 810 | 360 |
| Handoffs that became takeovers, in the whole run | Over 800 | 54 | 1 |
| Owner changes, in the whole run | 1,048 | 440 | 89 |
| Lost packets, in the whole run | 32M | 20M | 53,000 |

The fourth run also had better machines, so it does not separate their effect from that of the probes. The third and fourth took 112 and 104 core-hours.

## Wrong answers

No run had a double binding, a corrupted packet, a reset slice or a leftover session. Causes are counted among up to 20,000 examples from each part.

| Finding | 8 shards, earlier | 8 shards | 64, first | 64, second | Classification |
|---|---|---|---|---|---|
| **Established TCP flows that got a RST** | 0 | 0 | 0 | **3** | **Lost mappings, probably of the cause [below](#an-abandoned-session-that-the-buddy-used).** Each SYN was a retransmission, and reached its server in the 0.8 to 2 s for which the slice's next owner waited in vain for the end of a handoff. The RSTs probably came 7 to 30 s later |
| Changed endpoints | 10 | 0 | 2,355 | 0 | All were DNS queries that got no answer and were repeated. A quarter changed within the idle timeout of 10 s. The second run had the fix of a session that was deleted after a late commit, and none changed |
| Other broken flows | 342 | 0 | 1.2M | 37,313 | Timeouts: data undelivered for 15 s, or a failed audit. In the last run, 72% of the examples were on one generator that fell behind |
| Lost mappings, by the checker's rule | 55,668 | 1,423 | 1.5M | 454,280 | 70% to 89% got replies again after an outage. 30 of the first run's had a changed endpoint, and the others' last reply was lost |
| Misdelivered packets | 0 | 0 | 1,715 | 0 | The 256 examples had no tag, which leaves only host agents' keepalives for connections that the simulated VM had forgotten. It now answers those with a RST |
| Early reuse of a port | 0 | 0 | 1 | 0 | An unanswered DNS flow. Its packets were probably lost for 10 s, so that its session expired |
| Admissions by an isolated shard | 0 | 0 | 1 | 0 | 1.9 s into the cut, when packets took up to 2.4 s |
| New flows on a draining shard | 4,791 | 0 | 348 | 1,428 | Only in a collapse. The examples that I read from the second run are on other shards' slices, which the draining shard had inherited and could not hand over |

**Neither the third nor the fourth run had a RST**, a misdelivery or an early reuse. The third had 18,904 broken flows, 15,580 lost mappings by the checker's rule, and 3,981 new flows on the draining shard.

The fourth had no broken flow, and still failed five bounds of the strict tier:

| Bound | Count | Cause |
|---|---|---|
| Lost mappings; late recoveries | 141; 183 | No endpoint changed. 138 of the 141 lost replies while one router's machine stalled, from 157 to 158.6 s. 127 got replies again, and the other 14 closed within 0.6 s |
| Failed connects without an excuse | 5,577 | The first examples are from 66 s, when a false takeover left slices without a buddy. The others were not traced |
| Lost first packets outside the faults | 0.02% | The first examples are on the stalling machine of shards 0 and 1 |
| Stranded packets | 18,676 | The bound of 800 is for 8 shards with default detection |

### An abandoned session that the buddy used

An owner ends a new TCP session if its commit comes too late for the SYN. If the owner then fell silent before that record arrived, the buddy translated the retransmitted SYN after 600 ms, and later applied the record. The connection got a RST.
A buddy now translates no SYN. 1,020 seeds with random delays during a handoff did not find this. I found it by reading, after the three flows' times showed retransmissions, and `BuddyOpensNoConnectionThatItsSilentOwnerHasAbandoned` reproduces it.
The traces do not prove that this was their cause. The two runs with the fix had no RST, but far fewer aborted handoffs too.
