# Admission during a snapshot

The partial buddy was on by default in these runs. It is now off, because [it lost slices that 0.7.0 kept](bug-paused-replica-loses-a-slice.md).

## Problem

A load run found it: after a failure, a slice admitted nothing until its new buddy had the whole table. `large-shard.toml` refused 302,000 first packets, and at full size admission stopped for up to 2.9 s.
A faster snapshot cannot close that gap. 2.5M sessions in 0.2 s are 80 ns each, and a learner needed about 900.

## The rule

Only a whole table can own a slice. Apart from that, the new buddy is an ordinary recorded buddy from its first ack on, and its acks commit.
So everything that waits for a commit resumes together, with no rule of its own: admission, misses, handshakes, quota, deletes and flows whose host has lost its table.

| Detail | Without it |
|---|---|
| Only a follower without a whole table may be partial, and says so in each ack | It takes over with its old table, which lacks what it acked |
| The owner first logs its uncommitted sessions again, and from then on logs a reused tuple's whole session | The commit of an earlier record releases a first packet whose session the buddy does not have yet |
| A learner is part of every commit from its proposal on | It ends its snapshot and takes over, while the old buddy has returned and acked more |
| The first grant follows the commit of everything that preceded the stream | The buddy translates a chunk's uncommitted session |
| A partial table and its lease end with their stream | The next stream's acks commit a Delete that the old table misses |
| The partial buddy itself resets the slice once the owner has restarted empty | No other shard knows whether its snapshot has ended |

A buddy whose snapshot has ended may take over before the record says so. The mark serves the reset, handoffs and `status`.
[The checks](partial-buddy-checks.md) found a fault in the first version: routers preferred a running partial buddy to the XDP program of a stopped owner, which has every session.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How the record names it | No `buddy`, but an `outgoing_buddy` and a former replica. Release 0.7.0 reads "no buddy", respects the lease, and copies the record without loss | A new field. A shard of 0.7.0 that repairs etcd would drop it, and a reset would forget the partial buddy's lease |
| When a whole buddy is given up | When the owner has no link to it | Also when it is slow, or needs a snapshot itself. That discards a second copy which is known to be alive |
| Short snapshots | Those under 10 ms keep the old path | The first version made even a table of five sessions partial, for one more write and no gain |
| What the learner must ack before its proposal | Only the offer, while the snapshot's end is not queued, because that end follows everything logged so far | The commit index and the revoked Deletes, as a whole learner must. That took up to two more round trips, 60 ms at full size |
| A second stream for the log | Not built. One stream keeps chunks and records in order, and the chunks' window bounds a record's wait | |

## Results

This change alone, with one worker for each shard, in three alternating runs on a machine of 32 vCPUs that ran nothing else. The peak had its first four losses, and its first run before the change was invalid.

| | Before | After |
|---|---|---|
| `large-shard.toml`: longest wait of a first packet, ms | 886, 885, 887 | 417, 316, 415 |
| Refused packets | 367,852, 144,371, 182,861 | 2,091, 0, 5,103 |
| Stranded packets | 7,469, 6,746, 7,801 | 646, 269, 1,657 |
| Two whole copies after, s | 3.02, 2.04, 2.22 | 2.40, 2.40, 2.60 |
| Longest stall of an established flow, ms | 8.6, 6.0, 10.0 | 6.7, 10.0, 6.8 |
| `peak-machine-losses.toml`: longest wait, ms | 466, 357, 325 | 204, 202, 184 |
| Two whole copies after, s | 0.46, 0.44, 0.35 | 0.35, 0.35, 0.35 |
| Median stall, ms | 18.6, 14.5, 6.3 | 6.8, 6.5, 6.3 |

So it alone misses the targets of 300 and 200 ms. In the large shard, the last slice has its partial buddy 70 to 110 ms after the link's timeout, which is about 60 ms after the crash.
The rest of the wait is [quota, credits and the backlog](wait-after-the-buddy.md), on a worker that was 82% busy while its learner's was saturated.

