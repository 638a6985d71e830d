# The length of a worker's iteration

**Problem.** With 4% of a CPU for each worker, `test_overload.py` admitted 66 to 84% of the capacity, refused quiet tenants, and needed longer
heartbeat and ack timeouts. The limiter gives a worker 0.4 ms in every 10 ms, so the heartbeat timeout of 60 ms is 2.4 ms of CPU time.
The limiter is sound: a worker runs six times within that timeout.

## The trace

Temporary counters recorded the thread's CPU time for each stage of an iteration, and its input by type. The machine was busy with other work.

1. Close notices arrive 1.3 s after their flows. An iteration read 512 of them, and the commit of their barrier sent one datagram for each.
   Iterations took up to 259 ms.
2. After 60 ms XDP reports a stopped worker. The router then sent the slice's traffic to the buddy, which relayed it, and replayed its copies:
   38,000 unusable copies in one run, and three times as many notices as flows.
3. With other input waiting, an iteration took 4 first packets. Admission fell from 3,500 to 450 flows/s.
4. Each of 20 busy tenants may always hold 16 credits, so the one FIFO queue was 430 ms long, also for quiet tenants. Any slowdown took it past 700 ms.
5. After the crash, snapshot chunks waited in the same socket as acks. Learners and buddies missed `ack_timeout`, and each new learner started again.

The guess that hosts' repeated notices were the cause was wrong. They followed from the second step.

## Options

| Tried | Result |
|---|---|
| Smaller batches: 48 records and 24 first packets | A collapse that outlasted the load. Timers took 0.8 ms in each iteration, mostly to retransmit quota messages, whose answers then expired in the queue. 8 owner changes |
| A poll between two inputs every 15 ms | Heartbeats were on time, but the polls left little for input. The socket was read 10 times a second, and recovery took 7 to 10 s |
| **A poll between two inputs every 30 ms, and 5 ms for all slices' timers, in turns** | The longest gap was 60 ms in most runs. Recovery took 5.6 s |
| **A queue of first packets for each tenant, served in turns** | Quiet tenants lose nothing outside the fault |
| A snapshot window that grows four times as fast | Recovery took 10 s or never ended, because more acks were late |
| **Four ack timeouts for a snapshot that makes no progress** | No learner was dropped as slow, but buddies still were. 5.6 s |
| **24 chunks for all snapshots while acks take over a quarter of their timeout** | 3.8 to 4.3 s |
| Notices of several VMs in one datagram | Not built. At peak a host has under one notice a second for each slice |

The budgets are in wall time because a count cannot know how slow the CPU is. The driver reads the clock, and the core gets a predicate.

## Results

With default timeouts:

| | 1 | 2 | 3 |
|---|---|---|---|
| Capacity, flows/s | 3,616 | 3,617 | 3,923 |
| Admitted before the crash | 101% | 103% | 95% |
| Admitted after the recovery, of the survivors' share | 107% | 96% | 98% |
| First packets that quiet tenants lost outside the fault | 0 | 0 | 0 |
| Owner changes | 4 | 4 | 4 |

## The margin

After [the batch loop](batch-loop.md) the test failed in three of four runs on a busy machine. To find what gives way first, single runs had 2.7% of a CPU,
of which polls took about half.

| Change, cumulative | Stopped-worker reports | Result at 2.7% |
|---|---|---|
| None | 130 | Admission fell to 0, and flows broke |
| XDP's heartbeat at the start of a poll; a poll after 24 ms, also before first packets; flushes of 16 frames; replayed notices dropped | 1 | The swap took 3.5 s and leases expired, so flows still broke |
| Several mailbox tasks in an iteration | Not counted | The swap took 0.3 s and no flow broke. One more slice moved, and refusals never ended |
| Input gets 8 ms after a long poll | 9 | No flow broke and no healthy slice moved. Recovery took 13 s, and quiet tenants lost first packets |

So 2.7% is still beyond what meets every limit. At 4%, three runs then admitted 98 to 127% of the measured capacity, and recovered in 2.6 to 3.0 s.

## The causes

Those budgets did not hold: the test then failed five times in five, and at 2.5% the workers collapsed at 200 flows/s. This time `perf` sampled the starved workers,
and temporary counters recorded their messages and the gaps between polls. Compilers kept the machine's load average at 40 to 170 throughout, which is a hard case.

| A worker's 40 ms of CPU time in a second, before | Share |
|---|---|
| The limiter's SIGSTOP, which wakes every thread of the process | 15% |
| Control steps, 35 a second | 12% |
| Link datagrams, at 40 us each with cold caches | 12% |
| Probes to 20 hosts, and their echoes | 11% |
| Mailbox tasks, interrupts and link input | 10% |
| Flows | 40% |

