# A saturated worker broke established flows

**Found by** a model developer who traced a [collapse under load](bug-generator-sustains-its-overload.md), with a workload that saturates the shards and not the generator.
In `shard-overload.toml`, established TCP flows stalled for over 15 s, and busy UDP flows expired and got other ports.

**Cause.** The fast path needs no worker for these flows. But a worker whose queue overflows loses its peers' answers, and took that for their fault:

- Lost path echoes made hosts seem lossy. It then relayed all their replies, through its own full queue.
- Two lost reachability answers moved a session from the fast path to the same queue.
- A session whose packets were lost there seemed idle, and expired.

**Fix.** A worker that has not drained its input for 100 ms is *saturated*. Its unanswered path probes do not count, and it records an
outage. That delays expiry, and a reachability query does not count if an outage followed the previous one.

| `shard-overload.toml`, 14 cores | Valid | Broken flows | Lost mappings | Longest stall of a probe |
|---|---|---|---|---|
| 0.5.0 | No, probes 25 ms late | 69 | 7,995 | 3,363 ms |
| Before | Yes | 102 | 18,921 | 4,900 ms |
| After | No, a probe 20.3 ms late | 0 | 0 | 20 ms |
| After | Yes | 0 | 0 | 20 ms |

Both runs after the fix still lost 123,000 packets of admitted flows, against 404,000. Each example in the first one's report is a SYN-ACK.
With two shards left, first packets were lost for 14 to 15 s after the burst.

| Other signals | Why not |
|---|---|
| The counter `worker_queue_full` | Without XDP the socket drops the packets |
| The links' overload, a backlog of 2 ms | Ordinary bursts reach it, and would delay every expiry |
| The admission throttle's saturation | It lasts for a whole flood of new flows, even while the worker drains its input and loses nothing |

**Cost.** A cut between a saturated shard and a host is not bypassed until the saturation ends. Idle sessions last up to `timeouts.outage_extension` longer.

**Tests.** `SaturatedWorkerTest`. Removing any of the three parts fails at least one of its tests.

## A relay outlasted its cut

**Found by** a model tester. After a 1 s cut between a shard and a host had healed, 50 to 64% of the replies were lost for as long as the load lasted.

**Cause.** The first fix sent no probes while saturated. The relayed replies saturated the worker, so no direct echo could end the relay.

**Fix.** A saturated worker probes as usual, and an echo counts as usual. Silence counts as a loss only if the worker was saturated neither at that probe
nor at the next. A relay that fails during the saturation is still not replaced until it ends.

**Tests.** `HostMonitorTest`: `DirectEchoEndsRelayOfSaturatedWorker`, `EchoesThatSaturatedWorkerLosesKeepNoPathLossy` and `RepeatedSaturationStartsNoRelay`.

## A new cut was not bypassed

**Found by** a model developer, as the cost of both fixes above. A host behind a new cut or a failed relay got no reply until the saturation ended.

**Fix.** Silence still proves nothing, but a comparison does. After two silent probes, a saturated worker also probes through candidates. It changes the path once
they have brought 20 echoes and the selected path none. That takes about 1.3 s with few hosts. A host that answers on no path keeps its ordinary probe interval, and does not count as dead.

**Tests.** `SaturatedWorkerTest.NewCutToAHostIsBypassed`, and `HostMonitorTest`: `SaturatedWorkerFindsAndReplacesARelay` and `RandomLossOfASaturatedWorkerStartsNoRelay`.

## Recovery of admission

Refused connects retry for 7 s, so a burst's load outlasts it. Each row is a variant of that workload without the crash, whose burst lasts 8 s.

| Workers | Flows/s before, and in the burst | Code | First packets were lost after the burst for |
|---|---|---|---|
| 3, each on its own core | 15,000; 105,000 | Before | 3 s |
| 3 on one core | 8,000; 64,000 | Before | 11 s |
| 3 on one core, which is 99% busy without the burst | 15,000; 60,000 | Before | The remaining 24 s, twice |
| | | After | 19 s, and 2 s more later |
| 8 on one core | 4,000; 40,000 | 0.5.0 | The remaining 24 s. 5 flows broke |
| | | Before, after | 13 s and 12 s, and then again for the last 10 s. No flow broke |

