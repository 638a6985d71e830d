# Failover runs of versions 0.2.0 to 0.4.0

These versions held packets until a takeover. The figures are the baseline for the data path in which either replica translates.

All nodes, one etcd member and the load ran on one otherwise idle virtual machine with 32 AMD EPYC vCPUs,
with default failure detection and each worker pinned to a CPU. Eight shards carried the traffic of
`peak.toml`: 1.5M sessions, 50,000 new flows/s and 711,000 packets/s.

```sh
sudo scripts/bench failover --workload workloads/peak-frequent-failovers.toml --runs 1  # 255 s
```

Each column is one continuous run of ten silent crashes and ten pauses, with no other takeover. **No
[valid](../docs/load-testing.md#invalid-runs) run exists of the final 0.3.0:** during the run below, the hypervisor withheld 2.6 vCPUs on average.
A second one, on another VM, was also invalid. It lost nothing, and had a gap of 60 ms (median 49), 53 ms for other shards' flows, and two copies after 0.34 s.
Commit 401871b precedes it and sheds SYNs sooner. Its routers shed 234, which is the likely cause of its late admission.

| Worst of 20 faults | Commit 401871b, valid | 0.3.0, invalid | Target |
|---|---|---|---|
| Gap of an established flow | 48 ms (median 47) | 61 ms (median 50) | 100 ms |
| ... of which detection | 41 ms | 46 ms | |
| ... of which the report to the buddy and the swap in etcd | 7 ms | 16 ms | |
| Stall of a kernel TCP request; of a TCP stream; of any modelled flow | 48 ms; 49 ms; 64 ms | 95 ms; 94 ms; 95 ms | 100 ms |
| Gap of other shards' flows, at any time | **32 ms** | **52 ms** | 20 ms |
| Two copies restored | 0.34 s | 0.43 s | 1 s |
| New flows admitted | **2.0 s** | At once | 1 s |
| Broken flows; failed connects; lost packets | 0; 0; **3** | 0; 0; 0 | 0 |
| Duplicates from the replay, mean for each fault | 690 | 630 | |
| First-packet p99 before the first fault | **1.07 ms** | **42 ms** | 1 ms |

Bold figures miss their targets, and the command failed both times.

`scripts/bench failover` crashes a gateway under light load. The peer is Linux NAT with conntrackd and
keepalived at its shortest interval, 10 ms. It switches sooner, but loses packets, so TCP waits for its
retransmission timeout. Medians and ranges of five alternating runs of version 0.2.0:

| | shardnat | Peer |
|---|---|---|
| Stall of a kernel TCP request | 43 ms (36 to 47) | 208 ms (208 to 212) |
| Gap of a UDP flow | 44 ms (42 to 46) | 27 ms (21 to 31) |
| Lost UDP packets | 0 | 320 (256 to 384) |
| Duplicate UDP packets | 16 (10 to 30) | 0 |

On `peak.toml` itself, the three seeds of version 0.2.0 had failover gaps of 46 to 50 ms and lost no packet. One seed was invalid, and in it
a stall of the machine delayed flows for 58 ms. One run of commit 401871b was invalid, with 2.4 vCPUs withheld on average.
Its routers were overloaded: no flow broke, but 580,000 packets were lost, gaps reached 518 ms, and nine bounds failed,
including `max_lost_mapping_count`.

A rolling restart of every shard, router and host agent at peak, with half the usual router workers:

```sh
sudo taskset -c 0-17 shardnat load workloads/peak-rolling-restart.toml --tier strict --router-workers 1  # 250 s
```

One valid run of 0.3.0 broke no flow and lost 1,409 packets of live flows. The longest gap was 130 ms, and the longest stall of a
modelled TCP flow 1.0 s. Routers need headroom: 20,915 new flows lost a first packet.
A valid run of a 0.4.0 build on a faster machine, whose routers refused nothing, broke no flow, lost 370 packets and had gaps of at most 56 ms.
With the usual workers (`--threads 8` on 32 CPUs), three valid runs of version 0.2.0 broke no flow and lost 185 to 247 packets.

With three etcd members, a shard and the etcd leader that failed together stalled flows for 0.60 s
(crash) and 0.87 s (pause), in `tests/e2e/test_etcd_faults.py` of version 0.2.0.

## Repeated pauses

`sudo scripts/bench failover --workload workloads/peak-pauses.toml --runs 1` pauses shards about 80 times at peak, for 10 ms to 10 s.
One valid run of commit 401871b met every bound. It broke no flow, lost no packet of a live flow, failed no connect and had no
takeover without a pause. Gaps were at most 51 ms, and two copies were restored within 0.41 s.

[Two runs of development builds](failover-stall.md#repeated-pauses-at-peak) were worse. One had a gap of 300 ms, when the buddy
had itself been deposed 2 s earlier and waited. The other was invalid, because the hypervisor withheld
5.6 vCPUs on average. The gateway was overloaded, and 428 flows broke.

## Spread buddies

`sudo scripts/bench buddies` crashes one of 8 shards at peak. Medians and ranges of three alternating runs, none of which
lost a packet. One run with spread buddies was invalid. All are of a development build of 0.3.0.

| | One buddy | Spread |
|---|---|---|
| Packets/s of a shard; of the busiest after the crash | 90,000; 181,000 | 90,000; 115,000 |
| New buddies after | 191 ms (165 to 211) | 171 ms (170 to 189) |
| Gap of the replies | 48 ms (47 to 49) | 46 ms (46 to 48) |
| Pairs of shards whose joint failure loses sessions | 8 of 28 | 28 of 28 |
| Slices that such a pair loses | 4 | 1 or 2 |
