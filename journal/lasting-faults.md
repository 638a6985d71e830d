# Faults that last: a shard without etcd, and replicas that see different routers

The random seeds undid every fault within 5 s and checked progress only after healing. Two faults that need a
lasting condition therefore survived 105,000 seeds.

## A shard that is cut from etcd

Nothing used etcd while both replicas ran, so the cluster was healthy. The partner's crash then caused no takeover, or
ended the owner's lease after 9 s.

| Option | Result |
|---|---|
| Replace a buddy that reports no etcd, and hand over the slices of such an owner | Not built. It does nothing for a crash in the seconds before the cut is noticed. The owner's half needs an etcd write, which that owner cannot make, so the buddy would have to write for it |
| Proxy etcd's HTTP through the admin API | Not built. The simulator would not run it, and shards would need each other's tokens |
| Submit a transaction through another shard too, if etcd has not answered in 100 ms | Chosen. The replicas do not change: their writes were already safe to send twice, and their leases count from the submission |

- Peers are the first eight candidates for buddy. With all shards as peers, an outage of etcd would open a full mesh of links.
- A peer that has no etcd itself refuses at once. One attempt is outstanding at a time, so a slow etcd gets about twice the requests.
- An idle shard made no request, and so could not know. Its first worker now reads one key each second.
- "Safe to send twice" was wrong across a restore of etcd. In one seed a buddy relayed its old swap after it had seen its own replacement, and the restored
  store accepted it. A shard now relays only the reads of a transaction whose record its watch has superseded.
- The watch is not relayed. The first version therefore could not recruit a shard that had restarted during the cut: the
  registered incarnation was old. The search for a buddy now takes the incarnation from the link. Drains, evacuations and failbacks
  that need the cut shard's view wait, and `status` says so.

## Replicas that depose each other

A buddy took over when most of the routers *that it reached* had lost the owner. With the owner cut from one router and the buddy
from the other, that is true of both for ever. There were three cycles, not one:

| Cut links | Cycle | Rule |
|---|---|---|
| Owner to router 1, buddy to router 0 | Takeovers, about two a second | A buddy that hears the owner needs a majority of *all* routers. Two majorities share a router |
| The same, and between the two, with no third shard | The same | Without that majority, a buddy that has never heard this owner waits until the record is 3 s old, and such an owner rewrites it every second |
| The native shard to two of three routers | Takeover, hold-down, failback | A follower that reaches under half of the routers is impaired if the owner reaches more. It gets no handoff, and is replaced |

The first rule alone would leave a slice on an owner that is cut from the only running router of two. That owner now hands it over
after 500 ms, which is also how a data path without routers must treat a dead uplink.

For the second cycle, a growing delay between takeovers is simpler. But it never ends the flapping, and after an hour it delays the
takeover from a real crash by an hour. A deposed owner cannot tell that crash from the partition; only etcd can.

The rewrites at first broke large slices. A learner took any newer record for its dismissal, so a snapshot that needed over a second never
finished. The seeds have small tables and passed; a load run with 300,000 connections showed it. A learner now stays while the buddy is unchanged.

## Why no session expired

A takeover by a buddy whose table may lag restarts every idle timer, and a deposed owner lags until its new snapshot is complete.
That is needed, and ends with the flapping. But a test with a pause every 1.3 s still kept its idle sessions. After a handoff, the old
owner also counted as lagging without bound until the second keepalive, although its table is the one that the new owner started with.
It now counts as synchronized at the handoff.

An owner that reaches no other shard still ends no session, because a Delete needs a commit. Its idle sessions end as soon as it has a buddy.

## Late takeovers in the random seeds

The seeds expect no takeover once the cut links have been constant for a while. That check failed in two ways.

- A handoff was counted as a takeover, because it wrote the generation that a lost swap of the buddy would have written. The buddy now forgets that attempt.
- Owner and buddy had both lost every router, so neither could serve. When the owner's drain ended, the former buddy became the owner, recruited a shard
  that had routers, and was deposed by it. All four traced seeds were like that, and the takeover is what restored the slice.

The first response skipped the check in every seed with random loss or a drain that moved a slice. That would have hidden any flapping of other slices in
those seeds. Now the end of a drain restarts the wait, and a lossy seed ends its loss and is checked afterwards.

An owner does not look for a third shard when neither replica has a router. It cannot tell that from an outage of all routers without starting a learner
on each candidate, and every slice would do so during such an outage. That is a failure of both replicas, and the slice stalls until one has a router again.
