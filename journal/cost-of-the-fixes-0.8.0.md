# What the first fixes of 0.8.0 cost

`scripts/bench host --case cpu` and `scripts/bench workers --case one_worker`, in three alternating runs of 47c36822 (0.7.0) and deac1adf, on a 32-vCPU AMD EPYC VM.
**The VM was short of CPUs:** in each run of two minutes its vCPUs waited 149 to 708 s for the hypervisor, and longer in the runs of 0.7.0.

| | 0.7.0 | With the fixes |
|---|---|---|
| vCPUs' wait, s | 708, 625, 386 | 275, 385, 149 |
| A host's CPU time for a packet at 50,000/s, us | 6.83, 6.98, 7.07 | 7.85, 6.81, 6.97 |
| The VXLAN peer in the same runs | 6.72, 6.80, 6.73 | 6.38, 5.81, 6.34 |
| The same at 200,000/s | 2.40, 2.49, 2.67 | 2.46, 2.36, 2.65 |
| The peer | 2.23, 2.20, 2.05 | 1.82, 1.89, 2.02 |
| One worker's connections/s | 8,053, 6,433, 34,685 | 29,750, 20,698, 51,039 |

**The host.** Its own times overlap. But the peer, which has not changed, was faster in the runs with the fixes, so the median ratio to it rose from 1.03 to 1.17, and from 1.13 to 1.31 at the higher rate.
A cost of about 15% is thus possible, and these runs neither show nor exclude it. The candidates are three array lookups for a delivery, the test for a UDP packet's offloads, and the agent's checks of its devices.

