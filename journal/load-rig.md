# `shardnat load` at peak, with XDP

**Problem.** The [load generator](load-generator.md) was built for bundled datagrams. With one packet in each, runs at half load lost
packets that no counter explained, and no run at full load was valid ([first runs](#stall)).

All runs below used a nested 32-vCPU AMD EPYC VM with Linux 7.3, and g++ -O2 unless stated. Its speed varied: one router
carried 373,000 to 643,000 packets for each CPU-second. Each step ran once, so only large differences mean anything.

## The unexplained losses

The report now has every namespace's device, qdisc, IP and UDP drops. On the bridge, half load lost 1,836 packets within one second, while a
real-time control process woke up to 694 ms late. The bridge ports counted 1,721 receive drops, which are the 256-entry rings of `XDP_TX`,
and one pfifo counted 748. The backlog queues dropped none. With the [switch](underlay-switch.md)'s ring for each CPU, no underlay device dropped a packet again.

The [run with lost mappings](#stall) has not been repeated at half load. Five runs of its four events on ead268f had 1% of the load, small tables and two CPUs of a busy machine:

| Shards, routers | Valid | Lost mappings | Lost packets | Drop counters |
|---|---|---|---|---|
| 4, 2 | Yes | 0, 0, 0, and no late recovery | 0, 3, 251 | More stale packets and timeouts than losses. Only timing targets failed |
| 8, 4 | No | 3,594 and 4,313 | 61,297 and 76,731 | `no_route` was 83,435 in the first |

In the second large run, etcd's requests timed out from the first crash until the end, which outlasts the leases. CPU starvation is the likely cause, but was not proven, and the first run's
logs were not kept. Two more with the default tables did not start, also because etcd timed out. No loss without a counter was seen, but these runs say little about half load.

## The rig's cost

The sender's CPU now carries a packet through router and shard. So nodes are charged their XDP program's run time, and not a NAPI thread's.
That omits the drivers, which `scripts/bench` charges.

| Step | Result, with 16 generators |
|---|---|
| UDP sockets and a TUN device | Saturated at about 24 us for each packet; 27M lost |
| `PacketCapture`: XDP puts arrivals in a ring for each thread. Busy threads delegate their servers' output. | 14M lost at 720,000 packets/s. At 640,000: one valid run, and one with 14.4 busy CPUs that lost 10,609. With 10 threads 4.6M were lost. |
| `FrameInjector`: frames go straight to the routers' switch ports | 13.2 CPUs at 640,000 packets/s; I had expected 10. Full load lost no packet of a live flow, but stalled for 60 to 105 ms. |
| Heaps touched before the run; no qdisc for injected frames | Generators had blocked in `mprotect()` as their arenas grew. Stalls in the warmup fell from 76 to 15 ms. The first reserve lasted about 140 s. |

AF_XDP was not used: its receive ring has one producer, so 16 threads would need 16 sockets for each of 32 queues. `BorderRoutes` copies the border router's next hops every
5 ms, so that injected replies follow BGP. A cut between the border router and a router does not affect them.

## The shards' workers

A worker that is 70% to 90% busy at peak, mostly with 25,000 small replication datagrams a second, gets twice the flows and four snapshots after a crash.

| Cause | Change |
|---|---|
| Reading a full 16 MiB queue took over a second, so quota messages were dropped as stale. Idle shards then refused 24,000 SYNs a second, whose retransmissions sustained the overload. | 4 MiB |
| Cache misses in the fast path's tables took over 20% of a worker that applied a snapshot, and deriving VMs' keys 4% | Prefetches, and a cache |
| Each admission retried every blocked tenant: 13% in overload | One turn in each poll |
| Shedding began after 250 ms of backlog, which snapshots exceed | 500 ms, and only if the queue does not shrink. Waiting for an overflow failed the flood test. |
| One worker took all four snapshots of the failed shard's predecessor, in 0.8 to 1.0 s. Spread snapshots took 0.2 s. | Each slice has another substitute |

The first four were not timed alone, and recovery from a collapse has not been provoked since.

| `peak-machine-losses.toml` | Valid | Median stall, ms | Worst | Live flows' packets lost | First packets lost |
|---|---|---|---|---|---|
| Before, clang -O1 | No | 1,460 | 5,256 | 5.5M | Collapse at the third crash |
| Before, three crashes, clang -O1 | Not read | 6.1 | 15 | 0 | 2,803 |
| Before | Stopped | | | | Collapse at the third crash |
| Before, `failover.spread_buddies` | No | 15.9 | 4,060 | 3.0M | Collapse at the 14th |
| The first four changes | No | 9.8 | 37.7 | 1, a SYN-ACK at a crash; not explained | 1 |
| With the larger heap | Yes | 7.3 | 24.9 | 0 | 6,353 |

| `peak.toml` | Valid | Crash, ms | Pause | Worst | Live flows' packets lost | First packets lost |
|---|---|---|---|---|---|---|
| Before | No | 43.0 | 13.7 | 105 | 0 | 3,761 |
| The first four changes | No | 6.5 | 9.3 | 73, with late wakeups on most CPUs | 0 | 0 |
| With the larger heap | No | 6.3 | 6.0 | 66, as the added shard started | 0 | 0 |

Commit 382ab3a, on a VM whose generators stalled for 20 to 70 ms every few seconds. All four runs were invalid:

| Workload | Median stall, ms | Worst | Result |
|---|---|---|---|
| `peak-machine-losses.toml` | 31 | 57 | 7 packets of live flows lost, and 107,000 first packets refused |
| `peak-all-faults.toml` | 39 | 76 | No strict bound failed, and live flows lost nothing |
| `large-pair.toml`, four workers | 67 | 68 | The same |
| The same with `--threads 6` | | 50,800 | The generators saturated before any fault, and most flows broke |

The same commit and 0.3.0 ran alternately on a quieter VM with Linux 6.18. `peak.toml` had phases of 25, 5, 34 and 12 s:

| Three runs | 0.3.0 | 382ab3a, whose first run was invalid |
|---|---|---|
| Crash, ms | 48.0, 48.1, 45.2 | 5.9, 8.9, 6.5 |
| Pause, ms | 47.1, 44.6, 47.4 | 47.8, 8.8, 4.8 |
| Lost packets | 0, 0, 0 | 1, 0, 0 |
| First packets at p99, ms | 0.90, 0.95, 0.94 | 0.65, 0.68, 0.81 |
| Shard memory for each session, bytes | 616 | 1,352 |
| One iperf3 stream out, Gbit/s | 5.3, 5.7, 4.7 | 2.2, 2.3, 2.4 |
| One iperf3 stream in, Gbit/s | 5.6, 5.4, 5.1 | 2.4, 2.9, 3.0 |

A starting shard keeps one CPU in the kernel for about 180 ms, probably to allocate its tables.

`peak-frequent-failovers.toml` ran once, with all five changes. It was invalid, with 239 late wakeups of the control. The median stall was 12.5 ms and the
worst 100 ms. It lost no packet of a live flow, but 8,067 first packets, nearly all shed by saturated workers. Two copies were back 0.48 s after a crash
at the median, against 0.66 and 0.77 s in the two runs above with one substitute.

A worker has too little headroom for a failover at this load. Fewer replication datagrams are the next step: a commit notice could wait for the next segment.

## Smaller workloads

On 8 cores each, at the target tier.

| Workload and seeds | Result |
|---|---|
| `crashes` 1, `session-caps` 2, `port-exhaustion` 2, `smoke`, `slow-router`, `repeated-pauses` 1 and 2, the replay storm 3 and 4 | Passed |
| `port-overflow`, `port-overflow-one-vm` | Invalid; no bound failed |
| `crashes` 2, `port-exhaustion` 1, `session-caps` 1 | Invalid and failed, on VMs that froze for 28 to 830 ms |
| `rolling-replacement` 1 and 2 | 6 and 15 new flows on a draining shard. A RST that arrived by lookup was compared with the handshake's sequence numbers; fixed. With server FINs, 3 reused tuples in 4 short runs also stayed, for an unknown reason. |
| `partitions` 1 and 2 | A stall of 1.9 s when an isolated owner crashed, and of 400 to 450 ms in a cut between hosts and a shard |
| `route_propagation_ms = 50` | Did not start: echoes share their port with announcements, and the relay delayed both. The switch now tells them apart. |

On 32 cores, `million-session-cap` passed. `router-overload` lost nothing and failed no bound, but was invalid; it no longer overloads the router.
**`large-pair` with four workers broke 4,102 flows** in a valid run, and `worker_rate_limit` dropped 2.6M packets. Its sessions exceeded
[the fast path's capacity](fast-path-capacity.md). The other `peak-*` workloads have not run.

## Reruns of the earlier failures

These followed the fixes of [the generator](bug-generator-sustains-its-overload.md) and of [saturated workers](bug-saturated-worker-breaks-flows.md), except for the first row.
Each ran once, at the strict tier. Apart from the first, they shared the machine with compilers and other clusters.

| Workload | Cores | Valid | Result |
|---|---|---|---|
| `peak-two-crashes` | 32 | Yes | Passed, with no refusal or loss. A model tester had seen 959 failed connects on 0.5.0 |
| `peak-machine-losses`, its first 16 crashes | 32 | No | No collapse, failed bound or lost packet of a live flow. 66,000 packets were refused, for at most 3.7 s after a crash |
| `large-pair --threads 6`, four workers | 14 | No | The generators lagged by up to 6 s, but no bound failed |
| `large-pair`, two workers | 32 | No | No flow broke. Full worker queues lost 31,000 packets after the faults, and 91 flows recovered late. 8,000 flows/s for each worker exceed the sizing rule |
| `large-pair` at 1/8 load, with a fast path of 131,072 sessions and 12,500 packets/s to a worker | 7 | Yes | No flow broke, but [`worker_rate_limit`](fast-path-capacity.md#limits) dropped 42,000 packets around the faults: 1 lost mapping, 59 late recoveries |
| `router-overload` | 14 | No | No loss. It does not overload the router |
| The same, with no XDP on the router | 7 | No | The router's socket dropped 16M datagrams, and 226,000 flows broke. Without the bursts 71,000 broke, so the base load already overloads it |
| `peak-all-faults` at 30% of its load | 14 | No | No failed bound, and no lost packet of a live flow |
| `session-caps`, `port-exhaustion`, `slow-router` | 7 | Yes | Passed |
| `crashes`, `partitions`, `rolling-replacement`, `port-overflow` | 7 | No | No bound failed |
| `port-overflow-one-vm`, twice | 7 | No, yes | The first failed the bound on first packets after its crash, at a load average near 150. The second passed, as did 0.5.0 beside it |

## Faults

| Fault | Injection | Reason |
|---|---|---|
| Silent crash | The loss of the machine, with no SIGSTOP first | SIGSTOP does not stop XDP |
| `degrade_link`, `route_propagation_ms` | The switch diverts frames to a delay line | XDP bypasses routes, and some kernels lack netem |
| `delay_map` | The harness drops the map's chunks | The agent needs no test switch |

A flow's *owner* is the next hop that one router reports every 100 ms, so `route_change_count` misses brief flips.

# First runs, on a bridge with NAPI threads

## Stall

32 idle cores, Linux 6.18. `peak-frequent-failovers.toml` with its first four events, and
`--load-fraction 0.5 --threads 10`: 374,000 packets/s and 749,000 sessions. The phases last 16, 3, 31 and 8 s.
0.3.0 (e0c582f) and the routed path (92c2799) ran alternately. All six runs were valid. Times are in ms.

| Run | Crash | Pause, 2 s | Crash | Pause, 0.3 s | Worst of the run | Lost packets | First packet, p99 | Failed bounds |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 46.2 | 46.8 | 46.0 | 46.0 | 46.8 | 0 | 0.62 | |
| Routed | 10.6 | 6.4 | 7.5 | 15.5 | 15.5 | 97 | 1.00 | Refusal counters |
| 0.3.0 | 47.9 | 46.6 | 47.2 | 47.9 | 47.9 | 0 | 0.62 | |
| Routed | 6.2 | 5.2 | 9.5 | 11.0 | 11.0 | 0 | 1.23 | First packet |
| 0.3.0 | 46.8 | 47.4 | 46.1 | 45.9 | 47.4 | 0 | 0.61 | |
| Routed | 11.2 | 4.2 | 12.6 | 24.1 | 391 | 33,358 | 2.06 | Stalls, first packet, 6 lost mappings, 524 late recoveries |

The median stall of an event falls from 47 to 10 ms. **The losses are not explained.** No drop counter of the gateway
accounts for them. In the first routed run they began about 4 s after a crash, and in the third with the audit, which raises the
packet rate; both times in both directions. A queue of the underlay is the first suspect, and the harness does not read those queues' drop counts.

Packets for each CPU-second were 110,000 against 55,000 for routers, but 37,000 against 65,000 for shards, with the overcharge above.

## Full load

One run each, with the first two events, and phases of 25, 5, 14 and 8 s:

| Load | Threads | Crash | Pause | Lost packets | Result |
|---|---|---|---|---|---|
| 40% | 10 | 11.7 | 10.5 | 0 | Valid |
| 100% | 10 | 19.9 | 4,332 | 6.7M | Invalid |
| 100% | 15, not pinned | 1,547 | 5,255 | 8.0M | Invalid |

In both invalid runs the losses began before the first fault, and the servers' device dropped 1.4M packets. In one sample the generators
used 7.8 CPUs, the NAPI threads 8.5 and the workers 6.2. So there is no figure for the full load yet.

## What failed

- A thread read one batch of 64 packets from each input in an iteration. With one packet in a datagram that is too few, so it reads up to 16 batches.
- The router's program exceeded the verifier's 1,000,000 instructions on Linux 6.18, although 6.1 and 7.3 accept it. Neither the loop over
  the keys nor the bound on CPUs was the cause. It loads since the binary search multiplies by a bit, where it used a sign mask.
  The shard's program needs 607,000 instructions there.
- On a machine whose CPUs are shared, `crashes.toml` and `partitions.toml` overflowed the servers' device with the default thread count.
  With `--threads 6`, seed 1 of `crashes.toml` was still invalid there, because of late probes. It broke no flow, but lost 3,453 packets before
  the hosts' restart and failed the bound on the refusal counters. At 30% of its load it lost none before that restart.
