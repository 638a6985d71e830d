# Snapshots as packed arrays

## Problem

After the loss of a shard's machine at peak, new flows waited for up to 637 ms, against a goal of 200. The takeover was logged 304 to 377 ms after the crash.

## The first 250 ms were the rig's

Every shard, busy or idle, lost its link to the victim at the same moment, 250 to 340 ms after the recorded crash. Flows stalled for only 6 ms.
So the machine had failed later than the report said. To isolate it, the rig loaded the switch's BPF programs, and Linux 6.18 needs about 250 ms to verify them.
Starts did the same under the manifest's lock, so eight simultaneous starts were spread over 2.5 s. A fault now only maps the switch's table.

My first guess was the deferral of a link's timeout on a busy worker, which can also last 300 ms. It does occur on a shared CPU (110 to 170 ms), but not in these runs, so it stays.

## Where the time goes

One valid run of `peak-machine-losses.toml` on an idle 32-vCPU VM. Times are ms after the crash, from the logs of its 20 losses.

| Step | Ends at | Limit |
|---|---|---|
| Routers move established flows | 6.5 (5.8 to 9.3) | |
| The buddy's link times out | 63 | 60, by the settings |
| Witnesses, and the owner's chance to rewrite its record | About 93 | 30 more, by the rule |
| The swap in etcd | 96 to 106 | About 5 more for one write |
| The median of 8 slices has a new buddy, and admits | 187 (154 to 227) | 1 more for 1.1 MB at 10 Gbit/s, and 5 for etcd |
| The last slice does | 240 (216 to 294) | |
| The longest wait of a first packet, in the whole run | 358 | Not traced beyond the last slice |

The rig's fix changes only times that count from the recorded crash. A first packet's wait does not depend on it. With the old rig on both sides, one invalid run each of
5 and 6 losses had waits of 474 ms before the arrays and 291 ms after. The slowest learner of a loss took 196 and 215 ms before, in the two losses without an
earlier planned learner, and 106 to 173 ms after. Parallel allocation of chunks and the later prefetches were not timed alone, and show no gain: 118 to 188 ms.

## The encoding

A slice at peak has 47,000 sessions and 104,000 released ports. In a profile the owner spent 44% of its time in `sendmmsg`, about 6 us for each datagram, and 4% in the MAC.

| Option | Result |
|---|---|
| A record for each entry | 5.5 MB |
| The table's own arrays, 96 and 32 bytes an entry | Not built: 7.8 MB. It would save the learner little, because each replica has its own hash key, table id, VM indexes and clock |
| **An array for each field, with the bits that vary within a chunk** | 1.1 MB, and a scan of 4.7 ms. Real remote addresses vary in more bits, which adds about 0.3 MB (computed) |

The arrays are derived from each record's list of fields, so a new field needs no code.

## The window

| Fault | Change | Simulated result |
|---|---|---|
| The window grew by an eighth in each round trip, from 4 chunks | It starts with the round trip's share | Not timed alone |
| On a path of 80 to 140 ms every ack counted as late, which left 24 chunks for all snapshots | Lateness is relative to the shortest round trip | 60,000 sessions are protected 1.2 s after a crash instead of 2.5 s |
| On that path a handoff exceeded its 100 ms, and became a takeover | The timeout adds three round trips | No takeover, instead of two in two handoffs |

