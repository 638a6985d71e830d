# Session caps: ledgers on shards, not grants in etcd

A cap is cluster-wide and exact, and a tenant under 95% of it must not be refused. With a cap of 10 and 256 slices
no slice can keep spare quota, so near a cap every new flow needs a grant. The question was who issues it.

## etcd against ledgers

The etcd variant keeps each tenant's granted total in a key, and a slice takes a grant by compare-and-swap. Its grant
path was built as a standalone program (commit 1b53112, `src/etcd_grants`, since removed) and run closed-loop against
one etcd member on loopback, three times. It does not return quota, which would double its writes.

| etcd | Grants/s | Median | p99 |
|---|---|---|---|
| 1 slice, 1 tenant | 502 to 756 | 1.2 to 1.6 ms | 3.1 to 7.2 ms |
| 16 slices, 1 tenant | 214 to 440 | 5.0 to 16 ms | 262 to 528 ms |
| 16 slices, 16 tenants | 4,216 to 5,234 | 2.3 to 2.9 ms | 9.9 to 13 ms |

Ledgers were measured in the product with `shardnat load`: 16 slices, 1,000 tenants, 10,000 new flows/s, three
alternating pairs of runs. With a cap of 60 every flow needs a grant, and with a cap of 1,000,000 none does. These are
whole first-packet delays from VM to server. No flow was refused.

| Ledgers | Median | p99 |
|---|---|---|
| A grant for every flow | 2.25, 2.10, 1.14 ms | 7.6, 7.1, 2.9 ms |
| Standing grants | 1.07, 0.78, 0.62 ms | 4.4, 2.7, 1.7 ms |

The machine ran other work during both sets, at different times, so only large differences count. A ledger's grant
added 0.5 to 1.3 ms at twice the best rate that etcd reached. etcd also degrades under contention for one tenant, would put
tenants' floods in the queue that takeovers depend on, and would stop new flows when it is down. Ledgers were chosen.

## The ledger is not in the log

The starting design replicates each ledger in its slice's log. But three cases need a count of every slice's usage anyway: a cap
that is set on a running tenant, a ledger lost in a reset, and a ledger whose slice is removed. Given that step, a
replicated ledger is a second recovery mechanism, and adds a commit to each grant. So the ledger is soft state, and a
new one always starts by asking every slice. One barrier per pair of epochs keeps deposed owners out
(`quota/message_gate.h`).

## A ledger that starts while a slice is silent

At first such a ledger granted nothing, and we believed that standing grants would carry the tenant. A test showed
otherwise: the new ledger answered each report with its initial block size of 0, which recalled them all. And a slice
without a buddy counted as silent, so a cap set during one shard's partition stopped the tenant everywhere.

| Option | Result |
|---|---|
| Repeat each slice's own block size until the ledger grants | Kept. Standing grants survive. |
| Accept etcd's confirmation of the epoch in place of the barrier | Kept. A slice without a buddy reports, and can be the ledger. |
| Assume that a silent slice has a session on every port | Kept. Helps only caps above 262,000 for each silent /30. |
| Divide the quota that the reachable slices already hold | Kept. It needs proof that the tenant was within this cap, so reports and grants carry the cap. |
| Log a ceiling on each slice's limit, as a bound for the next ledger | Not built. A ledger without a buddy could not raise it, which harms a single fault to help a double one. |

A small first cap with a silent slice still grants nothing. Nobody knows that slice's count, and exceeding the cap is
worse than refusing during a fault.

## Caps on a shard without etcd

Such a shard ignored a new cap. Putting the cap into grants would not reach a buddy that later takes over, nor carry
timeouts or a cap's removal. A version in the routers' state, as for the map, would be published to 2,000 hosts at each
change. So workers compare the sum of their tenant records' generations with a peer every 120 ms, and pull pages while
the peer's is higher (`shard/tenant_source.h`). etcd's revision cannot serve, because it falls when etcd loses data.
Links between buddies alone are not enough: a pair that is cut from everything but the routers keeps admitting flows.

## What failed

**Unpaced retransmission.** Every unanswered report was repeated every 25 ms, and a takeover makes all of a slice's
reports unanswered. That was invisible with 4 shards. With 256 slices and 2,722 capped tenants, a few false takeovers
made machines send 100 MB/s, which caused more takeovers, and the cluster stayed down at 3% delivery. Now retransmissions
and a new owner's first reports share a budget of 1,000 entries per second per slice, and a tenant with a waiting packet
reports at once.

**Admission behind that pacing.** "Reports at once" was not enough. A new owner reported each tenant at its first packet,
while it had no buddy and so asked for nothing. Its gate kept only the last 1,024 answers, and an account whose answer was
lost stayed silent until its paced retransmission. With 2,500 tenants and 500 ms without a buddy, 1,341 of 2,500 flows
were late or refused (`sim/scenarios/admission_recovery_test.cc`). Now a first waiting packet supersedes an unanswered
background report, which alone brings that to 0. A new owner also sends nothing until it has a buddy, so the gate does not
overflow in the first place.

**The ledger's side of the same.** A new ledger's first grants, which ask every slice to report, were also repeated only at that pace. A slice drops them while its map is older,
so after an added shard, flows waited behind all the slice's other ledgers. A pause alone reproduced nothing in the simulator, where maps arrive together. With 3,000 tenants and 50 ms of loss to one shard,
a flow waited 433 ms, and the wait grows with ledgers times slices. Now a report with a waiting packet repeats the grants of a ledger that does not grant yet, and the wait is under 100 ms.

**Counting every timeout as a refusal.** An owner that resumed from a pause counted its waiting first packets as refused,
although routers had replayed them to its successor, which admitted them. See `refusal-counts.md`.

## Late workers

An invalid run of `peak-dedicated.toml` had 41,905 `quota_unavailable` refusals ([home-groups.md](home-groups.md)). To see whether lateness alone causes those, a scenario ran 8 shards, 340 tenants with a cap of 1,000,000
and 1,000 new flows/s, and let each worker run for 0.2 ms in each period. These are the longest waits of an admitted flow, in one run each:

| Period | No fault, or an added shard; with or without caps | A crash, without caps | A crash, with caps |
|---|---|---|---|
| 10 ms | 23 ms | 380 ms | 422 ms |
| 30 ms | 71 ms | 590 ms | 752 ms |
| 50 ms | 658 ms | 837 ms, and 4 flows lost | 842 ms, and 27 lost, of which 9 counted as `buddy_unreachable` |

None was refused as `quota_unavailable`. Standing grants make the ledger irrelevant until a slice changes its owner, which then needs a few turns of two workers for each tenant's first grant.
That run stalled for over a second, so such waits probably exceeded the 900 ms. Its count may also include the overload's: a backlog keeps its last obstacle as the reason of every later timeout. Neither was confirmed.
The scenario had too few tenants: [with thousands](bug-added-shard-refuses-flows.md) it refuses.

## Rate limits

Escrow would delay first packets and strand tokens on idle slices. Instead each slice admits from its own copy of the
token bucket and reports afterwards, and the ledger's bucket goes into debt. Offered 1,000 flows/s for 10 s against a limit
of 100/s with a burst of 100, both 1 and 16 slices admit within 20 of 1,100 (`quota_manager_test.cc`).

## No default cap

Any default cap or rate would refuse some legitimate tenant. The fair shares of ports and queues protect the others without
one. In one run of `workloads/port-exhaustion.toml` (300,000 connections to one server on 258,048 ports, and a crash), no
other tenant lost a connection or a first packet. First-packet p99 was 4.1 ms, against 2.8 ms in a simultaneous run without
the flood and the crash.