**The worker.** These runs say nothing. The generator offered 10% to 86% of its load, slices changed roles in four of the six, and the rates follow the vCPUs' wait. A quiet machine gave 0.7.0 84,000.
[A paired comparison](worker-cost.md#what-the-fixes-cost) later showed that the fixes cost a worker 1.7% in user space.

## On a quiet machine

The same commands, on 47c36822 and 5f86d8f7. The vCPUs waited 0.3 to 8.4 s in a run.

| | 0.7.0 | With the fixes |
|---|---|---|
| A host's CPU time for a packet at 50,000/s, us | 3.90, 4.11, 3.73 | 4.48, 4.57, 3.99 |
| The VXLAN peer in the same runs | 3.86, 4.61, 4.20 | 3.48, 4.16, 4.35 |
| One worker's connections/s | 85,929, 84,664, 77,065 | 83,706, 73,688, 82,545 |

The worker's median is 2.5% lower, and within the range of 0.7.0. The host's is 15% higher again, and above that range, but the unchanged peer's runs spread by 30%.

One profile of each build on a busy machine explains about 3%, and I found no more. The agent's main thread, which now compares devices and filters every 200 ms, went from 0.15% to 0.5% of a CPU, which is 0.07 us for a packet at this rate.
The BPF programs went from about 17% to 19% of the receive threads' samples, though the two profiles fell on different rates. The rest is the kernel's. I changed nothing.

## Failover with the default settings

b1106c7a alternated with 47c36822 on a 32-vCPU AMD EPYC VM that ran nothing else. Both load tools also printed each iteration of a generator that took over 7 ms. Every run was valid, and none broke a flow. Bold figures miss their targets.

| `peak-machine-losses.toml` | 0.7.0, run 1 | 2 | 0.8.0, run 1 | 2 | 3 |
|---|---|---|---|---|---|
| Steal, CPUs | 0.48 | 0.03 | 0.05 | 2.8 | 0.02 |
| Longest wait of a first packet, ms | **345** | **327** | **324** | **330** | **313** |
| Refused packets | 0 | 0 | 0 | 0 | 0 |
| Two copies after, s | 0.44 | 0.37 | 0.37 | 0.38 | 0.39 |
| Median stall, ms | 6.25 | 6.19 | 6.27 | 6.46 | 6.29 |
| Longest stall in; out, ms | 7.7; 6.9 | 10.7; 10.0 | 7.1; 7.1 | **104.0; 104.8** | 10.3; 10.3 |
| Lost packets | **10** | **7** | 0 | 0 | 0 |
| Stranded packets | 814 | 764 | 799 | 1,070 | 830 |
| First packet's p99, ms | **1.57** | **1.22** | 0.91 | 0.76 | 0.81 |
| Packets per shard CPU-second | **90.3k** | **92.9k** | **91.3k** | **90.3k** | **92.7k** |
| Packets per router CPU-second | 446k | 463k | 455k | 423k | 455k |
| Bytes for each session | **1,192** | **1,191** | **1,437** | **1,439** | **1,436** |

| `large-shard.toml` | 0.7.0 | 0.8.0, run 1 | 2 | 3 |
|---|---|---|---|---|
| Steal, CPUs | 0.19 | 0.78 | 0.27 | 0.14 |
| Longest wait of a first packet, ms | **884** | **889** | **890** | **885** |
| Refused packets | **199,750** | **249,533** | **170,771** | **151,741** |
| Two copies after, s | **2.52** | **2.65** | **2.16** | **2.61** |
| Longest stall in; out, ms | 8.0; 6.3 | 6.7; 6.0 | 6.3; 10.0 | 6.3; 5.8 |
| Lost; stranded packets | 0; 7,096 | 0; 6,767 | 0; 6,890 | 0; 7,173 |
| First packet's p99, ms | 0.80 | 0.94 | 0.79 | 0.80 |
| Packets per shard CPU-second | 139k | 134k | 139k | 138k |
| Packets per router CPU-second | 373k | 356k | 373k | 382k |
| Bytes for each session | 842 | 857 | 856 | 855 |

**Memory is the one clear cost**: 21% more at peak. An [earlier build](admission-during-a-snapshot.md#against-release-070) had 1,230 bytes, and the [larger index](bug-failover-overfills-the-tables.md) adds 38 MiB to each of 8 shards, or 210 bytes for each session.
The median stall and the routers' CPU time show no cost of parsing the copies in a replay.

**The stall of 105 ms** was not traced. It came in the only run with much steal, and 0.7.0 had one of 96 ms in an earlier run with a steal of 0.44.

### A later build

8b87322e ran `peak-machine-losses.toml` once with each value of `failover.admit_during_snapshot`, on another such VM. Both runs were valid, and refused, lost and broke nothing.

| | Default | With the setting |
|---|---|---|
| Steal, CPUs | 0.02 | 0.87 |
| Longest wait of a first packet, ms | **382** | 142 |
| Two copies after, s | 0.47 | 0.39 |
| Median stall; longest in; out, ms | 6.26; 12.0; 11.2 | 6.17; 8.7; 8.6 |
| Stranded packets | 797 | 768 |
| First packet's p99, ms | 0.84 | **1.26** |
| Packets per shard CPU-second; per router's | **93.2k**; 467k | **90.1k**; 441k |
| Bytes for each session | **1,492** | **1,492** |

The further 55 bytes were not traced. The flow log's queue became a pinned array between the two builds.

### Late probes

Four of six [earlier runs](admission-during-a-snapshot.md#against-release-070) of 0.8.0 were invalid, three of them by a probe that was 24 to 30 ms late, and none of 0.7.0. That did not recur.

| Suspect | Result |
|---|---|
| The sampling of slices and causes, or the larger rows of flows | The six runs above had both. Their longest iteration took 11 ms, and five took over 7 ms, against one in the three runs of 0.7.0 |
| The partial buddy, which the earlier runs had | One run with it was valid, and had no iteration over 7 ms |
| The scan of all flows for a probe of a released tuple | It was counted, and never ran |
| Page faults beyond the reserved heap | No iteration over 7 ms had more than 15 |

So the cause is not known. The three had a steal of 0.11 to 0.14 CPUs in their worst second, which is enough to hide a vCPU's pause of 30 ms, but valid runs had more.
