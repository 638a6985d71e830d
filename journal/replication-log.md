# The replication log

## Problem

A first packet waits for the buddy's ack, so the log's latency is a connection's latency. The same
channel must bring a new buddy up to date, with some 50,000 sessions and their quarantine, in well
under a second, while the table keeps changing and the worker keeps translating.

## One stream per follower, with the snapshot inside it

The usual design has one shared log, and a snapshot taken at an index, after which the log is
replayed from that index. That needs either a frozen table or a log kept for the whole transfer.

Here each follower has its own stream, and snapshot chunks enter it between log records in the order
in which the owner produced both. A chunk is then exactly the state after the records before it, and
the follower is current the moment the last chunk arrives. There is no shared log, no catch-up phase
and one retransmission mechanism. Log indexes never leave the owner. The cost is a second copy of
each record while a learner exists. The shared-log design was not built.

## Admission under a slow buddy

`FailoverTest.SlowBuddyLimitsAdmissionButNotEstablishedFlows` offers 6,250 SYNs a second for 60 s to
an owner whose link to its buddy carries 35 kB of records a second.

| The slice admits a flow while | Flows admitted |
|---|---|
| fewer than 256 datagrams are queued and the oldest is under 250 ms old | 3,670 |
| unacked records are fewer than 256 plus those acked in the last 125 to 250 ms | 33,514 |

The first rule was a congestion collapse. Whenever the log emptied, the slice admitted its whole
queue of waiting SYNs, which was many seconds of the buddy's work. Most timed out before their commit,
and each then cost a `Delete` too. The second rule doubles with each round trip, like TCP's slow
start, so it does not limit a fast buddy.

## Departures from the starting design

- **A learner counts towards commits from the end of its snapshot,** not from its proposal. A learner
  that is slightly slower than the buddy would otherwise trail the commit index forever under load.
- **The log has a keepalive of 50 ms.** It renews the lease, and each one echoes the follower's clock.
  So a new owner has a bound on how far its table lags, even after its own pause, and need not treat
  every unanswered SYN as an established session.

## A fault that random testing found

`ReplicaTest` runs real replicas under random faults. Seed 5,591 of the first version never
converged. An owner kept offering a stream to its restarted buddy while it synchronized that same
shard's new process as a learner. The new process accepted the offer meant for its predecessor,
which had the higher stream number, and ignored its own stream from then on. Offers now name the
follower's incarnation, and 64,000 seeds passed after the fix.

## Many snapshots to one receiver

The bounds on a snapshot applied to each stream, so a restarted shard that got 16 roles back received
16 windows and 16 times the paced rate. In the simulator, with 90,000 sessions, 2,000 replies/s and a
queue of 128 datagrams in front of that shard:

| Its network carries | Bounds for each stream | Shared bounds |
|---|---|---|
| 20,000 datagrams/s | Replies delayed by 6.9 ms | 0.7 ms |
| 10,000 datagrams/s | Replies lost | 1.7 ms |

Each ack now carries the number of snapshots that the receiving worker has in progress, and the sender
divides the bounds by it, or by its own number if that is greater. Admitting one snapshot at a time was
not built: it needs a queue at the receiver, and a way to keep an urgent snapshot from waiting in it.

The figures above are for a shared rate of 5 MB/s. At peak that stretched a failback's snapshots from
0.65 s to 7.5 s. A small shared window protects a slow receiver just as well, because it bounds the
queue at any speed, so the rate went back to 20 MB/s and the window of paced snapshots to 32.

## What bounds a snapshot on one machine

Four shards with the sessions and new flows of `workloads/peak.toml` ran on 7 CPUs. After a crash, one learner receives
all 8 snapshots. The window was the suspect, but that worker was 95% busy. 27% of its time went to splitting the hash
chains of the growing flow indexes. A snapshot's first record now has the session count, and the index starts at its full size.

| Three runs each, alternately, with two crashes | Growing index | Full size at once |
|---|---|---|
| Longest snapshot, ms | 504, 464, 546 | 376, 365, 578 |
| Two copies restored, s | 0.61, 0.61, 0.61 | 0.50, 0.50, 0.72 |
| Longest stall of other shards' flows, ms | 13, 24, 36 | 22, 24, 44 |

The machine's other CPUs had a load average above 100 during the third pair. Page faults took another 23% of the learner's
time. Huge pages were not tried again, because their faults can stall a worker for memory compaction.