On 8 shards on separate machines, with a round trip of about 25 ms, admission resumed 995 ms after a fault that took the owner, in an earlier run. With this change it took 640 ms, and with the changes to quota 535 ms. Each ran once.

## Against release 0.7.0

A development build of 0.8.0 (`bac9bd1b`) alternated with 0.7.0 (`47c36822`) on a 32-vCPU AMD EPYC VM that ran nothing else. Each run was `large-shard.toml` and then `peak-machine-losses.toml`.
The builds differ in much more than this change, and each ran its own load tool. That of 0.8.0 counts [a repeated SYN that a failure loses](bug-repeated-syns-counted-as-lost.md) as stranded instead of lost, and its TCP senders measure their round trip.
So the fall in lost packets shows no gain. Bold figures miss their targets; those of cost and memory are for the peak.

| `large-shard.toml` | 0.7.0, run 1 | 2 | 3 | 0.8.0, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Valid | Yes | Yes | Yes | Yes | Yes | No: a probe 29.7 ms late |
| Steal, CPUs | 0.06 | 0.04 | 0.06 | 0.03 | 0.12 | 0.14 |
| Longest wait of a first packet, ms | **885** | **884** | **886** | 271 | **474** | **373** |
| Refused packets | **151,890** | **110,001** | **117,853** | 0 | 0 | 0 |
| Two whole copies after, s | **2.13** | **1.91** | **1.84** | **2.01** | **2.60** | **2.40** |
| Median stall, of the one loss, ms | 6.48 | 6.29 | 6.25 | **10.02** | **10.04** | 6.31 |
| Longest stall in; out, ms | 6.3; 6.5 | 6.3; 8.5 | 6.5; 5.9 | 6.6; 10.0 | 7.9; 10.0 | 6.3; 6.3 |
| Broken flows; lost packets | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Stranded packets | 7,399 | 8,060 | 7,658 | 247 | 263 | 280 |
| First packet's p99, ms | 0.78 | 0.71 | 0.72 | 0.72 | 0.73 | 0.77 |
| Packets per shard CPU-second | 141k | 148k | 149k | 142k | 151k | 162k |
| Bytes for each session | 842 | 844 | 842 | 855 | 856 | 740 |

| `peak-machine-losses.toml` | 0.7.0, run 1 | 2 | 3 | 0.8.0, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Valid | Yes | Yes | Yes | No: a probe 26.5 ms late | No: 979.9 ms | No: 23.6 ms |
| Steal, CPUs | 0.03 | 0.44 | 0.02 | 0.11 | 11.5 | 0.14 |
| Failed bounds | 2 | 4 | 2 | 0 | 14 | 0 |
| Longest wait of a first packet, ms | **354** | **334** | **322** | 157 | **1,331** | 158 |
| Refused packets | 0 | 0 | 0 | 0 | 7,169,686 | 0 |
| Two whole copies after, s | 0.40 | 0.38 | 0.38 | 0.43 | **29.6** | 0.47 |
| Median stall, ms | 6.1 | 6.4 | 6.2 | 6.3 | **167,994** | 6.3 |
| Longest stall in; out, ms | 11.9; 11.4 | **95.2; 95.7** | 7.5; 7.6 | 12.3; 12.2 | **167,994; 167,986** | 17.6; 19.0 |
| Broken flows | 0 | 0 | 0 | 0 | **575,483** | 0 |
| Lost packets | **17** | **17** | **11** | 0 | **8,191,415** | 0 |
| Stranded packets | 871 | 1,009 | 874 | 780 | **368,491** | 848 |
| First packet's p99, ms | **1.36** | **1.53** | **1.23** | 0.82 | **99.4** | 0.84 |
| Packets per shard CPU-second | **92k** | **92k** | **95k** | **93k** | **89k** | **91k** |
| Bytes for each session | **1,190** | **1,200** | **1,190** | **1,228** | **1,248** | **1,234** |

