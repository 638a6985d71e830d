# Forked records after etcd has lost data

[ownership.md](ownership.md) introduced the witnesses. This entry asks whether a fork can be excluded without one.

## Why a witness is necessary

A slice has owner A and buddy B. Take two executions in which B is cut off from A, D, router 1 and etcd at time t.

1. A, D and router 1 crash at t. Later B reaches etcd, which is intact.
2. They are only partitioned. A replaces B by D, and admits flows. etcd is then restored to its state at t, and B reaches it.

Let no node on B's side have seen that write. B then receives the same messages in both executions, so it acts alike in both.
In the first it must take over, or flows that it holds stall until an operator acts. In the second its table is old, and
A and D renew each other's lease, so both sides bind the same ports. No rule for merging the branches afterwards undoes that.

So a protocol can be safe in the second only by waiting in the first, **with an intact etcd**. In general, the nodes that
allow a takeover and those that allow a commit under a new record must have one in common that has not restarted.
That is a second quorum system, with volatile members, beside the one whose only job this is.

| Option, none built | Why not |
|---|---|
| A takeover needs every router, or a majority | With two routers, no shard may fail while one of them is down. |
| A buddy that was out of contact asks every other shard | It waits for each dead one. A restarted shard cannot vouch for what it knew, so the wait outlasts the repair. |
| Detect the restore by etcd's cluster id or Raft term | A copied data directory keeps the id. The term also changes when the leader fails together with a shard. |
| A key that blocks all transitions until an operator deletes it | The operator would have to check the same condition as in the procedure below, and to create the key in time. |

Only a person can know that a silent shard is dead, and a person restores etcd. So `docs/operations.md` now has a
procedure: first make every shard either stopped or linked to the routers.

## That procedure was not safe

Its argument is that a surviving replica announces its record to a router, which stops every outdated one. Writing
it down exposed three gaps. Each lost a session in a scripted scenario, and each now has a mutation.

| Gap | Rule |
|---|---|
| An owner whose lease had ended announced nothing, and routers forgot its version 15 s later. An outage of etcd long enough for a restore does that to every owner without a buddy. | It announces as an observer. |
| A new buddy acked the log before it had heard of the record that names it. If the owner then crashed, no survivor knew that record. | A commit needs the buddy's ack of the record. The offer travels with the next segment, so this adds no round trip. |
| A third shard had seen a swap that neither replica heard of. After the restore the owner replaced its buddy, and that shard then wrote the swap back, because its epoch was higher. | A record whose generation does not exceed the stored one's is upheld only by a replica that it names. |

Ordering all records by generation first was rejected: a replica's epoch could then fall, which the routers' fence and
the quota protocol do not allow.

## Random seeds

A new kind of fault stops etcd among other faults, follows the procedure, restarts all routers in half of the cases, and
lets the shards reach an empty or old etcd in any order within 1 s. For these runs it was a fifth of the overlapping faults.

The first run failed 165 of 1,500 seeds, which looked like a broken procedure. In all four that were traced, etcd had lost a write
that no running replica had seen, and the checker still took it for the current record. The checker now lets such a write
disappear during this fault only, and requires every live flow on the replicas of the record that remains. With that
and the three rules, 0 of 1,500 fail.

With restores at arbitrary moments instead, 9 of 1,500 seeds still fail a check. They were not traced, and the checker's
allowance does not apply to them. Three later variants, which leave out steps of the procedure, show what such failures are:

| Left out | Failing seeds | Traced |
|---|---|---|
| Step 2, but a current shard reaches etcd | 0 of 3,000 | |
| Step 2 | 2 of 3,000 | One is the fork above: the current replica and its only router were partitioned from the others. In the other, etcd lost a write that no replica had seen. |
| Steps 2 and 4 | 40 of 1,500 | In three of the four examined, the operator added a shard within 1 ms of the restore, and it got slice ids that were in use. The fourth remains unexplained. |

## The procedure against real etcd

The first version of the replacement procedure had been tested with one member. A review found two gaps.

- **It kept the cluster token.** Member and cluster ids derive from the peer URLs and the token, so etcd cannot tell the new
  cluster from the old ([a report of this](https://github.com/etcd-io/etcd/issues/9630)). With 3.4.23, two of three members were
  started empty, and the third returned later with its data. It joined, and answered linearizable reads at revision 94 while the
  others answered at 39. No flow broke in that run, but a compare-and-swap could then have different results on different members.
  With a new token the old member served nothing, and a takeover stalled flows for 89 ms.
- **It left routers and hosts running during the restore of a backup.** They kept map version 4 while the shards had version 1, and
  `status` was healthy with no warning. New flows still worked, since a host's map is only a hint, but nodes accept only higher
  versions. The procedure now stops them, which costs nothing, because no shard runs at that time.

## A backup from a history that an earlier restore ended

One seed reported two owners of one epoch. A restore had lost a reset that no shard had seen, another shard had reset the
slice to the same epoch, and a second restore brought the first record back. Its owner never acted on it, and the current owner overwrote it.
The checker had allowed the write to disappear, and then took its return for a second acceptance. It now judges a version when it first appears, and
also checks that no two shards with a buddy act as the owner of one epoch.

The same steps with a lost *swap* are not harmless. The record that returns has the higher epoch, so every shard adopts it, although it names
a replica whose table is old. In a scripted run that replica had discarded its table, and the former owner took the slice back after 0.3 to 0.6 s
with all flows; nothing guarantees that. A replica that the record names cannot tell it from a real swap, but [the current replicas can](bug-backup-revives-lost-swap.md).
