# `shardnat load` on the routed data path

**Problem.** The [load generator](load-generator.md) reached the servers through an upstream peer, and charged
a node only for its process. The routed data path has no such peer, and most of its work is in XDP.

## Design

| Part | Choice | Reason |
|---|---|---|
| Hosts | The routed agent on each host's socket. Every VM has an etcd record, and is detached after the run. | |
| Servers | A multi-queue TUN device on the border router, one queue for each thread | The least code, and it disappears with the run. A packet ring and AF_XDP were not tried. |
| CPU time | The `eth0` of each shard and router has a NAPI thread at real-time priority, which is charged to the node | On veth, XDP otherwise runs on the sender's CPU |
| Bridge ports | No thread | A late thread would overflow the 256-entry ring of `XDP_TX`. So a node is also charged for the bridge and for the next machine's reception, and the packets for each CPU-second are a lower bound. |
| Silent crash | The loss of the machine, with no SIGSTOP first | SIGSTOP does not stop XDP, so each crash would begin as a pause |
| Partition from a shard to the fabric | Also cuts it from the border router and the hosts | Its public traffic bypasses the routers |
| Fault between hosts and a shard | The busiest router's link, and that shard's deliveries | |
| `delay_map` | The harness drops the map's chunks | The agent needs no test switch |

The checker is unchanged. A flow's *owner* is still the next hop that a router reports, which is the buddy between a flip
and the takeover. That shard translates the flow, so it is the right one for "affected" and for `lost_mapping_count`.
Only one router is sampled, every 100 ms, so `route_change_count` misses brief flips and those of the other routers.

`--host-processes`, `--layout` and `route_propagation_ms` are refused. `degrade_link` between a router and another node fails
when it is due, and makes the run invalid.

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
