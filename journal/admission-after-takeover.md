# Admission after a takeover on a slow network

## Problem

In the runs of [scale.md](scale.md), a false takeover suspended admission for 2 to 5 s. A machine that inherited 8 slices
needed 4 s for their snapshots and then lost first packets for 3 s more, which we blamed on quota reports.

## Method

A temporary simulator scenario had 4 shards of 4 slices. The failing shard held 75,000 sessions on each slice, whose 5.5 MB equal a
snapshot at peak: 47,000 sessions of 73 bytes and 101,000 released ports of 21. Its buddy's large datagrams passed a bottleneck.
500 SYNs a second arrived from the fault on, and none was retransmitted. The simulator is deterministic and has no CPU time, so
each case ran once. Nothing here was measured on a real slow network.

| Fault | Round trip, Mbit/s | Two copies after, ms | Lost SYNs | Changed by |
|---|---|---|---|---|
| Pause of 100 ms | 10 ms, 300 | 1,620 to 114 | 387 to 0 | The rewind |
| Crash | 5 ms, 300 | 834 to 776 | 0 to 0 | The window |
| Crash | 10 ms, 300 | 1,596 to 946 | 374 to 47 | The window |
| Crash | 20 ms, 300 | 3,114 to 1,824 | 1,159 to 513 | The window |
| Crash | 10 ms, 100 | 2,146 to 2,146 | 646 to 645 | Nothing |

On one machine there was nothing to gain. Two real shards with a fifth of the arrivals of `peak.toml` were each paused for 100 ms.
In three alternating runs of each version, the strict bounds held and two copies were back after 0.14 to 0.15 s. The stalls were 47 to 54 ms
before, and 49 to 57 ms after.

## The quota reports were probably a wrong guess

With 64 shards and 2,722 capped tenants, a shard that took over 4 slices sent 47,000 quota messages with 4.6 MB, and received
45,000 with 3.8 MB. They lasted 5 s: 1.9 MB went out in the first half second, and then 5 Mbit/s. No SYN was lost, and the longest wait,
with the takeover, was 189 ms. The snapshots are 22 MB, so the quota protocol was left alone.

What loaded that machine remains unknown. The retransmitted SYNs of 4 s, and those flows' data, on a machine with twice its usual
load, are now the likelier cause.

## A deposed owner rewinds

The rewind has since been [removed](takeover-witnesses.md#the-rewind-is-gone).

| Option | Result |
|---|---|
| Continue from the common log position, with no snapshot | Not built. The old owner has also tracked packets that it never logged, and marked sessions overdue. Undoing that needs a log on the packet path, or an exchange of session lists. |
| Let the kept table follow the new log, and evict unconfirmed sessions on a conflict | Unsafe. The new owner could commit a miss for a flow that the old one still holds, which then has two sessions after another takeover. |
| Rewind creations and deletions to the common position, count the acks at once, and send the snapshot anyway | Chosen. |

The kept table was already good enough for a takeover with no bound on its lag, and stays that. So only what waits for a *commit* had to be
examined. Admission, misses, resets, a holder's removal and quota depend on the set of sessions, which the rewind makes equal. Handshakes
and renewals wait for an Update, which overwrites the state. One case was left: a SYN on a reused tuple waited for a bare barrier,
trusting that a snapshot had erased a close that only the old owner saw. It now logs an Update first.

The follower offers the rewind in a field at the end of its ack, which 0.2.0 ignores. On real processes, pauses of either shard of a mixed
pair kept all flows, with no rewind and no invalid message.

The costs: the bytes are still sent, the follower applies each record twice meanwhile, and the snapshot is paced. So the time in which
a second takeover [promotes unanswered SYNs](handshake-and-takeover.md) is longer.

A seed's table is so small that its snapshot usually ends in the datagram that carries the rewind. So 6,000 passing seeds with 6,420
rewinds said little about the time in between. In 6,000 more, a temporary patch delayed that snapshot by 2 s. They had 6,259
rewinds and 823 takeovers with a rewound table, and all passed.

## The window

The longest part of a crash's snapshot was neither bandwidth nor CPU. Each stream stopped at 32 chunks for each round trip, or 33 Mbit/s
at 10 ms, however large the shared window was. A slice without a buddy now uses all 64. Where bandwidth is the limit that would only
double the queue in front of established flows, so it applies while the smoothed round trip is within 10 ms of the minimum. A ratio
to the minimum gave the same times, but a batch interval of 3 ms would exceed it with no queue at all.

| Not built | Why |
|---|---|
| One snapshot after another | One stream's 64 segments carry a quarter of 300 Mbit/s at 10 ms, and 0.2.0 rejects more. The last slice, whose connects fail, would finish no sooner. |
| Delta encoding of the entries | An estimated 35% fewer bytes, for more work on a learner that is [already the limit](replication-log.md) on a fast network. It is the next step if bandwidth is the limit: 8 slices need 3.5 s of 100 Mbit/s for their entries alone. |
