# Admission during a snapshot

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
