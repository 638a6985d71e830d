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

## Degradation that follows a move

Slices still moved for as long as the survivors' links were full. Lossy control links lowered a shard's health whatever the routers said, and every delay of a yield ended.
On 8 separate machines with 80% of the bandwidth that they needed, owners changed 33 times in 20 s, most by a yield that timed out and cost a snapshot.

A lossy path and a saturated one look alike, but only saturation follows the load. The delays for displaced slices, and their monitor, gave way to two rules:

- **A shard that is degraded within 5 s after a slice has moved to its failure domain keeps its slices**, except those that can return to their native shard. That ends if routers have bypassed it for 5 s and it is still degraded.
  A fault can follow a move by chance, so it also ends after 60 s, and then after ten times the length of the episode.
- **A congested shard says so on its links, until 5 s after the last evidence.** It gets no yielded slice and no optional role, and acks that are late or cross a brief link failure replace no buddy.

| Considered | Why not |
|---|---|
| Ignore control links whenever two shards are degraded | A lossy machine with two shards would keep its slices |
| Blame a path only if it delivers less than it did while healthy | A loss of 5% is within the noise of the load, and a slow path delivers as much |
| Blame a path only if it stays lossy while idle | Routers do not bypass two degraded shards, so neither becomes idle |
| A count of yields in the slice record | Release 0.7.0 would drop it |

## New flows give way

With the slices in place, flows still broke. Most packets of the peak belong to flows that are seconds old, and nothing refused those while the workers had time.
So a router reports a path on which a queue overflows: 5% of a sample's datagrams are missing, and most echoes take 1.5 times the usual round trip plus 1 ms.
If most routers report that to a congested worker, it lowers its rate of first packets by a fifth every 250 ms, to an eighth at least. The credits then refuse the busiest tenants.

The simulator, with 4 shards that need about 6.5 MB/s each, 16 s of excess and two seeds. Moves and snapshots are from its second second on. These runs precede the test of the round trip.

| Excess; capacity and queue | Moves before | After | Snapshots before | After | Established packets lost before | After |
|---|---|---|---|---|---|---|
| A lost shard; 7 MB/s, 50 ms | 0 | 0 | 64, 73 | 0 | 23% | 22% |
| The same; 9.3 MB/s, 5 ms | 6, 8 | 0 | 41, 46 | 4, 8 | 3.4%, 5.5% | 3.3% |
| New flows; 9 MB/s, 5 ms | 0 | 0 | 97, 102 | 0, 1 | 31% | 5% |
| The same, 200 ms | 14 | 0 | 113, 148 | 11, 28 | 6% | 5% |
| One slice that saturates any shard; 9 MB/s, 5 ms | 52, 71 | 16, all in the first half | 601, 1,447 | 43, 52 | 6% | **12%, 14%** |
| None: two of six shards lose 15% | 4 of 8 within 6 s | 8 | 8, 10 | 11 | 2.3% | 0.4% |

Real processes, with one run each. All were invalid, and the first row's ran beside other work. Its `tbf` limited each of 4 shards to 50 Mbit/s, under half of what the new flows needed after a crash.

| Broken flows; lost packets | Before | The two rules | With the throttle | With timely reports |
|---|---|---|---|---|
| One machine | 16,458; 1.9M | | 724; 654,000 | 347; 159,000 |
| 8 shards on separate machines, at 80% | 575; 2.8M | 3,757; 3.2M | 19; 1.7M | 330; 1.5M, with a period of 1 s |

The 347 are audits of the run's last second, in which the excess still lasted. From the second column on, slices also admit flows during a snapshot, which adds to the load.
The final combination, with the period of 250 ms and the test of the round trip, has not run on separate machines.
Its one local run had half the load, on six shared CPUs with a generator up to 0.9 s late: 978 broken flows, 172,000 lost packets and 8 extra owner changes. It was not traced.

**What failed.**

- A link that was down for a moment ended the verdict, and a congested shard seemed to have room between two reports. Up to 12 slices still moved, until both lasted.
- The flag first travelled in the uplink report, which a shard without slices does not refresh. It then never got its slices back.
- A congested native shard got no failback, so yielded slices stayed on saturated shards for 20 s, and lost packets for 7 s after the excess.
- A router counted a loss only once the worker had finished the round, and the throttle's own queue delayed that. The limit swung between 800 and 7,000 flows/s.
- I scaled the period with `link_health_period`. With 1 s the limit fell too late, and refusals ended 13 s after the excess instead of 6.
- **The first throttle needed no queue, and only half of the routers.** A model tester showed that 7% of random loss made it refuse 89% of new flows, and one lossy router of two up to 60%.
  I had assumed that such shards yield first, which they cannot if all are lossy. `LossWithoutAQueueRefusesNoFlow` and `SlowAndLossyLinkOfOneRouterRefusesNoFlow` have the cases.
- `tbf` with a queue of 40 ms slowed the generator down, so those runs showed no overload.

**The cost.** A slice that fits on no shard now loses its packets in one place, and more of them. A shard that becomes lossy within 5 s after a move keeps its slices for 60 s instead of 5,
if the fault is its uplink's or a second shard is degraded. If established flows alone fill the links, up to 7 of 8 new flows are refused with little gain.

The first of those delays [has since been removed](bug-lossy-shard-keeps-its-slices.md).

## One detour for all routers

At full size, 23 routers sent a slow machine's traffic through the one router that rated it best, and 76,000 packets were lost there. Like a host, a router now compares only three peers, which a hash selects.

## What remains

- On separate machines, full links still broke flows and moved slices with every build. There the throttle starts 3.5 s late, because a path is degraded only after three samples of 1 s.
- Established flows lose about 5% of their packets while the throttle works, because loss is its signal. A policer, a queue under 1 ms and the BGP fabric give no signal.
- With queues of 200 ms and a tenth of spare capacity, the loss ends only 7 s after a shard's return.
- Control traffic shares the queue with packets. A priority for it needs the network's cooperation.