So the margin was thin, but the collapses came from five feedback loops and one fault of the test. Retransmitted log segments, which I suspected, were 15 to 30 a second.

| Cause | Evidence | Change |
|---|---|---|
| Polls between inputs kept heartbeats on time, but left the sockets unread beyond `ack_timeout`. A gap over 60 ms still moved routes and replayed copies | 43 to 53% of the time in polls; snapshots without a fault | They are gone. A worker that is repeatedly late multiplies its heartbeat timeout by up to 4, tells its peers and XDP, and probes hosts that much less often |
| **The limiter** stopped and woke about 15 threads a shard, which ran before the worker in its 0.4 ms | Workers got 11 to 14 ms a second instead of 40, with gaps of 1 s | It stops only the workers, with ptrace |
| An expired first packet took a slot of a batch. The packet that took its credit then waited as long | 150 packets read and none admitted, each second for 6 s | Expired packets count against no batch |
| The credits fell by 4 in an iteration, or returned to their maximum when revocations emptied the queue | The worker read and revoked 4,000 packets a second | They fall by what it discards |
| A new owner repeated its quota reports to 15 slices in every iteration | 760 messages a second | The interval is at least twice the log's round trip |
| Repeated close notices stood before quota messages in one queue | Quiet tenants were refused for 2 to 3 s after every slice had a buddy | A worker that is late while it reads that queue skips the notices in it |

A late worker also postpones the optional return to its preferred buddy.
The slices' timers still end after one heartbeat interval. The flush after 16 datagrams and the third of the time for input are gone.

| Tried or considered | Why not |
|---|---|
| A longer timeout after one late poll | One stall of 15 ms would double the detection time of a failure in the next second |
| A longer timeout while the `kOverloaded` flag is set | A backlog of 2 ms sets it, also on a fast worker during a snapshot |
| 16 first packets instead of 8 beside a backlog | No better in two runs at 2.5% |
| Pacing all quota messages by the round trip | It also delayed first transmissions, and stretched a new ledger's wait for silent slices from 0.2 to 3.2 s |

The price: a pause or hang of a worker that was already late is noticed after up to 240 ms instead of 60. XDP translates meanwhile, and a process's exit is still noticed at once.

## Results, and the limit

**The test is still an expected failure.** All runs had a load average of 55 to 216 on 32 vCPUs, and none had an idle machine. The rows differ in the machine's load, so they are no ratios.

| `test_overload.py` | Capacity, flows/s | Passed | Failures |
|---|---|---|---|
| 4%, load 65 to 170, steal mostly under 1 CPU | 4,000 to 5,400 | 8 of 11 | Only the 80%: 70 and 72% after the recovery, 79.9% before the crash |
| 4%, later, load 85 to 160, steal up to 3.8 CPUs | 2,400 to 4,700 | 5 of 21 | Also late recoveries, quiet tenants' packets, late refusals, and at least four runs in which healthy slices moved |
| 4%, the new product under the SIGSTOP limiter, at that later load | 280 to 440 | 0 of 3 | A collapse, with broken flows in two |
| 2.5% | 1,100 to 2,100 | 0 of 12 | Recovery, lost packets, and at times broken flows |

**So much of the gain beside other load is the limiter's.** The first change alone, under SIGSTOP, gave one run that missed only the recovery time, and one collapse.

- After the crash the survivors admit about 87% of their share, because each has 11 slices instead of 8. Two runs' capacities differ by up to 15% here, which exceeds the 7 points that leaves.
- Slices moved under 3.4 CPUs of steal, and three times with little. In one of those, all workers were silent for about 1 s together. That was not traced. The limiter's debt has no bound,
  so 20 ms of another process's softirqs on a worker's thread would stop it for 0.5 s.
- A second cluster that measured the capacity in the same seconds passed two of eight runs. Where `shardnat load` pins workers, both clusters share the CPUs. It was not kept.
- Control steps (14%), link datagrams (11%) and status requests (5%) remain. A control step visits every slice, and any quota or activity message starts one. A deadline for each slice is the next step.
- At 2.5% on that machine, the shard that took over admits under 10 flows/s for each tenant, and a quiet one offers 7.5.

## Each failure's cause

Temporary code logged the stages of every iteration over 55 ms, the limiter's overshoots, and each refusal of a quiet tenant. Compilers kept the load average
at 60 to 170, and **no run had an idle machine**. The same 4% of a CPU then gave 1,200 to 5,700 flows/s.

