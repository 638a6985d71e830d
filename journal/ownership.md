# Ownership: handoff, relaying and a store that loses data

## Handoff without waiting for etcd

The obvious order is to stop, flush the log and then swap. It puts an etcd write into the stall, and
an etcd that does not answer leaves the owner stopped with an unknown outcome.

The owner instead swaps first and keeps serving. The buddy recognizes a swap that it did not submit,
and keeps acking the old epoch until the owner resigns. This is safe, because it is
indistinguishable from both hearing of the swap late. The stall is the flush, the resignation and
the new owner's first ack.

The simulator found three faults here:

- An evacuating shard handed a slice to an owner whose watch was delayed, which saw an active native
  shard and handed it straight back: 1,300 epochs in one second. An owner now starts a handoff only
  once its watch has reached the record that made it owner.
- A takeover attempt that had been rejected seconds earlier made a later handoff look like a
  takeover. Attempts are now matched by the record's generation.
- If the link between the two was cut within 0.5 ms of the swap, the packets that the old owner held
  were lost (1 in 10,000 seeds). It now passes them to a router that reports a route to the new owner.

## The buddy delays its first relayed packet

When an owner loses all routers, they notice up to one heartbeat interval apart. The first version
relayed the first router's replay at once. The owner had not yet noticed its other links, so it
translated those packets into a cut link and acked them, and they were lost: in all 4 simulated cuts,
and 149 to 353 packets per cut in `workloads/partitions.toml`.

The buddy now holds the first frames for one heartbeat interval, and also while its own swap is in
flight. The simulated cuts lose nothing. The price is 17 ms more stall when only one router has lost
the owner.

## An etcd that returns empty or from a backup

Revisions go backwards, so records carry their own generation, and writes are conditional on the
value as well as the revision. A replica writes its record back when a linearizable read returns one
that is older than what it knew before the read. Three further cases each needed a rule and have a
test in `record_client_test.cc`:

| The backup names | Danger | Rule |
|---|---|---|
| a former owner that is still running | It restarts the slice with an empty table | A worker remembers the last record of every slice that it held |
| two replicas that have both restarted since | They reset a live slice | No reset while a router has a live route, nor for 2 s after |
| a former buddy that was paused | It takes over with a stale table | No takeover while a router knows a higher epoch |

That held only while nothing else was wrong. With a second fault, two cases lost sessions
(`sim/scenarios/store_loss_test.cc`): a buddy that was replaced within one epoch took over with its old
table, and two restarted replicas reset a slice whose real buddy was only paused.

| Option | Result |
|---|---|
| Every shard repairs slice records, as it already did all others | Chosen. It removed code, and a write has as many witnesses as there are shards |
| Announcements carry the generation, and no replica writes while a router knows a newer one | Chosen. It delays only writes that an intact etcd would reject. It needs no shard to reach etcd first |
| Wait after a detected loss | Not built. A replica that was cut off since before the backup detects nothing |
| After a loss, wait until every shard has written back | Not built. One dead shard would end all failovers |

[etcd-data-loss.md](etcd-data-loss.md) covers the case with no witness.

The starting design lets any shard reset a slice. Only the restarted replicas do, since the condition
implies that they are running.

## Takeovers that feed themselves

On a machine with a load average above 50 on 32 cores, shards stalled for over 60 ms again and again,
and each slice changed owner every few seconds. Every takeover costs a snapshot, which adds load.
Hold-downs do not help, because they delay only failback.

Damping was first rejected, because it lengthens the stall of a real second failure. Then a run with
64 shards on noisy machines reached 200 takeovers a second and did not recover. A worker that was
deposed in the last 5 s now waits another 500 ms before any takeover, and a slice replaces an impaired
buddy at most once in 5 s. Quota retransmissions were paced at the same time, so the gain of the
damping alone is unknown; with both, the 64-shard run finished with 30 false takeovers.

The predicted cost then showed in 1 of 12,000 seeds: a second failure soon after the first stalled flows for 520 ms.
The delay is now 250 ms if the buddy's own link to the owner is down too. Without any delay, two shards that pause
in turn would swap at every pause. So such a second failure still misses the target of 100 ms.

## A handoff with a backlog

On 64 shards with round trips of 10 to 15 ms, failbacks exceeded `handoff_timeout`. Each then became a takeover, with
a new snapshot and refused flows. Checkpoints are deferred when the buddy is slow, and the handoff flushed them all
while packets waited. The simulator reproduces it with 30,000 active sessions and a round trip of 12 ms.

| Option | Longest delay of a packet |
|---|---|
| Flush after the swap | 106 ms, and a takeover |
| Wait until the backlog is gone | Not built. At that round trip the backlog is permanent |
| Send the backlog a window at a time while serving, and swap when it is empty or after 3 s | 18 ms |

Those 3 s at first kept running when a handoff was abandoned, so the next one to the same buddy swapped with its whole backlog.
