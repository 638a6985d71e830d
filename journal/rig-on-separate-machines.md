# XDP on separate machines

## Questions

One machine carries an eighth of the brief's load, on one kernel and one clock. Only more machines can answer:

1. Do the promises hold when shards, routers and generators have kernels and clocks of their own, through a power loss? 8 shards on 10 machines are the smallest such cluster.
2. Do they hold with 64 shards, 2,000 hosts and 12M sessions, through the loss of a failure domain, and does a packet cost as much CPU as with 8 shards?
3. Does `peak.toml` give three valid runs in a row on an idle 32-core machine? The development machine is never idle, so this takes one borrowed machine.
4. Where does the time go at the brief's full rate, beside the hardware's limit? That rate needs about 100 machines. 8 shards at the same rate for each come first, on 14: they test the sizing and give the baseline for CPU.
5. Do [the rules against the collapse](saturated-network.md#the-collapse-at-full-size) end it, and are the three RSTs gone? 8 shards on 13 machines did not collapse, and the simulator has no model of these machines' stalls, so this takes the full size again.
6. That run stayed congested, with 3.4M probes a second from hosts. Does it recover once [those are bounded](limits-of-scale.md#hosts-probes-in-a-congestion)? The probes grow as hosts times routers, so no smaller cluster shows it.
7. What is the margin above the peak, and what saturates first? Twice the peak needs about 50 busy cores for the generators and routers alone. 8 shards on 24 machines take each step, and lose a failure domain at it.
8. If the survivors' links cannot carry the load, does the gateway only refuse new flows, and is it normal 5 s after the excess ends? One machine has no link whose queue control traffic shares with packets. The same 24 machines answer it.
9. Do flow tags, the long lease and the fixes since 0.6.0 hold at full size, and what causes each failed bound there? That code has never run with 64 shards, and the earlier faults of scale showed with no fewer.
10. With the snapshot off the admission path, does admission resume within 0.64 s and traffic within 140 ms at full size? 8 shards show the new code's faults first, and the full size then runs once more with the same settings.

[The margin](margin.md) answers 7 and 8, and [where the time goes](where-the-time-goes.md) 9 and 10.

## The rig

A part used to be a second kind of deployment, with static routes and sockets. It is now a share of the local cluster, so faults, capture, injection and BGP are the same code.

| Decision | Alternative, and why not |
|---|---|
| The switch sends other parts' frames to a trunk, whose XDP program queues them. One thread packs them for each peer | A packet socket on each port builds a socket buffer for each frame. A tunnel device sends a datagram for each, and these networks carry about 25,000 a second |
| One border router, and the overlay delivers servers' packets itself | A border router in each part multiplies the BFD sessions. One that forwards would carry all traffic |
| Each part checks its own flows, with sums and exchanges between the parts. Bindings go to the part of their endpoint, and capped tenants' flows to one part each | A streaming merge still moves every record to one machine. Every checker test also runs in three parts and must give the same metrics |
| The parts measure their clocks' offsets before and after the run | A start time on the command line wasted machine time and assumed synchronized clocks. The measured error was 7 to 14 ms |

A power loss is injected: the switch isolates the node, and its process and XDP program end. No borrowed machine lost power, because its part would lose its record. `rolling_restart` still needs one machine.

## Procedure

This repeats [the full-size run](where-the-time-goes.md). It takes 8 to 10 minutes of 100 machines with 8 vCPUs, or 104 to 137 core-hours. 8 shards take 9 to 13.

1. Copy the stripped binary, `etcd`, `bird`, `ip`, `tc`, `ethtool` and their libraries to each machine. On each, hold `/dev/cpu_dma_latency` open with the value 0.
2. Screen the machines: each sends a datagram to every other in each `flush_interval`, beside two busy threads. Leave out the tenth with the most steal time and the longest round trips. That missed all seven machines that had heavy steal time under the real load. With four busy threads and 1.5 GB of touched memory, it missed four. With five and 4 GB, it missed two slow machines in each of two runs.
3. Write the layout, in this order: one part with etcd; 24 with a router; 32 with `threads = 4`; 32 with two shards, four to a `failure_domain`; one with the spare shard. For 8 shards the counts are 1, 3, 4, 4 and 1, with a domain for each machine.
4. Choose `flush_interval` so that a machine sends at most 8,000 datagrams a second: 10 ms.
5. Start every part, under `taskset -c 0-5` on shards' machines and `0-6` on routers':

```sh
options=(--scale 8 --tier strict --trace --override topology.router_count=3 --override topology.colocated_vm_fraction=0)
for class in {0..5}; do for side in request response; do options+=(--override "flow_classes[$class].${side}_size_bytes=[60,100]"); done; done
for index in {0..64}; do options+=(--set "shard-$index:process.cpus=[$((6 + index % 2))]"); done
for index in {0..23}; do options+=(--set "router-$index:process.cpus=[7]" --set "router-$index:uplink.probe_address=127.0.0.1"); done
# At full size the slowest round trips are 150 to 200 ms:
options+=(--set failover.shard_heartbeat_interval=60ms --set failover.ack_timeout=750ms --set failover.link_health_period=4s --set fast_path.probe_interval=10ms)
shardnat load workloads/peak-all-faults.toml --layout layout.toml --part "$part" --report-dir results "${options[@]}"
```

6. Collect each `results` (up to 3 MB with xz, and 0.4 MB without a collapse), and run `scripts/load-breakdown */*.jsonl`.

The busiest VMs are spread because by calculation their host would open 11,000 flows a second, four times the share of the one thread that simulates it.
With 8 shards each of the four receiving threads served one router, and three saturated at 165,000 frames a second after the loss of two shards. There are now six.

## Earlier runs

All ran `peak-quarter-rate.toml` at the strict tier with default settings. A control omits the events and measures for 40 s. 8 shards had 2 routers, 250 hosts and two shards on a machine.

| Run | Result | What followed |
|---|---|---|
| 8 shards, control, 4 vCPUs for two shards | No violation. Up to 4.8 vCPUs of steal time on a generator. 1,850 inbound packets were lost with no drop counter | Probes acknowledged segments beyond a hole, so hosts probably withheld the late ones as duplicates. After that fix the next control lost none |
| The same with faults | Collapse after the first crash: the overlay lost 100,000 datagrams, and 9M packets were duplicated | The overlay's threads had the priority of an ordinary process. They now preempt the nodes, and have shorter queues |
| Timer test on those machines | Steal time was 0.05 to 1.7 vCPUs when idle, and mostly a fifth of that or less beside idle-priority spinners | It is the wakeup of a halted vCPU. Later runs held `/dev/cpu_dma_latency` at 0 |
| 8 shards with faults, 6 vCPUs | No flow broke and no mapping was lost. Stalls were 35 ms at the crash, 34 at the pause and 70 at the loss of two shards. Two bounds failed: 0.11% of steady first packets were lost, and 869 packets were stranded | One machine's network stopped for about 100 ms several times, and each stop caused takeovers and refusals |
| Its control | No loss of a live flow's packet, and a longest stall of 64 ms, but 41 takeovers. 0.02% of first packets were lost | So the faults' stalls are within this network's noise |
| 64 shards, first attempt | The cluster was never healthy at one instant, so the load did not start. 7 of 49 machines kept stalling for over 60 ms | Parts start once every slice is protected |
| Second attempt, six machines replaced | Stopped before the load: each router answered 765,000 probes a second | A fault of the product: see [limits of scale](limits-of-scale.md) |
| Third attempt, the best 66 of 76 machines, 16 routers | Ran to its end with 12.09M sessions, 2,000 hosts and the loss of 8 shards of one failure domain. See below | `reset_flow_count` |
| 8 shards, control, the same build | No violation; 32 takeovers | The baseline for CPU |

### 64 shards

The checker found no double binding, early reuse, misdelivery, corruption, isolated admission or leftover session, and no slice was reset. But 54,142 flows broke and 6,947 counted as lost mappings, so **this run does not show that the promises hold**.

- One generator's machine was saturated: its threads were up to 11.5 s late, and its overlay lost 226,000 datagrams. I had given the generators the worst machines, thinking that they could only make a run invalid.
- One shard machine lost its links 15,000 times. When its buddy crashed, shard-56 took shard-57 on the same machine as the buddy of a slice, and kept it for 129 s. My guess is that each lost link aborts a learner's snapshot.

The records of single flows were not kept, only eight examples of each metric, so most of these flows cannot be classified. The examples are merged in the order of the parts, which shows this much:

- All examples of broken flows are timeouts on the fourth of 16 generator machines, the saturated one. So the first three had no broken flow: no RST, changed endpoint or failed audit among 3/16 of the flows, on all slices. Nothing is known about the other twelve.
- All examples of lost mappings are on the first generator machine. They were therefore not broken, and each was still open at the audit, which it passed. **These eight mappings were not lost.**
- All eight are on shard-56's slices. It had handed them to shard-1 at 82 s, took them back at shard-1's crash at 100 s, and kept them until 231 s while its links flapped. The checker counts any later inbound outage of 200 ms, outside a scripted fault, against that crash.
  A healthy buddy could have taken the slices, but shard-57 shared the machine. That was a defect in availability, [since fixed](snapshot-arrays.md#snapshots-that-never-ended).

A packet cost 38% more CPU on shards than with 8, 67% more on routers and 60% more in all, against a goal of 25%. That window of 15 s already had slices displaced by false takeovers.
A router sends twice the probes for the same packets, and at a quarter of the rate such fixed costs weigh four times as much. No control with 64 shards has run.

For the next attempt: screen all machines under load, give generators 8 vCPUs, and keep spares. An attempt takes about 60 core-hours, a third of it before the first packet.

### Stalled machines

`scripts/load-rehearsal workloads/stalled-machines.toml DIRECTORY --shards-per-part 1` stalls every node for 20 ms in each 100 ms, frames included. One run duplicated 0.48% of 198,000 packets, lost none and moved no slice.

### `peak.toml` on one borrowed machine

Three valid runs in a row are still missing. In the first three runs the hypervisors withheld many of the 32 vCPUs. The second machine also ran one or two simulator processes.

| Machine, generators | Steal, vCPUs | Latest probes | Lost packets | Stranded | Verdict |
|---|---|---|---|---|---|
| First, sleeping between packets | 10.9 | 79 to 97 ms | 4 | 398 | Invalid |
| First, polling continuously on their own CPUs | 7.3 | 21 to 62 ms | 4 | 413 | Invalid |
| Second, polling | 6.5 | 25 to 47 ms | 7 | 415 | Invalid |
| The same, seed 2 | 0.04 | 32 ms, on one generator | 6 | 346 | Invalid |
| The same, seed 3 | 0.02 | Within the limit | 5 | 354 | Valid, but failed |

All failed the target tier. The valid run missed one bound: the 99th percentile of steady first packets was 1.85 ms, against 1 ms. The bound of 400 stranded packets was set without a measurement.

A simulated host used to poll its agent after every packet, which cost over a tenth of a generator's time with 24 routers. It now does so only on events and deadlines, as a real host does.
Three more runs followed on 5572608d, with `/dev/cpu_dma_latency` at 0 and at most 0.21 vCPUs of steal time. No flow broke, and the 99th percentile of first packets was 0.75 to 0.80 ms.

| Seed | Lost packets | Stranded | Verdict |
|---|---|---|---|
| 1 | 3 | 358 | Invalid: one generator neither ran nor waited for a CPU for 100 ms |
| 2 | 9 | 297 | Valid, and passed the target tier |
| 3 | 8 | 418 | Valid, but over the bound of 400 stranded packets |
