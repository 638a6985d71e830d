# Checking the partial buddy

The model, the checkers and the second faults were written from the design, by someone other than its author.

## The model

`model/ownership.pml` has 11 rules for a partial buddy, and spin finds a violation without each. A snapshot is one chunk and an end, between which
any other action can happen. Release 0.7.0 is a follower that never acks early, an owner that reads the record as one without a buddy, and a reset.

| Three shards, with | States |
|---|---|
| Three writes of the record | 4.4 million |
| Restarts and a downgraded owner, two writes | 1.5 million |
| Resets | 0.7 million |
| Restarts and ended sessions, three writes. Run once, before a learner could be proposed at its first ack | 23.5 million |

Four shards were too many: a bitstate search found no violation in 15 minutes, and had not finished.

The first design lacked two rules, which the code happened to keep. A chunk must not commit a session that the log has created, and the owner must log
its unconfirmed sessions again too. No safety rule needs the owner to read the record's mark: a follower without a table cannot take over, whatever the record says.

## Seeds

An ordinary seed's snapshot ends in one datagram. The seeds from 8,000,000,000 on send about one session in each chunk, every 2 to 20 ms, and aim faults at the
owner, the partial buddy and its predecessor.

| | 2,000 ordinary seeds | 1,600 slow seeds |
|---|---|---|
| Partial buddies | 354 | 13,201 |
| Flows admitted and found on one | 0 | 9,864 |
| Replaced while partial | 20 | 1,567 |
| Took over before the record said that they were whole | 2 | 59 |
| Lost their owner | 1 | 218 |
| Failed seeds | 0 | 2 |

The slow seeds had 9,000 faults during a partial record, and at least 160 of each kind.
The checker excuses only a buddy that the record calls partial and whose table is in fact incomplete. That buddy must still hold every flow that has started during its stream.

| Failure, in these and 3,500 earlier slow seeds | Cause |
|---|---|
| Flapping, three times, once without the partial buddy | Open, see below |
| A former owner "may translate" a reused port | The session was dormant there, so its packets needed a commit. [ICMP errors did not](bug-icmp-error-reaches-the-previous-vm.md), which is fixed |
| A dead flow kept its session for 4 s | The checker counted a restarted buddy's snapshot of 2.1 s as part of that time |

## A stopped owner lost its traffic

A scenario paused the owner during the snapshot. Routers and BGP prefer a running buddy to a shard that only translates, so every older flow went to a replica that lacked it,
for as long as the owner's process was paused or dead. Without a partial buddy, the owner's XDP program had carried those flows for the whole lease.
No seed could show it, because seeds with overlapping faults check progress only after healing.

A partial buddy's route now ranks below every other that translates. A router of release 0.7.0 ignores that mark. Announcing no route would be simpler, but the sessions that the
buddy has acked would then not survive the owner's machine. `test_paused_owner_of_a_partial_buddy_translates_old_and_new_flows` fails on both fabrics without the fix.

## Real processes

One slice had 55,000 sessions, and each shard sent its control datagrams at 2 Mbit/s, which prolongs the snapshot to seconds. On both fabrics, flows survived a paused, killed and isolated owner, a paused, killed and crashed
partial buddy, a paused etcd, and a backup that had the partial record. `status --check` failed meanwhile. With release 0.7.0 as learner, owner, downgraded replica, router, command line and only repairer of etcd,
nothing was lost either, and its `slice reset` closed the slice.

- My first limit delayed only large datagrams. Small ones overtook them, and admission stopped for good, probably through fast retransmissions.
- Records wait behind the chunks in the link's queue. At that rate a connect took 0.2 to 0.4 s.
- An owner that was isolated 0.1 s after such a connect left those flows without service, probably because its commit notice was still in that queue. With 0.6 s more, the partial buddy served them.
- In one run, a second crash 0.7 s after the first took both replicas of another slice, which had no new buddy yet.

## What it costs

A short pause now excludes a whole copy. With a snapshot of 0.77 s in the simulator:

| Pause | Time with one whole copy after it |
|---|---|
| Of the buddy, up to 50 ms, or of the owner, up to 80 ms | 0 |
| Of the buddy, 60 ms, or of the owner, 90 ms | 0.77 s |
| Of either, 300 ms | 0.53 to 0.55 s |

A replica that returned before the learner's snapshot ended used to stay in the record. Now the loss of the remaining machine in that time loses the slice.
On real processes, a rolling restart with SIGTERM recorded no partial buddy. Killing and starting all four shards recorded 6 for 16 slices.

## Takeovers that restarted a snapshot

The flapping seeds had [two isolated replicas that deposed each other](bug-isolated-replicas-depose-each-other.md).
