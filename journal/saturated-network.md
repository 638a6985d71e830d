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

## What remains

- With queues of 200 ms the round trip exceeds `ack_timeout`, so no snapshot and no failback succeeds while the load lasts. That was measured before the routers' rule.
- Control traffic shares the queue with packets. A priority for it needs the network's cooperation.
- While the failed shard is away, the rules find a placement that fits only by chance. `failover.spread_buddies` avoids the doubling.
