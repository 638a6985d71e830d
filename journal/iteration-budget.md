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