**Not fixed.** Saturated workers that share a core are stalled for most of the time, so their health falls and they hand slices to each other. Handoffs then
time out and become takeovers, whose snapshots prolong the overload. I first suspected one unbounded step in an iteration, but the longest of 23,768
took 22 ms of CPU time, and no step dominated the longest ones. Workers with their own cores moved no slice.

### Attempts to keep the slices in place

Eight workers on one core, with 5,000 flows/s and 41,000 in the burst. The machine was busy, and several runs lost packets even before the burst.

| Code | Handoffs; takeovers | Failed connects |
|---|---|---|
| Unchanged, twice | 78; 64 and 82; 26 | 239k and 220k |
| No worker counts as starved | 45; 53 | 282k |
| For 2 s after a saturation, a worker ignores its starvation and its degraded links, twice | 42; 26 and 59; 5 | 366k and 260k |
| For comparison, every worker always reports full health and no degraded link | 0; 0 | 109k |

So the moves probably do harm, but neither rule prevents them. The second postponed most of them until the saturation had ended.
It would also keep a slice on a worker that only a neighboring process starves. Both were dropped. No flow broke in any run.
`SaturatedWorkerTest.WorkersThatShareACoreMoveNoSlice` is expected to fail.

### A failover over the sizing

A router replays all unconfirmed packets at once, and those that the buddy's queue cannot hold have no second copy.
`SaturatedWorkerTest.ReplayThatExceedsTheBuddysQueueLosesNoPacket` shows this one way to lose packets there, and is expected to fail.

A prototype paced the router's replayed and held datagrams. With 10, 100 and 1,000 us between two, that test still lost packets, and from 2 ms on it lost none.
But at 2 ms, `FailoverTest.FullShardCrashesUnderTrafficAndLosesNoPacket` lost packets, so it was dropped. The right rate depends on the buddy's free queue space, which no message reports.

A later run of `shard-overload.toml` on only 8 cores of a busy machine was invalid, with a generator 4.3 s behind, and reported 1,029 lost mappings.
A second such run reported 563, and one on 14 cores none. I suspected that the buddy lacked these sessions. But that second run counted no `inbound_without_session`, no broken flow, and 831,000 `worker_queue_full`.
Its eight examples were admitted 0.3 s before the crash, and ended with the timeout of an opening connection. So they are connects whose SYN-ACKs were all lost in the full queue, which the checker cannot tell from a missing session.

## Open: peak load on a contended machine

**Found by** a model developer, with the peak workloads on 32 vCPUs that ran nothing else, but waited 256 to 346 s for their host in each of three runs of 130 s.

| Workload | Code | Result |
|---|---|---|
| `peak-all-faults.toml` | 1636b03 | Invalid, with probes 0.9 s late. Connects failed from 2 s before the first fault. 1,697 broken flows, 360 lost mappings, a stall of 15.7 s, and 6 isolated admissions. No misdelivery, double binding or early port reuse |
| `peak-machine-losses.toml` | 1636b03 | Losses grew from the third crash on and never ended: 36M packets. Its check was stopped |
| The same, its first four crashes | 1636b03 | 58,000 packets lost or refused, 2 of them of admitted flows. No broken flow or lost mapping |
| | d7c7c49 | 82,000 packets; the check was stopped |
| | 0.5.0, with its own generator | 7.4M packets; the check was stopped |

Each row is one run, so they show no regression but prove no gain. The first counted 12M `worker_queue_full`, 41,000 `outbound_without_session` and no `inbound_without_session`.
Its examples of lost mappings are on two hosts, which suggests replies relayed through a saturated worker. All six isolated admissions are DNS flows, which may have reused the tuple of a session whose expiry the saturation had delayed.
Neither guess was checked, and no fix was tried.
