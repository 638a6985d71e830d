# Credits for first packets

**Problem.** An overload outlived its cause. Six workers on one core carried 10,000 flows/s without loss. After a burst of 5 s and one crash,
239,151 connects failed, 174 admitted flows lost their mappings, and admission had not recovered after 34 s (an invalid run on a busy machine).

Admission was decided behind the worker's only queue. Retransmitted SYNs multiplied the first packets, which displaced SYN-ACKs and quota messages, so
finished work was wasted. A late worker also counted as unhealthy, and each handoff cost a snapshot. The [throttle](shard-overload.md) could only shed
what the worker had already read.

## The design

- First packets have their own queue. A worker reads 32 after all other input, or 4 while other input remains.
- A packet holds a credit while it is in that queue. A tenant may hold no more than remain free, and always 16. In a FIFO, equal holdings are equal rates.
- The worker sets the number of credits to its measured rate times 300 ms, and times 100 ms once a backlog has lasted for a second.
- XDP counts refusals in 64-bit words of tenant and count, which the worker empties. No entry needs deleting, and the counts are exact.
- Starvation is no longer part of health.

| Considered, not built | Why not |
|---|---|
| A token bucket for each tenant | It needs each tenant's demand to compute a fair rate. A window follows the worker without any estimate |
| Dropping all SYNs while the worker lags | It is neither fair nor counted, and drops the retransmitted SYNs of existing sessions |
| One hashed counter for each tenant | A quiet tenant that collides with a flood is refused. With the minimum of two, none of a million ids collides with tenant 1 |
| Credits for every datagram that misses the table | Its session may be on a previous holder or a referral's target. There, the worker takes the credit once it knows |

Recovery needed no mechanism. Snapshots and table removals already do a bounded amount in each iteration, as admission now does, and keepalives
were deleted. While snapshots ran, admission had 53% of the remaining shards' capacity.

## Results

The burst above, on a busy machine. The workers had also become cheaper, so the second run has 1.75 times the load.

| | Valid | Failed connects | Lost mappings | Lost packets of admitted flows | Recovery |
|---|---|---|---|---|---|
| 0.6.0 | No | 239,151 | 174 | 44,752 | None in 34 s |
| After | Yes | 0 | 0 | 0 | 0.1 s |
| After, 1.75 times the load | No | 0 | 0 | 1 | 10.6 s from the crash; the burst and its retransmissions last 10 s |

`test_overload.py`, with 4% of a CPU for each of four workers, in three valid runs:

| | 1 | 2 | 3 |
|---|---|---|---|
| Capacity, flows/s | 5,950 | 5,482 | 6,684 |
| Admitted before the crash | 90% | 99% | 89% |
| Admitted after the recovery, of the three remaining shards' share | 90% | 99% | 90% |
| Broken flows, lost mappings and packets, slices moved from healthy shards | 0 | 0 | 0 |
| First packets that quiet tenants lost outside the fault | 0 | 0 | 0 |
| Time until every slice had a buddy | 3.8 s | 4.3 s | 4.1 s |

Refusals ended within 2 s of the last second in which the load exceeded the capacity. That is 7 s after the burst, because of SYN retransmissions.
Without credits, an earlier version of the test (10% of a CPU) had 26 owner changes instead of 4, and lost 1,938 mappings.

## What failed

- **Credits alone did not protect quiet tenants.** Much of a flow's cost comes a second or more after its admission, so the rate fell up to tenfold with
  the queue full, and everyone's packets aged out. The worker now revokes the credits of the tenants that hold the most once a packet has waited 400 ms.
- **I blamed the same waves for spikes that were the test's.** Admission jumped to six times the capacity for a second. A SIGSTOP for the process is taken by its
  main thread, and took up to a second, probably while that thread was in a system call. Accounting for the used time only added a pause after each spike.
  Signaling the worker itself ended both.
- **Stopping a process starves its etcd client** unless all its threads get a real-time priority. With only the workers', a swap took 9.7 s.
- **A ramp overstates the capacity**, because the closes lag behind it. The test measures a sustained rate.
- **The load generator's SYN-ACKs had no MSS option**, so all of them went to the worker. With it, the same ramp admitted 29,000 flows/s instead of 20,000.
- **One iteration still takes up to 19 ms of CPU time**, because most budgets are for each slice. With a tenth of a CPU or less, that is silence under the
  default timeouts, and slices moved in some runs. The test lengthens two timeouts. A budget for the whole worker would remove the need.
- Clang 14 crashed on a new field of the verdict. Its BPF peephole pass deleted a shift that had other uses, and is now off.

