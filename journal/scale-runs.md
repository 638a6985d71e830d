# Runs at scale on the user-space data path

These runs used versions 0.2.0 and 0.3.0, whose routers handled every packet twice in user space. Their commands need those versions.

## Measurements at scale

These runs used development builds of version 0.2.0, which did not yet avoid slow routers.

`workloads/peak-all-faults.toml` ran in parts at its full rate, at
MTU 1,500. It has a crash, a pause, an isolated shard, the simultaneous silent crash of both shards of a
machine, an add, a drain, 10 s of map delay, and a tenant that opens 300,000 connections.

The machines were shared AMD EPYC virtual machines, connected by user-space tunnels that carry a few
hundred Mbit/s each. Their speeds differed by over a factor of 2. Under load, a round trip typically took
3 to 7 ms, and a machine's network often stopped for 40 to 100 ms. The layout adapts to that network:

- A machine with 4 vCPUs ran two shards. One with 8 ran a router, and beside it about 62 host agents in one
  process, and their servers. **Only the traffic among routers, shards and etcd crossed the network, and
  each host had one router instead of two.** etcd had one member.
- Routers and shards batched for 3 ms, and replies travelled as stubs. Failure detection had its defaults.

```sh
scripts/load-layout /tmp/run ETCD,etcd=1 ROUTER,router=1,threads=3... SHARDS,shard=2... SPARE,shard=1 \
    --local-routers --{router,shard}-set={process.batch_interval=3ms,underlay.max_full_mesh_workers=64}
# Run the parts with --scale 1, 2, 4 or 8, and merge with --clock-error 10ms.
```

One run at each size, with the same build and seed. That with 64 shards has the shortest stalls of
eight.

| Shards | 8 | 16 | 32 | 64 |
|---|---|---|---|---|
| Machines; routers; hosts | 10; 4; 250 | 18; 8; 500 | 34; 16; 1,000 | 66; 32; 2,000 |
| Sessions | 1.5M | 3.0M | 6.0M | 12.1M |
| New flows/s | 50,000 | 100,000 | 200,000 | 400,000 |
| Packets/s; Gbit/s | 0.71M; 2.0 | 1.42M; 4.0 | 2.85M; 7.9 | 5.69M; 15.9 |
| Failed bounds of the strict tier | 0 | 0 | 0 | 0 |
| Lost packets of live flows | 0 | 0 | 0 | 9 |
| Takeovers without an injected fault | 0 | 0 | 0 | 0 |
| Stall at the crash; pause; machine's crash (ms) | 78; 79; 76 | 84; 78; 101 | 95; 79; 88 | 79; 86; 94 |
| Longest stall of another flow (ms) | 63 | 75 | 88 | 95 |
| Admission resumed; two copies restored (s) | 1.6; 2.5 | 1.4; 2.2 | 1.1; 2.1 | 1.9; 3.1 |
| First-packet delay, p50; p99 (ms) | 18; 44 | 17; 28 | 18; 35 | 23; 47 |
| Packets per CPU-second: shards | 440,000 | 462,000 | 393,000 | 367,000 |
| Packets per CPU-second: routers | 389,000 | 418,000 | 390,000 | 358,000 |
| Packets per CPU-second: hosts | 300,000 | 314,000 | 310,000 | 317,000 |
| CPU per packet, all roles, relative to 8 shards | 1 | 0.94 | 1.02 | 1.06 |
| Shard memory per session (bytes) | 593 | 599 | 610 | 633 |
| Valid | Yes | Yes | No: probes up to 44 ms late | No: up to 46 ms late |

The first-packet delay is mostly batching and four passes through the tunnels. The CPU times omit the tunnels.

### Other runs with 64 shards

No run with 64 shards was valid: each time, some generator thread sent a probe over 20 ms late. None had a
double binding or a misdelivered packet.

The last three ran consecutively on commit bf74c19. Before each, no machine's idle round trips exceeded 5 ms
at the median or 15 ms at p95.

