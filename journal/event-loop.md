# The event loop: stalls, priority and batching

Figures are from a 32-vCPU AMD EPYC VM with nothing else running, unless stated.

## A stall must not look like a peer's silence

A process can be stopped between any two instructions, for example after `epoll_wait` has reported no
input and before the clock is read. The core would then see a late time with empty sockets and suspect all
its peers. So the loop records the time *before* it asks for readiness, and reports its inputs as drained
only if that time is under 8 ms old. After a sleep of over 4 ms it asks again without sleeping, which costs
one system call on a node that is idle anyway. Packets get the time *after* their read, so a lease is never
checked against a time before a stall.

## Priority

With compilers running beside a local cluster, workers stalled for 20 to 150 ms although they ran at nice
-10. With `kernel.sched_autogroup_enabled`, each session is a scheduling group of equal weight, and a
thread's nice value counts only inside its group. A node that leads its session now sets the group's weight
too. `SCHED_RR` is a setting and not the default: at peak the workers are 96% busy, and real-time throttling
then added stalls of 50 ms.

## Expiry in bursts

Sessions expire on a 100 ms tick, and each tick's deletes ran back to back on the owner and then on its
buddy. Each step was bounded, but the steps did not leave room for packets. A pass now advances with the
clock, in steps 1 ms apart. Three alternating runs:

| p99 delay, ms | In one burst | Spread over the tick |
|---|---|---|
| 100,000 connections/s on two shards | 5.4, 3.2, 2.5 | 0.96, 1.33, 0.89 |
| 200,000 connections/s on two shards | 12.7, 13.7, 11.6 | 1.96, 2.52, 1.28 |
| First packet at peak | 1.58, 1.36, 1.24 | 1.21, 1.37, 1.12 |

The guess that these bursts explained the whole excess over 1 ms at peak was wrong.

## A timeout for each sleep

A timeout that is shorter than the kernel's 4 ms tick programs the CPU's timer when the thread sleeps and
again when input wakes it. Both trap to the hypervisor. Two threads that exchange one datagram, beside
compilers:

| Timeout of `epoll_pwait2` | CPU time per wakeup, us |
|---|---|
| None | 33, 25, 29 |
| 1 ms | 43, 39, 40 |
| 15 ms | 35, 30, 29 |

The loop now keeps one `timerfd`, and sets it only when it has expired or a deadline moves earlier. A deadline
that moves later causes one needless wakeup. In `tier_mixed` at 200,000 packets/s, packets per CPU-second went
from 147k, 160k, 155k to 168k, 175k, 152k in alternating runs, so the gain is near the noise.

## Adaptive batching: tried and removed

A profile of `workloads/peak.toml` showed a third of a worker's CPU going to wakeups: 21% to waking the
receiver from within `sendmmsg`, and 12% to its own sleep and return. The guess was that sleeping on a timer
while input is dense would recover most of that. After 8 consecutive short waits, the loop read its input
once per 100 us. Commit 50db898 has it.

| Peak without faults, 8 s, three alternating runs | Without | With |
|---|---|---|
| Packets per shard CPU-second | 91k, 94k, 91k | 101k, 103k, 102k |
| Packets per router CPU-second | 89k, 90k, 89k | 91k, 91k, 92k |
| Packets per CPU-second of all roles | 36.8k, 37.1k, 36.8k | 38.5k, 38.7k, 39.0k |
| First packet p50, ms | 0.60, 0.79, 0.62 | 0.90, 0.95, 0.89 |
| First packet p99, ms | 1.32, 3.71, 1.31 | 1.87, 4.57, 1.72 |

It saved 4 to 6% and cost 0.3 ms on a first packet, which crosses five workers. A busy worker already
batches by itself, because input accumulates during its iteration. That also means that CPU time below
saturation says little: a shard is 96% busy at 87,000 packets/s and at ten times that rate.

## Which input wakes a worker

A nearly idle worker made 1,200 iterations a second and used 8% of a CPU on a busy machine. Each isolated input cost up to three: its own, a second read
of the queue after 1 ms, and a control step within 2 ms. The second read also covered a lost wakeup, by delaying that packet for 1 ms.

- The worker marks itself as sleeping after its last read. XDP tests that mark after it has submitted a record, and wakes the worker with a discarded record. No wakeup is lost,
  and a running worker gets none.
- Echoes, hellos and close notices wait for the next iteration, at most a heartbeat. So does the control step.
- A first packet within 200 us of another, whose Create is in flight, waits for that ack or for a later packet.
- The scan for deliveries takes half of the hosts' probe interval, which is 375 ms instead of 100 with 2,000 hosts.

**The gain is not measured on an idle machine.** One local pair of runs had three shards at the peak's 6,000 flows/s each, on four saturated CPUs. It gave 82,000 and then 98,000 packets
per shard CPU-second, but included cheaper sends, and the worker still made 7,000 iterations a second.

At that rate the limit is the exchange with the buddy. Shares of a worker's 390 ms a second, before these changes:

| Sending link datagrams | Sleeping and waking | Reading the socket | Sending SYNs and close acks | Probes and hellos | Control steps | Sessions and notices |
|---|---|---|---|---|---|---|
| 27% | 14% | 3% | 8% | 7% | 8% | About 25% |

A batch of Creates costs three datagrams and four wakeups. A send takes 14 us here, including the receiver's kernel. Halving that needs batches over 500 us apart, which leaves
no room under a first-packet p99 of 1 ms.

| Considered, not built | Why not |
|---|---|
| Defer the commit notice until the next Create, and pass earlier replies to the worker | About 14% at most. With a near server every SYN-ACK would need the worker |
| Queue commit notices for the buddy without a wakeup | About 9%. A reply that a router reroutes before the buddy's next iteration would wait for the takeover |
| Fewer probes with 250 hosts | Their 2,000 a second are close to the 2,700 of 2,000 hosts, where a longer interval would exceed TCP's third retransmission |
| Cancel the retransmission timer after each ack | Two more system calls for each batch, to save at most 500 wakeups a second |