## Full tables

A flow is refused once a table of the owner or the buddy is 15/16 full, which the buddy reports in each ack. The rest is for flows in transit.
The index has twice the buckets, because by calculation one session in 130 found its bucket full in a full table.

A snapshot can still exceed a table. Refusing the buddy's role would leave the slice with one copy, so the worker translates those sessions as before.

Larger records had lowered `SlowBuddyLimitsAdmissionButNotEstablishedFlows` from 19,400 admitted flows to 10,800, and it fell below its minimum of 10,000 with
credits. The log's initial window is now 128 entries instead of 256, so that a slow buddy commits them before their packets expire.

## Broken flows and admissions by an isolated shard

One invalid run of 0.6.0 reported 1,697 broken flows and 6 admissions by an isolated shard. Five runs that cut one CPU-limited shard from all others for 4 s,
under 45,000 flows/s, showed neither. All five were valid and had credits, so they do not explain that run. In one, 8 owner changes followed the cut.

A generator that is 15 s late does report flows as broken that lost no packet. Those now count as `generator_stalled_flow_count`, and make the run invalid.
A flow that got an error, changed its endpoint or lost a retransmission is still broken.

## The figures above omit closes

They were measured while the load tool's hosts sent no close notices (see `host-close-rule.md`, "A key that was too narrow"). With notices, in two runs:

| | Beside other tests | Alone |
|---|---|---|
| Capacity, flows/s | 2,838 | 2,953 |
| Admitted before the crash | 66% | 80% |
| Admitted after the recovery, of the three survivors' share | 84% | 74% |
| First packets that light tenants lost after the recovery | 15 | 0 |
| Refusals over 2 s after the excess | 0 | 7 |
| Failed bounds: broken flows, lost mappings, owner changes | None | None |

[A worker's iteration](iteration-budget.md#the-causes) has the causes and the fixes.

## Refusals by a worker that had time

`peak-dedicated` refused about 2,000 flows as `overload` 2 s after `add_shard`, and `peak-placement-changes` 133. Of the latter, the eight that the report lists arrived
within 2 ms, at the end of a stall of 81 ms. The initial credits were not the cause: a worker starts with all 32,768.

The limit followed the rate of a backlog's first 20 ms. One batch and a stall of 80 ms gave 120 credits, so the packets that had queued elsewhere meanwhile were refused,
by a worker that needed milliseconds for them. The limit now falls only once a backlog has lasted 100 ms besides its longest stall.
`BurstAfterAStallIsNotRefused` has the case.

Waiting 300 ms without tracking stalls was simpler. Three times the capacity then queued 640 ms of work, and the worker had to refuse 3,552 packets itself.

**That did not end the refusals after `add_shard`.** I had assumed that the added shard stalls. `peak-dedicated` with two shards, 30 or 40% of its load and only that event
reproduces them in 15 s of traffic. On a busy machine, the runs without earlier refusals refused 648, 771 and 0 flows before the change, and 72, 172 and 1,528 after it,
1 to 3 s after the event began. In four other runs, of both builds, the workers were saturated for most of the time.

Six further runs of 0833fc19 refused 62 to 381 each, at the same time and at no other.

The run with 1,528 was traced. One worker refused credits for 0.4 s, from 1.1 s after the added shard's start, and no iteration took 55 ms. So it had a lasting backlog, not a stall.
Its cause is unknown. Two candidates:

- The added shard meets thousands of tenants and VMs at once. With a control step in each iteration, a batch of 32 may be fewer than arrive meanwhile.
  These builds took one batch in an iteration.
- A lookup from a stale host's former home borrows a credit. An iteration processes up to 256 of those but returns 8 or 32 credits, so the measured rate is too low.

The simulator shows that each candidate suffices. A new home had iterations of 10 ms for 400 ms, and one tenant's flows:

| Flows in an iteration | 24 | 48 | 64 | 96 |
|---|---|---|---|---|
| Refused, from a current host and equally from a stale one | 0 | 192 | 832 | 2,112 |
| Sessions after 400 ms, current host | 961 | 1,281 | 1,281 | 1,281 |
| The same, stale host | 961 | 1,729 | 1,729 | 1,729 |

Refusals start once the tenant holds 150 ms of batches, although a packet may wait 400 ms. The stale host's packets had not waited at all. In the last real run,
the longest wait of a first packet was 172 ms, which fits; two others had 394 and 411 ms. It was not known which candidate applies to real processes.

Both did. [The bug's entry](bug-added-shard-refuses-flows.md) has the trace, and the rule that replaced the 300 ms.
