# A pause and a machine's loss lost a slice

**Found by** the checker of the [partial buddy](admission-during-a-snapshot.md), who recorded it as a cost, and by a benchmark run on a starved hypervisor that broke 575,483 flows.

## How it showed

That run's logs were not traced. A smaller one had 4 shards on six CPUs, 220,000 sessions and 2,800 new flows/s. Seven machines were lost, 8 s apart, and each shard paused for 30 to 250 ms about once a second.

| Three schedules, one run each | Broken flows | Reset slices | Refused packets |
|---|---|---|---|
| With a partial buddy | **39,693**, 0, 0 | **3**, 0, 0 | 1,588, 4, 2,219 |
| The same build without it | 0, 0, 0 | 0 | 822, 6, 861 |
| Release 0.7.0 | 0, 0, 0 | 0 | 3,113, 1,335, 2,635 |

The failed run has the large one's signs: lost mappings, and a stall that lasts to the end. Each run with the setting recorded about 500 partial buddies.

## Cause

Shard-1 paused, and shard-3 took a slice over. After 20 ms it recorded shard-2 as a partial buddy, which excluded shard-1. Shard-1 resumed 31 ms later with every session, and was no replica any more.
Shard-3 then lost its machine before the snapshot's end, and the slice was reset. Release 0.7.0 still had shard-1 in the record.

## Fix

`failover.admit_during_snapshot` is off by default. No rule keeps both the early admission and the flows, because a paused machine and a lost one look alike:

| Considered | Why not |
|---|---|
| Let the former buddy take over | It lacks the flows that were admitted since, and would give their ports to others |
| Let it complete the partial buddy's table | That merges two tables without their owner. The partial one does not know which of the other's sessions were deleted, and the former buddy does not know which were committed |
| Keep the log, and give the role back when it returns | The owner can be lost during the pause |
| Record a partial buddy only if the old table is known to be gone | That takes a reboot, which outlasts the snapshot |
| Wait longer before the exclusion | Any pause between that wait and the snapshot's end still loses the slice |

It also ends a fault of the rolling upgrade: a router of 0.7.0 prefers a partial buddy to a stopped owner.

**What it costs.** First packets wait for the snapshot again. In [three or four runs each](cost-of-the-fixes-0.8.0.md#failover-with-the-default-settings), 2M sessions on one worker refused 152,000 to 250,000 packets instead of none, and first packets waited up to 890 ms instead of 271 to 474.
At peak the longest wait was 313 to 382 ms instead of 142 to 158, and nothing was refused. Release 0.7.0 waited 322 to 354 ms at peak, and 885 ms with 2M sessions.
`OpenFaultIssuesTest.FlowIsAdmittedDuringASlowSnapshot` is an expected failure again.

## A slow snapshot that the partial buddy hid

`SlowNetworkTest.SliceGetsABuddyWithItsFirstSnapshot` then took 1.63 s against its bound of 1.5. The minimum round trip came only from segments that were acked in order and sent once, and with 30 ms of jitter the first round had none.
It was thus 0, so every late segment counted as lost, and the window fell from 62 to 11 and grew by a quarter in each round. An ack names its latest transmission, which now gives the sample. The snapshot takes 0.5 s instead of 1.3.

## Tests

`PausedReplicaTest` loses the other machine during and after a pause of the owner or the buddy. Two of five seeds with slow snapshots run the default, and the partial buddy's scenarios set the switch.