| Failure | Whose | Evidence | State |
|---|---|---|---|
| Routes moved. The checker reports that as a recovery of 7 to 15 s | The product's | One read of a link socket took 200 to 490 ms. A profile shows tables that offers create, and snapshot chunks. Links then went down, learners were dropped, and new offers followed | Fixed: the worker sends heartbeats every 30 ms of such a read |
| A worker was silent for 240 or 285 ms | The rig's | The limiter woke late, the worker used 7.5 or 10.5 ms, and was stopped for 25 times that | Fixed: it repays all beyond 4 quotas at a quarter of a quota in each period |
| Flows broke in the last 0.2 s of a run | The rig's | Their first audit packet left in the run's last millisecond | Fixed: it leaves 100 ms before the end at the latest |
| Under 80% was admitted | Mostly the rig's | The machine's speed changed between the test's two runs: 53 to 188% were admitted before the crash | Open |
| A late status sample shows an unprotected slice, although no link failed and no buddy changed | The product's | By elimination an ack was overdue. Iterations take about 100 ms, and an ack needs one of each worker | Open |
| Quiet tenants lose first packets for seconds after the recovery, and connects failed in three of the five runs under 2,100 flows/s | The product's | Their packets wait over 400 ms for their turns among 30 tenants, and their credits are revoked | Open |

| Build | Runs | With more than the crash's 4 route changes | The most |
|---|---|---|---|
| Before | 7 | 5 | 44 |
| A whole poll after 60 ms of one read | 2 | 1 | 20 |
| Heartbeats that also ended the worker's lateness, and the limiter's repayment | 1 | 1 | 20 |
| The same, but the worker stays late | 12 | 1 | 12 |

The runs did not alternate, and the last row's machine was the busiest. The poll failed as it had before: it kept the sockets unread for over 300 ms, and the worker
itself then took its router and its peers for silent. The heartbeats judge nobody.

**What stands in the way.** The test remains an expected failure, because ten runs on an idle machine are missing, and 2 of the last 12 passed on this one. No healthy slice changed its owner in those.

- An owner counts its own delay against its buddy. `IsAckOverdue()` should measure from the flush to the last read of the socket.
- An offer creates a slice with two tables, of which a learner uses one. Creating and destroying them took 9% of the workers' time after the crash, without page faults.
- The test takes the excess to end when the offered load, with retransmitted SYNs, falls below half of the capacity. That is about 7 s after the burst.

## With admission during a snapshot

Seven runs on six shared CPUs, at capacities of 3,400 to 5,700 flows/s, moved no healthy slice and broke no flow. None met every bound. Four reported an unprotected slice for 9 to 14 s.
In the one that was read, every slice had a new buddy after 4 s, and four connects of quiet tenants failed. Before the crash, the first three admitted 55% to 98% of the measured capacity.

Serving a tenant with an empty queue before the busy ones, as RFC 8290 does, was not kept. In four alternating pairs, quiet tenants lost 97 to 201 first packets with it, and 106 to 467 without.
The causes above remain, and so does the expected failure.

The slow recovery came partly from [the time that a backlog of first packets gets in a long iteration](bug-added-shard-refuses-flows.md), which a starved worker needs for acks and snapshots. An iteration of over 20 ms now takes one batch again.
Six clusters ran at once, each on five CPUs of its own:

| | Runs | Every slice is protected after, s | Runs with a failed connect | Runs that met the workload's bounds |
|---|---|---|---|---|
| Without that limit | 6 | 6.4 to 15.0, median 12.8 | 2 | 0 |
| With it | 12 | 2.2 to 12.1, median 5.3 | 0 | 7 |

## Tests with a certain result

With the partial buddy [off](bug-paused-replica-loses-a-slice.md), ten runs of ten met every bound of the workload at 4% of a CPU. Each had three CPUs, beside compilers.
The calibrated test passed two of six. Three admitted 75% to 79.8% of the capacity before the crash, against 80%, and one refused five packets too late. No run used the SIGSTOP limiter, which had collapsed in three of three.

An expected failure that sometimes passes can be strict about nothing, so the test became three:

| Test | Checks |
|---|---|
| `test_three_times_the_capacity_and_a_crash_break_no_flow` | At 4%, the bounds that have always held. It has no mark |
| `test_starved_workers_keep_their_slices_and_admit_quiet_tenants` | At 1.5%, all bounds of the workload, as a strict expected failure. Three runs had 6 to 14 owner changes instead of 4, and admitted almost nothing |
| `measure_overload.py` | The former test with all its limits, by hand |