**No valid run shows that 0.8.0 meets its targets at peak.** Two invalid ones met those for the wait, the stalls and the p99. That p99 covers only 1 to 2 s, and [had no margin](first-packet-tail.md#what-stands-in-the-way) in longer runs.
Four of the six runs of 0.8.0 were invalid, and none of 0.7.0. Three of the four had little steal, and why their probes were late was not traced.

**The second run at peak broke flows and lost mappings.** Over both of its workloads the vCPUs waited 2,146 s for the hypervisor, against 3 and 19 s in the other runs of 0.8.0, and 5, 10 and 7 s in those of 0.7.0.
It was not traced. Release 0.7.0 had no such contention, so these runs do not show whether it would have survived, or whether [the earlier exclusion of a paused buddy](#what-it-costs) contributed.

**`large-shard.toml` refuses nothing now, but misses two targets.** These runs were not profiled, so the obstacles are those of earlier traces.

- **The wait** met 300 ms in one run of three. Detection and the swap take about 100 ms. Then [the routers' copies fill the worker's one queue](wait-after-the-buddy.md#what-remains) for 80 ms, the first grants wait behind them,
  and the log's initial window stops admission for 20 ms. The worker clears its backlog at about 100,000 flows/s, while 50,000 arrive. The spread from 271 to 474 ms is not explained.
- **Two copies** took 2.0 to 2.6 s instead of 1, and 0.5 s longer than with 0.7.0 at the median. [One learner needs 0.65 us for each session](bug-slow-snapshots.md#what-stands-in-the-way), where the target allows 0.35, and no function has over 6% of that.
  The increase was not traced. It also shows at peak, by about 0.06 s.

That workload's one stall was just over 10 ms in two runs. It has no bound on the median, and builds before this change [also had 10.0 ms](#results).

## What failed

**Postponing the snapshot while first packets queue**, for its first 500 ms. I took the snapshot's share of the owner's CPU for the cause of the remaining refusals. These runs had 13 CPUs beside compilers, and all were invalid.

| `large-shard.toml` | Without | With |
|---|---|---|
| Before the changes to credits: refused packets, in crashes and pauses | 0, 11,596, 24,585 | 0, 0 |
| After them, alternately: refused packets | 0, 0, 0 | 0, 0, 0 |
| Longest wait, ms | 339, 363, 472 | 505, 402, 440 |
| Two whole copies after, s | 2.0, 2.4, 2.0 | 2.9, 2.9, 2.8 |

The credits' limit was the cause, and the postponement then only lengthened the time with one copy. It was dropped.

Three of those machine-sharing runs lost 11 to 22 first packets during the snapshots, which I first took for a fault of the partial buddy. The shard's veth had dropped as many frames (`uplink_send_error`), or two more. What filled it was not traced.

## What it costs

**A second fault can lose a slice that used to survive it.** A buddy that is only paused or cut off used to return before its replacement was whole, and kept its role. Now it is excluded about 100 ms into the fault.
The owner then has the only whole copy until the snapshot ends, and `status` is unhealthy meanwhile. With a pause of 300 ms in `large-shard.toml`, that lasted for 2.3 s after the pause, in one run.
Before, the large slices kept their paused replica, and first packets waited for up to 885 ms. After a lost machine nothing changes, because the second copy is gone anyway.

`failover.admit_during_snapshot = false` restores the former behavior. A later exclusion would narrow that window, but each millisecond of it is one more for new flows. Letting the old buddy take over together with the partial one would need a merge of two tables, and was not built.
A planned change never records a partial buddy, because the old one has a link.

A failure also costs each slice one more write, and its commits one round trip at that write.

## What stays

A slice that keeps its buddy still admits nothing during a snapshot: after a restart of either process, and after a takeover from an owner that returns at once.
That buddy's whole table must survive until the new one is complete, so its acks would have to apply to both. That is the [rewind](admission-after-takeover.md#a-deposed-owner-rewinds), which was removed,
and a restored table has other session ids too. `OpenFaultIssuesTest.FlowIsAdmittedDuringASlowSnapshotToTheSameBuddy` shows it.

## Tests

`PartialBuddyTest.FlowIsAdmittedDuringASlowSnapshot` was the expected failure. `PartialBuddyFaultTest` adds second faults, and `SliceRecordTest` checks what 0.7.0 reads.
