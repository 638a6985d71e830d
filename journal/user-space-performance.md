# Performance of the user-space data path

These are the runs of versions 0.2.0 to 0.4.0, with the cases and flags that `scripts/bench` had then.
[tier-cost.md](tier-cost.md) continues with XDP.

**The tier as a whole costs more CPU per packet than Linux NAT: within a p99 delay of 1 ms it carries 0.22 to 0.59 times the packets per
CPU-second, depending on the VM, against a target of 2.** Saturated, it carries 0.69 times the packets. A shard alone is much faster than Linux NAT,
but only because routers bundle its packets, so never quote a shard figure without `tier_mixed`.

Figures are from 32-vCPU AMD EPYC VMs. Each is the median of three runs, with the lowest and
highest in parentheses. Other work on the machine slows shardnat more than the peer.
A figure without a version is from Linux 6.18 and commit 401871b, which is 0.3.0 without the last changes to
when a router sheds load or avoids a slow link.

## Against Linux NAT

`scripts/bench peer` takes about 12 minutes. Within the limits on loss and delay:

| Case | shardnat | Peer | Ratio | Target | Ratio of 0.2.0 |
|---|---|---|---|---|---|
| `tier_mixed`, packets per CPU-second | 44k (31k to 124k) | 198k (157k to 223k) | **0.22** | 2 | 0.51 |
| `shard_small`, packets/s per core | 1.62M (1.37M to 2.00M) | 232k (213k to 252k) | 7.0 | 10 | 7.3 |
| `shard_large`, packets/s per core | 196k (165k to 286k) | 182k (175k to 215k) | 1.1 | 2 | 1.3 |
| `shard_new_flows`, connections/s per core | 33k (30k to 50k) | 19k (14k to 21k) | 1.7 | 5 | 2.1 |