One stream still had at most 64 segments in transit, which is 57 Mbit/s at 11 ms. [That limit is gone](bug-slow-snapshots.md#the-window).

## Snapshots that never ended

| Case | Cause | Rule |
|---|---|---|
| A machine's links flapped, and both replicas stayed on it | Each outage dropped the learner. So did each moment in which the buddy's last ack showed better health, and the loss that the outages left in the links' statistics | While a slice has a buddy, only a timeout ends a snapshot. An unusable pair accepts a degraded link |
| A buddy had no room for the snapshot | It acked each new offer, which dismissed the learner every 250 ms | It counts as failed until it installs one |

In a sweep of 18 patterns, with outages of 100 or 200 ms in every 250 to 330, the slice now leaves the machine within 3 s. Before, every pattern whose
gaps were shorter than a snapshot kept it there for the whole 12 s.

## What stands in the way

**The learner, at about 0.9 us for each session.** One worker needs 2.5 s for 2.5M sessions, with or without the arrays. At peak some learners get two slices beside their own load.
In a profile on a busy machine, 12% was the prefetch of two index buckets, which probably waits for page walks, 10% the VM's index, and 5% the tenant's port counts. No other function had over 8%.
Prefetching the VMs first changed nothing. A copy at the network's speed needs a staging table that builds its index in bucket order at the end, or admission during a snapshot.

**`large-shard.toml`** used to drain two of three shards, and the second drain always failed. So two shards shared the sessions, and each had a replica of all. The workload now says so, and has 2.03M live flows instead of 1.5M.
Its figures are therefore not comparable with earlier ones. With four workers the median slice has a buddy after 0.8 s, but one learner started only at 1.1 s, for an unknown reason.

**A restart of every shard at peak** takes 2.2 to 3.3 s until the tables are restored, against 1.1 s for two shards on their own CPUs. There, clearing new pages was the largest part of the start.
A shard that is ready first takes slices from those that are not, and established flows then stalled for 1.1 s. That stall is not traced.

**Memory** at peak was 901 to 977 bytes for each flow by resident size alone, in runs of 5 and 6 losses. The metric now counts the rings once and adds unmapped maps, which is 3 MiB less for each shard.
It was 1,030 and 1,041 in two runs of the final code, and the increase is not traced. An earlier shard with 209,000 flows had 162 MiB, where 650 bytes allow 130:

| Part | MiB |
|---|---|
| Sessions and VMs | 50 |
| The index, for a capacity of 2M sessions | 32 |
| Heap and arrays by port | 25 |
| Code and libraries | 24 |
| Two rings, counted twice | 16 |
| Released ports, and other maps | 15 |

The goal needs an index that grows, which needs a rehash under XDP's readers.

## Later timelines

These come from the logs of runs with up to 7 vCPUs of steal time, and nothing was changed for them. Six crashes and pauses of `peak-fault-kinds.toml`, in ms after the fault:

| Step | Ends at | Limit |
|---|---|---|
| Takeover | 95 to 100 | 95, by the settings |
| Slices that lost their buddy have another | 117 to 171 | About 90: four snapshots of idle slices with 35,000 sessions took 27 |
| Slices that were taken over have one | 151 to 225 | About 125 |
| The first packet that waited longest leaves | 246, which was 41 after that fault's last slice | 1 after it, in the simulator |

- **The sender is probably the limit, and not the learner.** Its four snapshots often end together, and later on the shard whose load has doubled. `failover.spread_buddies` would leave it one.
- **A capped tenant's flows can wait for the last slice.** A new ledger grants only once every slice has reported, and a new owner reports only once it has a buddy.
  I suspected paced retransmissions for the 41 ms, but a scenario with 340 capped tenants and one late learner admitted within 1 ms. So it is probably CPU time, and was not profiled.

**The late learner of `large-shard.toml`.** In two runs with four workers on an idle VM, two copies took 1.41 s, and 8,350 and 8,971 packets were refused.
Six of the eight large slices had a buddy after 0.73 s. In both runs the link to one of the learner's workers timed out 70 to 160 ms into the snapshots, and was back within 6 ms.
The owner dropped that worker's two learners, and did not try the only candidate again for 500 ms. Without that the targets look reachable.
Why the worker was silent is not traced; it may have waited for a chunk of the session array. [That guess was wrong](bug-slow-snapshots.md#the-silent-worker), and the owner now keeps its only candidate.

**`redundancy_recovery_s` ended with its fault.** With a restart after 1 s, a bound of 1 s could not fail: `large-pair.toml` reported 0.93 s for 1.58.
It now runs on until the slices are protected. That workload cannot meet its two targets of 1 s, because its only other shard returns after 1.2 s.
