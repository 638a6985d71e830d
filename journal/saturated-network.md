# A saturated network must not outlast its cause

**Problem.** Two [runs on separate machines](where-the-time-goes.md#the-collapses) collapsed and never recovered, with no CPU saturated. Slices changed their owners every 1 to 3 s.

The simulator repeats that. Four machines with two shards each carry about 13 MB/s each, through one queue for both directions. One machine is lost for 10 s, which doubles the load of another.
Even at a capacity of 21 MB/s the loss went on long after the machine had returned, in all 12 combinations of capacity and queue length, with up to 800 owner changes in 37 s.

**Cause.** Every rule for a slow or lossy path assumed that the path was at fault, and moved all its traffic elsewhere. If the traffic was at fault, the next path failed too.

- A router sent a degraded owner's traffic to its buddy. A hold-down kept it there after the loss had ended.
- Owners replaced their degraded buddies by the one shard that was still healthy, which then got the traffic of all.
- A saturated owner gave up its native slices together with the inherited ones, and the shard that got both did the same.
- A failback needs a healthy link for 5 s, and a saturated owner has none.

**Decision.** Only one placement is known to fit the network: each slice on its native shard. So that placement attracts more than degradation repels. A dead path moves slices as before.

| Rule | Lost packets after the return, thousands | Last second with a lost or late packet |
|---|---|---|
| None | 89 to 191 | The run's last, 31, in all six |
| **All four** | **0 to 5** | **13 or 14** |
| Without: from two degraded shards until none, routers prefer owners | 0 to 32 | 13 to 30 |
| Without: while another shard's slice is displaced, an owner yields an inherited slice after half a hold-down, and a native one after a whole | 4 to 64 | 20 to 31 |
| Without: an unhealthy owner fails back with no hold-down | 3 to 34 | 15 to 30 |
| Without: a worker with mostly unhealthy links to routers blames no peer for a degraded link | 0 to 21 | 13 to 18 |

Each range is over capacities of 14, 17 and 20 MB/s and queues of 5 and 50 ms, with one seed. The machine returns in second 13, and the load is 24,000 packets/s that do not back off.
During the outage the rules lose 17,000 to 64,000 packets, against 34,000 to 111,000.

**The cost.** While one shard is down or evacuated, a second one that is lossy but not dead keeps its slices for 5 s instead of 0.3 s.

## What failed

- I first changed only the shards, and waited only if the worker itself had inherited slices. That left 60 to 260 owner changes, because routers had moved traffic to shards that had inherited nothing.
  Counting each shard's bytes showed it, and I should have done that first.
- I suspected relays to hosts. None had started.

## The collapse at full size

With those rules, 64 shards still [collapsed after the loss of a failure domain](where-the-time-goes.md#the-collapses). That run's logs and counters show three loops.

1. **A wave of doubled machines.** Both shards of a machine had their buddies on one other machine. That one doubled its load, became slow, and 5 s later yielded its own slices to the next.
   One such wave had passed four machines, and refused 5% to 10% of all SYNs, before the domain was lost. The loss started four more.
2. **Nearly every yield became a takeover**, most with exactly 48 uncommitted entries: one window of checkpoints. A yield is not prepared, so the owner had more idle times to send than its timeout allowed.
   The slice then admitted nothing for the 2 to 4 s of a snapshot. Some yielded back during that snapshot.
3. **Copies.** Routers declared 1,300 to 2,000 false failures a second, about one for each path. Routers' and hosts' copies added 2.7M packets a second to 6M.

| Rule | Without it | Test |
|---|---|---|
| Buddies are spread by default | 10 shards on 5 machines with 50% of spare capacity lose one machine for 10 s: 177,000 lost or late packets and 40 owner changes, against none and 16 | `LossOfAFailureDomainSaturatesNoOtherMachine` |
| From two degraded shards until none, a router's verdict lowers no shard's health | 80 ms of delay to one machine: 6 owner changes, 112 snapshots and 623 lost packets, against none | `SlowPathsToSeveralShardsMoveNoReplica` |
| A saturated owner blames no follower whose acks are late but arrive | With 15% of spare capacity and queues of 400 ms, 12 to 14 slices were still displaced 9 s after the machine's return. Now all are back within 5 s | `LossEndsAfterTheShardReturnsWithLongQueues` |
| After the swap, checkpoints get half of `handoff_timeout`. The rest count as unseen packets, which only delays expiry | A takeover and a snapshot | `UnloggedCheckpointsCauseNoTakeoverAndNoEarlyExpiry` |
| Only an owner that is cut off yields during its buddy's snapshot | The slice returns to the owner that has just lost it | `LossyOwnerDoesNotYieldDuringItsBuddysSnapshot` |
| Copies are 3% of a sender's datagrams, not 10% | | `ReplayBudgetTest` |
| Stalls are remembered for `link_health_period`, and their bound is above the path's round trip | A false failure at each stall | `StallsAreExpectedForAHealthPeriod`, `VaryingQueueOnASlowPathCausesNoFurtherFailure` |

With none of them, the first row's scenario had 231,000 lost or late packets, until 8 s after the machine's return. Each figure is one seed.

**What failed.** At first a congested router simply reported no fault. The saturated shard then took itself for healthy, waited for the hold-down and blamed its peers, and `LossEndsAfterTheShardReturns` failed.
A shard needs the signal to know its own state, and must only not be compared by it.

**The cost.** Two shards whose paths are 50 to 250 ms late, or lose only data packets, keep their slices. Four times as many pairs of simultaneous failures [lose sessions](buddy-layout.md), each a quarter as many.

## What remains

- Control traffic shares the queue with packets. A priority for it needs the network's cooperation.
- If the surviving machines cannot carry the load, their control links become lossy, which still lowers their health. The first healthy shard then gets more than its share of roles until it is saturated too.