All four miss their targets. The three runs of `tier_mixed` had ratios of 0.22, 0.14 and 0.79. The last column is from another VM.
The 1 ms limit makes this case very noisy: on a third VM, the final 0.3.0 had ratios of 0.96, 0.59 and 0.59, and 0.2.0, alternating
with it, had 0.43, 0.24 and 0.17. No change explains such a gain. The shard cases also depend strongly on the VM's host:
[other runs](new-flow-cost.md#result-and-what-remains) gave both far higher and lower ratios.

shardnat becomes cheaper as its batches grow, so it reaches the 1 ms limit well before it saturates. The same
runs log the saturated rates per core. They are found in steps of 15%.

| Case | shardnat | Peer | Ratio | Ratio of 0.2.0 |
|---|---|---|---|---|
| `tier_mixed` | 146k (137k to 160k) | 213k (172k to 244k) | 0.69 | 0.68 |
| `shard_small` | 4.25M (3.65M to 4.27M) | 268k (241k to 268k) | 15.9 | 15.5 |
| `shard_large` | 461k (453k to 469k) | 196k (187k to 231k) | 2.4 | 2.2 |
| `shard_new_flows` | 143k (134k to 169k) | 24k (17k to 24k) | 6.1 | 9.7 |

In this order, the saturated rates of 0.2.0 were 1.1, 1.4, 1.1 and 2.2 times those of the tag `baseline`. That overstates the gain,
because the tag was measured separately, in steps of 40% and without a polling next hop.

In version 0.2.0, whose `tier_mixed` was 117k (117k to 142k) within the limits:

- With the default sockets and TUN instead of AF_XDP (`--no-xdp`), `tier_mixed` is 56k (53k to 56k), or 0.24 times the peer.
- Without the full mesh, as in a large cluster (`--set underlay.max_full_mesh_workers=0`), it is
  116k (84k to 163k).
- The flow log is on. Its cost is measured separately.

## Distance to the limit

The limits are those of forwarders that do no NAT and no authentication, measured separately on this kind of VM.

| Path, per core | Version 0.2.0, saturated | Bare forwarder |
|---|---|---|
| Shard, small packets in bundles with GSO and GRO | 4.4M | 9.3M, with full bundles |
| Shard, full-size packets with GSO and GRO | 574k | 680k |
| Router, one AF_XDP pass (shardnat adds one GSO pass) | 304k | 350k to 450k |

[journal/header-only-translation.md](header-only-translation.md#what-remains) breaks down the cost of a packet.

## Real clients

`scripts/bench streams` runs one VM through a host agent, a router with a TUN uplink and a shard, with no
process pinned. **One stream reaches 0.63 times the peer's rate out and 0.57 times in, against a target of 1.**
The peer passes 64 KB segments from end to end, whereas shardnat copies and authenticates them in two processes.

| | shardnat | Peer | Version 0.2.0, run alternately |
|---|---|---|---|
| One iperf3 stream out, Gbit/s | 4.9 (4.2 to 5.9) | 7.9 (7.7 to 9.0) | 6.0 (4.4 to 6.1) |
| One iperf3 stream in, Gbit/s | 4.7 (4.5 to 5.1) | 8.2 (7.5 to 8.9) | 4.6 (4.5 to 5.0) |
| The host agent's cores during those streams | 0.82 out, 0.76 in | | 0.89 out, 0.75 in |
| wrk, connections/s with 64 at a time | 8.7k (8.5k to 9.0k) | 11.4k (11.4k to 13.0k) | 9.0k (8.9k to 9.5k) |
| Idle round trip, ms | 0.50 (0.49 to 0.54) | 0.07 (0.04 to 0.08) | 0.47 (0.38 to 0.65) |

No stream through shardnat retransmitted a segment.
The inbound figure is for a full mesh; in a larger cluster, replies pass through the shard
whole. Steal time on a virtual machine slows a stream far more than it slows the peer.
[journal/single-stream.md](single-stream.md) has the profiles.

## Workers, overload and memory

| `scripts/bench scaling`, saturated, version 0.2.0 | One worker | Four workers | Ratio | Target |
|---|---|---|---|---|
| Two shards, connections/s | 407k (387k to 416k) | 1,064k (1,059k to 1,203k) | 2.6 | 3.5 |
| A router without the full mesh, mixed packets/s | 304k (295k to 310k) | 719k (676k to 737k) | 2.4 | 3.5 |

`scripts/bench overload` offers shards twice their saturated rate for 5 s. They delivered 103% (74% to 106%) of
that rate, with no takeover. New flows were shed first: 10% (3% to 14%) of them completed, while 54% (39% to 55%) of the
established flows' packets arrived. A host that stops a virtual CPU of the rig's switch for 40 ms cuts a shard off, and so causes a takeover.

`scripts/bench flood` offers two shards multiples of their best connection rate for 4 s, beside 50,000 packets/s of established flows.
These runs, of a development build of 0.3.0, shared the machine with compilers. [journal/shard-overload.md](shard-overload.md) has the costs.

| Offered | Completed, as a part of the best rate | Established flows' packets lost | Median delay, ms |
|---|---|---|---|
| Twice | 75% (68% to 84%) | under 0.01% (up to 0.14%) | 4.9 (4.5 to 6.1) |
| Three times | 62% (57% to 92%) | under 0.01% (up to 0.04%) | 5.0 (4.9 to 5.2) |

`scripts/bench memory`: in version 0.2.0, a shard with a /28, 187,500 sessions and its buddy's replica peaks at 88 MiB (87 to 88) resident.

The stall in a failover, beside that of the peer, is in Replication and failover.

## An overloaded router

A UDP flood, short connections and busy connections overload the only router worker in turn:

```sh
sudo taskset -c 0-7 shardnat load workloads/router-overload.toml --router-workers 1 --shard-workers 1 --threads 4  # 95 s
```

The router sheds load to keep established flows, so connects fail. **Established flows still stall for
seconds, and a few for so long that they count as broken.** These are four runs of version 0.4.0 on 8-vCPU VMs, three of them
invalid by late probes:

| | Lowest to highest |
|---|---|
| Broken flows: data undelivered for 15 s | 0 to 4 |
| Early reuses of a port | 0 |
| Failed connects | 551k to 686k |
| Longest stall of a probe flow, s | 2.1 to 5.0 |
| Longest stall of any modelled TCP flow, s | 8.0 to 16.3 |
| Flows that lost a first packet and that no refusal counter has | 3% to 5% |

[journal/router-overload.md](router-overload.md#exact-counts) compares them with 0.3.0.

## First packets

The delay from a VM's first packet to its server **misses its target**, a p99 of 1 ms. These runs had all 32 CPUs, with every
worker pinned to its own. The delay includes the generator's queueing.

| `shardnat load` on | p50, ms | p99, ms |
|---|---|---|
| `workloads/peak.toml --threads 8`, its three seeds, version 0.2.0 | 0.51 (0.45 to 0.56) | 1.63 (0.97 to 5.1) |
| `workloads/peak-placement-changes.toml --threads 8`, during and after ten overlapping changes, a development build of 0.3.0 | 0.58 (0.51 to 0.62) | 2.8 (1.9 to 5.5) |

In the first row, p99 grew with the time that the virtual CPUs waited for their host, and the worst run was
invalid by a late probe. The second row's phases were shortened to a prefill of 18 s, a warmup of
5 s and 25 s of measurement, which the changes nearly fill. Seconds with a change had a p99 of 1.3 to 20 ms. The longest stall of an
established flow was 19 ms (17 to 30), against a target of 20.
[journal/first-packet-latency.md](first-packet-latency.md) breaks the delay into hops.

## Method

`scripts/bench SUITE` needs root. It builds network namespaces with no route out, joined by veth pairs at
MTU 1,500, and runs shardnat and the peer alternately on the same CPUs. `peer` needs 16 CPUs
(`--case tier_mixed` needs 6), and `scaling` and `overload` need up to 28.

- **The peer** is nftables SNAT for tenants in VXLAN, with its tunnel exempt from tracking and without
  checksum verification or events in conntrack. Only in `shard_new_flows` does it replicate, with
  conntrackd on both nodes and two events per connection.
- **Traffic** is open-loop, in both directions, on 200,000 sessions (54% TCP) with Zipf skew over flows, VMs
  and servers. The generator verifies every packet's checksums, payload, addresses and VM. One wrong packet
  fails the run.
- **A rate counts** if one of three 1 s trials has under 0.1% loss and a p99 one-way delay under 1 ms. The
  *saturated* rate is the highest delivered rate without those limits.
- **CPU time** is the time that an idle-priority spinner on each measured CPU loses, so it includes receive processing
  and interrupts. `scripts/bench accounting` checks that against known loads. The figures above predate it: they are
  from `/proc/stat`, which misses interrupts on an idle CPU.
  Only workers are pinned to them, so etcd and the flow log's writer thread are mostly not charged.

| Case | Traffic | Measured CPUs of shardnat |
|---|---|---|
| `tier_mixed` | A mean of 871 bytes, and one short flow per 78 packets. Each packet arrives alone, from one of 2,000 hosts or as plain IP. | One router with AF_XDP, which is not the default, and two shards on a second CPU |
| `shard_small`, `shard_large` | 64-byte or 1,400-byte packets, bundled whole by four router workers on other CPUs. The next hop polls, as the peer's does. | Two shards, each on one CPU and each the other's buddy |
| `shard_new_flows` | TCP connections of six packets that open and close | The same |

The kernel tracks at most 262,144 connections here. So in `shard_new_flows` both sides hold 100,000
long-lived sessions and expire closed ones after 1 s. Each shard then has a /25, for the ports in quarantine.
The shards first idle for 6 s, because soon after a start or a replay they remember every session that ends so early.
