# Finding rare violations with few seeds

The known violations occurred in 1 seed of 10,000 or fewer, and a busy machine ran about 250 seeds a minute. So a temporary patch of `sim/seeds/seed_run.cc` made
each seed denser. It is not committed, because it changes every seed.

| Change | Seeds | Violations |
|---|---|---|
| None | 10,500 | 0 |
| 3 to 20 times as many flows | About 1,800 | 3 dead sessions, all because a simulated host had only 4,096 connection entries. They pass with 65,536 |
| Bursts, single faults | About 2,900 | 4 lost or late packets |
| Bursts, overlapping faults | About 6,800 | 1 early expiry, and 2 wrong refusal counts |

A *burst* sends on five live flows every 200 µs and opens new ones, for 4 ms around each fault and for 2 ms after each write to the store. Most faults
also waited for a store write, some of them for an evacuation's. More flows alone found nothing: a packet must be in transit in the one millisecond that matters.
A temporary check also matched each refusal to its packet, because the permanent one for each flow misses an excess that another lost packet hides. It found one of the two.

Two later patches are not committed either:

| Change | Seeds | Violations |
|---|---|---|
| Only lasting cuts, mostly with idle hosts | 2,000 | 0. With the old timeouts of an [isolated owner](bug-isolated-owner-loses-a-host.md), 4 of 1,000 |
| Each pause freezes the whole machine, which then gets its queued datagrams | 3,000 | 1 refusal that counted twice, because the 620 ms in that queue were [no part of a copy's age](bug-resumed-node-sends-old-packets.md) |

## Three failures of 0.4.0

Each still has its check. The counts are for the 10,500 unchanged seeds.

| Failure | Check | Result |
|---|---|---|
| A one-way cut during a handoff lost a packet | Every packet of an established flow must arrive while a shard is cut from other shards, in the 30% of seeds with single faults | Not in those seeds, but [a scenario showed it](bug-single-fault-loses-a-packet.md) as a delay of 660 ms |
| A needless takeover | None may follow the settling period of lasting cuts, in 25% of seeds. A needless one during a fault is not detected | Not repeated, nor in 2,180 seeds that all had lasting cuts |
| Over 19 copies of a packet | At every departure | Not repeated |

## Failures among the 20,000 seeds of 0.7.0

These seeds still fail. Neither the product nor a check was changed for them.

**2002000328 and 5002000648: the usage checker is wrong.** A reply's original reaches a shard that is not the owner, and is relayed late. Meanwhile the router's copy
reaches the paused owner, which delivers only that copy and, as documented, does not bill it. `UsageChecker` marks the packet as `may_be_unbilled`, but its periodic
check erases that entry before the delivery. The relayed original then creates a new entry without the mark.

| Seed | Packet | Original at another shard | Copy at the owner | Check | Relayed original at the owner | Delivery |
|---|---|---|---|---|---|---|
| 2002000328 | 62, 63 | 0.641 | 0.902 | 0.920 | 0.936 | 0.949 |
| 5002000648 | 167 | 1.191 | 1.262 | 1.270 | 1.317 | 1.365 |

Both seeds passed with a temporary patch in which `ResolveTransit()` keeps a marked entry until the delivery or `kMaxTransitDuration`. It makes the check
require less, so it needs a review first. Where the paused owner dropped the relayed original was not traced. Both seeds count `worker_queue_full`.

**4002000539: a slice changes its owner for as long as the cuts last.** The owner does not hear its buddy, and the buddy's writes reach etcd, but get no reply.
A third shard reaches neither a router nor etcd, and hears only the buddy, so it sends its lookups there.

1. The buddy's confirmation expires. The next lookup sets `Suspicion::stall_start`, which [overrides the owner's proofs of liveness](takeover-witnesses.md).
   The only witness does not hear the owner, so the buddy swaps.
2. Without replies from etcd, the new owner writes no proof and records no other buddy. The former owner swaps back after 250 ms.

A cycle takes 1.1 s with the seeds' timers, and about 10 s with the defaults. No safety check failed.
`OpenFaultIssuesTest.BuddyWithoutStoreRepliesLeavesTheSliceToALiveOwner` needs each of its five cuts. An untried fix is to ignore `stall_start` unless etcd has recently
answered the buddy. That changes when a dead owner is replaced, so it needs a full run of the seeds.

## Checks that were relaxed after they had failed

| Commit | Change | Decision |
|---|---|---|
| fb404d9 | A longer settling period before a takeover counts as flapping | Kept. The 2,180 seeds passed with the old 2.2 s. But an owner that is cut from a host and from its buddy now stops rewriting its record after about 1 s, and the buddy waits 2 s more. The old period took that first, intended takeover for flapping in 2 of 400 seeds |
| 174aea5, bea554e | That period restarts during random loss and at the end of a drain | Kept. Loss can take a link down at any time, which must cause a takeover. Every seed is still checked afterwards, and the bound on epochs applies meanwhile |
| 3d1b818 | Lasting faults start after the end of all others | Kept. The scheduled end of an earlier crash or pause restarts the shard that the check has just stopped, and the 3 s of P1 are promised for one failure, not beside pauses of every shard |
| 0a0ce94 | Healing also ends the repeated pauses | Kept. The audit required delivery within 1 s while every shard was paused up to 99% of the time, where only safety is promised. That is checked throughout. The same commit shortened the timeout for dead sessions. With the pauses left running, 0 of about 2,100 seeds failed the audit |
