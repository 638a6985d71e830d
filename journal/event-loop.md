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
