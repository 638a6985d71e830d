# A shard beyond saturation

## A flood of new connections

Two shards completed about 350,000 connections/s at best, and 21,000 of 900,000 offered. A light load on established flows lost
14% of its packets meanwhile, because the router shed the whole tenant for a shard that no longer read its input.

If a connection costs C and a refusal r, then k times the best rate leaves (1 - kr/C) / (1 - r/C) of it. A profile gave about
3 us for r and 5.5 us for C, so nothing can remain at twice the rate. Each refused SYN was inserted into the set of
[remembered refusals](refusal-counts.md), logged, and inserted again by the buddy: 23% of the core in two functions alone. The
admitted ones first waited in a full queue of 12,000 packets, which had left the cache.

A slice now counts as saturated once its polls have used their whole admission budget for 250 ms ([since raised](load-rig.md#the-shards-workers)). A burst, or the backlog of a
failover, ends sooner and still has the deep queue. In saturation:

- The waiting tenants share a queue of 512 packets. A tenant below its share loses nothing.
- Other first packets are only counted. That stays exact, because a refusal without a commit counts only if it has no copy.
- A poll admits 64 flows if the input was drained and otherwise 4, so admission gets the time that is left and needs no rate.
- Refusals for a cap or a rate limit take turns from the same budget, because they must be remembered and logged.

`scripts/bench flood`, three alternating runs beside compilers. The four rules were not timed alone.

| | Before | After |
|---|---|---|
| Best rate, connections/s | 343k, 350k, 402k | 369k, 451k, 294k |
| Part of it that completes at twice that rate | 5%, 67%, 15% | 68%, 84%, 75% |
| At three times | 8%, 13%, 3% | 57%, 62%, 92% |
| Established flows' packets lost at three times | 5.7%, 4.9%, 10.1% | under 0.01% twice, 0.04% |
| Median delay of all packets at three times, ms | 85, 11, over 100 | 5.0, 4.9, 5.2 |

A shed SYN then still cost about 0.65 us by the profile. A quarter of that was the placement lookup, which it now skips; that
step was not timed alone. The rest is receiving it, one miss in the flow index, and counting it exactly. Only routers could shed
it for less, and they would need a new signal from the shard.

A unit test found a fault in the first version. A backlog is admitted on a schedule that follows its arrival times, so a period
in which every arrival was shed became a pause in admission. Saturation now turns that pacing off.

## Takeovers on a starved host

Two runs of `scripts/bench overload` on a host that starved its virtual CPUs each had a takeover. Their logs are gone, so a
real-time busy loop played the host, at twice the saturated rate. Each row is one run of 1 to 3 s.

| Stalled CPU | Stall | Takeover |
|---|---|---|
| Both shard workers' | 1 ms of every 2, or 3 of every 4.5 | No |
| Both shard workers', or one's | 50 ms of every 350 | No |
| One worker's | 150 ms of every 550, or 30 of every 60 | No |
| One worker's, with the heartbeat thread on it | 50 ms of every 350 | **Yes** |
| That of the rig's switch, which forwards all that one shard sends | 25 ms of every 325 | No |
| The same | 50 ms of every 350 | **Yes** |

My guess was wrong: I expected an overloaded worker to take its own long iterations for starvation and report its links as
degraded. In these runs a takeover needed one virtual CPU to silence a whole shard for 40 ms.

The switch is the rig's fault: to the routers the shard is cut off, and a takeover is right. The other case was the product's.
The heartbeat thread could run on any CPU, a guest cannot move it from one that the host has stopped, and so it could share the
worker's fate. With `process.cpus`, a node's other threads now avoid those CPUs. Unpinned workers can still meet it by chance.

## A smaller read batch: not kept

One read takes up to 4 MiB, which outgrows the 1 MiB L2 cache. With a limit of 384 KiB, two shards saturated at 1.70M, 1.73M and
1.51M full-size packets/s, against 1.54M, 1.46M and 1.73M in alternating runs. One pair with small packets gave 8.3M against 9.5M.