| Seed | 4 | 5 | 6 |
|---|---|---|---|
| Failed bounds of the strict tier | 0 | 0 | 0 |
| Lost packets of live flows | 37 | 0 | 0 |
| Slices taken over without an injected fault | 4 | 8 | 20 |
| Stall at the crash; pause; machine's crash (ms) | 100; 93; 99 | 114; 100; 96 | 108; 105; 107 |
| Longest stall of another flow (ms) | 109 | 111 | 116 |
| Admission resumed; two copies restored (s) | 2.3; 4.5 | 40; 9.9 | 27; 4.6 |
| Failed connects among the flows of the worst second | 0 | 0 | 557, at the machine's crash |
| First-packet delay, p50; p99 (ms) | 24; 53 | 25; 51 | 24; 67 |
| Greatest lateness of a probe (ms) | 37 | 37 | 36 |

The 40 s and 27 s are not continuous outages: the checker attributes the refusals after a false takeover to the last
injected fault. The refusals that followed a crash itself ended within 5 s with seed 5, and 9 s with seed 6.

The remaining four, on earlier builds:

| Longest stall | Failed bounds of the strict tier | Cause |
|---|---|---|
| 143 ms | 3,795 failed connects | A false takeover, then a slow snapshot and an aborted handoff, on an earlier build. |
| 665 ms | None, but 5,470 packets were lost | A false takeover congested one router's link. The batch interval was 2 ms. |
| 1.3 s | 559 late recoveries, 72 lost mappings; no flow broke | One router's machine lacked CPU time. |
| 21 s | 637,000 broken flows, 581,000 failed connects, 112 early port reuses, and others | One router's machine had round trips of up to 1.1 s, and its hosts had no other router. |

## 2,000 host processes

The full topology ran on one virtual machine with 32 vCPUs: 64 shards, 16 routers, and 2,000 host agents, each
a process with two routers and 21 VMs. It had all the events of
`peak-all-faults.toml` on a shorter schedule, with 0.2% of the arrival rate (36,000 packets/s), and 30,000 connections of the
greedy tenant.

```sh
sudo scripts/load-rehearsal workloads/peak-all-faults.toml /tmp/rehearsal --scale 8 --load-fraction 0.002 \
    --setup-time 112 --override=probes.flow_count=25 \
    --set={process.batch_interval=3ms,failover.max_packet_age=2s,failover.link_health_period=2s,failover.host_heartbeat_interval=250ms} \
    --override=phases.{prefill_s=6,warmup_s=6,measure_s=48,audit_s=10} \
    --override=events{[0].at_s=2,[1].at_s=9,[2].at_s=10,[3].at_s=16,[4].at_s=24,[5].at_s=33,[6].at_s=36} \
    --override=events{[{0,4}].restart_after_s=3,[{1,3}].duration_s=3,[2].{duration_s=30,flows_per_tenant=30000}}
```

One valid run of version 0.3.0 held every strict bound, and lost no packet. The crash, the pause and the machine's crash
stalled flows for 63, 61 and 67 ms, and two copies existed again within 0.21 s. It missed two targets: the added shard stalled
other flows for 42 ms, and the first-packet p99 was 13 ms. Of two runs of development builds, one held the same bounds but was
invalid, and one failed on an oversubscribed machine before its load began.

| Each process | Idle: share of a core | Under that load | Idle: private memory |
|---|---|---|---|
| Host agent | 0.13% | 0.18% | 3.9 MiB |
| Router | 10% | 15% | 20 MiB |
| Shard | 7.1% | 7.6% | 20 MiB |
| etcd | 13% | 15% | 41 MiB |

The kernel needs about 0.2 MiB more for each VM. With default settings, an idle host agent took 0.2% to 0.5% of a core in
smaller runs, and an idle shard about 0.8% for each router worker.

## Larger shards

`workloads/large-pair.toml` puts 484,000 sessions and 16,000 new flows/s on each of two shards, as 256 shards
would have with 120M sessions. It crashes one and pauses the other. On 18 vCPUs of one machine, with default
settings, two seeds were valid and passed the strict tier:

```sh
sudo shardnat load workloads/large-pair.toml --seed 1 --shard-workers 4 --router-workers 1 --threads 6
```

| | Worse of the two |
|---|---|
| Stall; of the other shard's flows | 49 ms; 9 ms |
| Lost packets of live flows; failed connects | 0; 0 |
| First-packet delay, p99 | 1.8 ms |
| CPU of a shard; memory per session | 1.9 cores; 450 bytes |

With no third shard, the pair refused new flows until the crashed one had restarted, 1 s later.
