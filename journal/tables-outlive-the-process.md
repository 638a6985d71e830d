# Tables that outlive the process

## Problem

A restarted shard was a new replica with nothing. A rollout that crashed every shard therefore reset every connection, and closed all ports for 2 h 21 min.

## Options

| Option | Why not |
|---|---|
| Recover sessions from hosts | A host can present a record of a port that has since gone to another flow. |
| A log and a snapshot in tmpfs | A second copy of each session, and a write for each change. |
| Reuse the pinned maps in place | The indexes and counts of the worker must be rebuilt anyway. A crash during that, or a new format, would damage the only copy. |
| A child process that holds descriptors | The tables have no holder between two of them. |
| **Pin the entries, and copy them into new tables at the start** | |

The old XDP program translates from the old tables until the new ones are complete. A marker then makes those the current ones, and the programs are swapped.
The price is twice the memory during a start, and a snapshot afterwards, because the sessions get new ids.

## What is saved

Session entries are saved as they are. A port's release is 32 bytes in a checksummed block, in place of the queue on the heap: without the releases, a
restart would have to quarantine every port. The other parts are small and have log records, so each table keeps those records, and rewrites them from a snapshot.
A new replicated part thus needs no code for this.

The process can die between any two stores. Each count and pointer is therefore one word with 15 bits of checksum. One word names the entry whose checksum is
being updated, and only that one may be inconsistent. A test kills a process 300 times in such a loop, and another flips each bit of a small table.
The second found that a release of zeros had the checksum 1, so one flipped bit in an unused entry made a valid one.

## Where a restart differs from a pause

Each of the first six has a violation in `model/ownership.pml` without its rule.

| Difference | Rule |
|---|---|
| The table is another copy | It has every session, and every release. |
| The commit index is gone | Every session that is not live becomes unconfirmed. |
| The record is gone | It is saved before any message, transaction or discard that depends on it. |
| A proposed learner's stream is gone | The owner first forces a write of the record. |
| The replaced buddies are gone | The owner continues as after a takeover, so it waits for every lease. |
| Ids would repeat within an epoch | The state gets `epoch << 8` plus the restarts as its epoch, so referrals, quotas and summaries needed no change. Stream numbers and relayed requests include the count too. |
| Session ids differ from the other replica's | A restored buddy never continues a log, and treats a handoff as a takeover. |
| A learner no longer acks | It repeats a Reject, which gets it the Release. |

My first model cleared `preparing` at a restart and kept `replacing`. The owner then granted leases to a buddy that was being replaced, and spin found a
translation after a committed Delete. The product does not act as the owner at all until the proposal is resolved.

A shard that no record names starts as a new incarnation. So the usual restart, after a failover, behaves as before.

## A table that crashes its process

Starting empty would be wrong: if a bad build crashes every shard, all would register anew, and the slices would reset. The process instead stays out of the
cluster, like a paused one, until no record names it. Only fatal signals count, so SIGKILL from an operator or a test does not.

## Bugs that the first version had

| Found by | Bug |
|---|---|
| Restart seeds | A restored, ended session got the deadline 0, which meant no timer, and kept its port. I first blamed the checker's limit. |
| Seed 3000000045 | Each process repeats the table ids, so the owner missed a buddy's second restart, and expired a session whose packets only the buddy had seen. |
| Seeds 5000002144 and 5000004590 | Saved releases name port indexes. If a session had preceded its prefix in a snapshot, the restored group numbered its addresses differently, and reused a quarantined port. The order is now saved. Those seeds reach it only on the build that found it, and no other test does |
| A review | A destructor freed the saved cluster state, so SIGTERM lost the tables that SIGKILL kept. Every test had used SIGKILL. |
| A review | The VM table was not pinned, so usage lacked what XDP had counted meanwhile. |

## Limits

- Ticks and flags other than `has_ended` have no checksum. The restart treats them as uncertain, as a takeover does.
- Rate buckets lose their state at a rewrite of the records, which grants at most one burst.
- A restarted owner takes the first shard whose link comes up as a planned buddy, and then returns to its own: two extra snapshots.
- An owner that restarts with an unanswered proposal needs etcd.

## Packets that die with the process

A seed lost a ping because it modelled a process's end as a pause, which routers notice only after the heartbeat timeout. A real shard's exit marker is in the next echo, and the simulator now sets it too.

Another loss occurred in 1 of 6,000 seeds. The next process did not know when its sessions were committed, so it dropped the copy of an unanswered datagram as a new buddy does.
The entries already had their times, and the slice's header now has the table's.

## BGP routes that the next process withdrew

When all shards restarted together, a prefix lost its replies for about 20 ms. The exporter keeps the previous process's routes until every worker has announced,
but a worker's constructor announced an empty list. So the routes were gone from then until its first iteration, which includes the copy of its tables.
A worker now exports once in each control step, after all of its slices. `ip monitor` in the shards' namespaces showed the deletion; the border's table did not, because the gaps rarely overlap.

## Records that only a peer supplied

Seeds 7000900950 and 7000800472 admitted a denied flow. A shard without etcd had got the rule from a peer, `policy add` had returned, and then every process restarted.
The saved state was that of the shard's own watch, so the rule was gone until a peer repeated it. Caps had the same gap, and so had the 200 ms between two saves.

The saver now adds the newer tenants and rules of worker 0, and a shard saves before it reports a generation to a command. One worker suffices, because the command waits for all.
Saving that worker's whole state would be simpler, but a hung worker would then keep every other record old.

## Every shard killed at peak

`peak-all-shards-killed.toml` failed three bounds. Three alternating runs of each version on an idle 32-vCPU VM, all invalid because the generators fell behind the retransmitted SYNs:

| | Before | After |
|---|---|---|
| The last process serves, s after the start | 3.05 to 3.27 | 1.61 to 1.66 |
| Admission has recovered, s after the start. The target is 2 | 3.8 to 4.3 | **2.5 to 2.6** |
| Longest stall of an established flow, ms | 931 to 1,070 | 18 to 77 |
| Lost mappings, by the checker's rule | 3,853 to 5,925 | 0 |
| Intervals with wrong refusal counters | 2 | 0 |

| Symptom | Cause | Change |
|---|---|---|
| 160,000 to 205,000 refusals counted for 420,000 refused flows | SYNs took credits and stayed in a queue that nobody would read, and the tally of the others died with its map | Without a process XDP gives no credit, and the next process inherits the tally, as `overload` |
| Slow starts | The rig leaves four CPUs to all threads but the workers, so eight verifiers and restores shared those while the workers' CPUs were idle | Both run on the workers' CPUs, and the checksums are verified meanwhile. The two were not timed apart |
| The stall and the lost mappings | The lease ended before the last processes started. `shardnat load` sets `failover.lease` to half of `port_reuse_delay_s`, which ends it 7.1 s after the kill | None. The faster start leaves 0.5 s |

I blamed the stall on empty next-hop tables and on takeovers from shards that were still starting, and dismissed the lease because I assumed its default.
A run with starts spread over 3 s stalled for 2.4 s, again from 7.1 s after the kill. With `--set failover.lease=20m` it stalled for 10 ms.
**No workload has the default lease unless it is run with that option.**

My first version reported a refused datagram as finished. Routers then made no copy, by which the simulator recognizes a stranded SYN, and three scenarios failed.

What stands in the way of 2 s: every slice needs a snapshot after the start, while SYNs arrive at up to three times their usual rate. That second was not profiled.
Keeping the sessions' ids would spare the snapshots.
