# Lossless failover

**Problem.** A silent crash loses whatever was sent to the owner until it is detected. One lost segment
costs a quiet TCP connection its 200 ms retransmission timeout, however fast the takeover is.

## Replay or not

Local cluster (4 shards, 2 routers), kernel sockets, SIGKILL of one shard, five runs of each variant,
interleaved. The machine was shared, with a load average of 33 to 67 on 32 cores. Replay was disabled
with `failover.replay_ring_bytes=1`. Each figure is the worst gap of any TCP flow in one run, in ms.

| Traffic | With replay | Without | UDP messages lost without |
|---|---|---|---|
| 800 flows, a message every 400 ms | 61, 68, 71, 71, 256 | 213, 215, 216, 216, 294 | 18 to 53 |
| 48 flows, a message every 5 ms | 66, 66, 76, 76, 82 | 67, 74, 75, 84, 84 | 51 to 122 |

With replay no run lost a message. The UDP flows saw 1 to 12 duplicates, and 53 in the run of 256 ms,
in which both routers were themselves descheduled for so long that a healthy shard declared them down.
I measured the second row first, and it showed no gain for TCP: a busy connection repairs the hole as
soon as later segments arrive. Replay matters for request-response traffic and for UDP.

## Where the stall goes

| Part | Time |
|---|---|
| Detection | up to 60 ms, the timeout of 4 x 15 ms |
| Swap in etcd, from the buddy's log | 4 to 22 ms on the busy machine |
| Everything else, in the simulator | under 10 ms is asserted; the swap takes 0.2 ms there |

Detection dominates. With the 5 ms traffic, 3 x 10 ms gave 37 to 54 ms and 3 x 100 ms gave 308 to 327 ms.
I kept 4 x 15 ms. It meets the target of 100 ms, and an idle link is silent for up to 1.5 intervals, so
3 x 10 ms would mistake a scheduling delay of 15 ms for a crash. A heartbeat thread later made 40 ms
safe (failover-stall.md).

## The ring belongs to the link

The starting design has a ring that is replayed "when the route moves". I put it in the link and replay when the
*link goes down*:

- A handoff moves the route while the old owner still relays, so replaying then would only duplicate.
- The bundle counter that authentication needs is also the sequence number, so frames carry none. A
  lookup frame with a 1,400-byte packet has 1 byte to spare.
- A relaying buddy gets the same ring with no code of its own.

A shard that holds a first packet for its buddy delays the cumulative acknowledgment by up to 30 ms. The
starting design says that such a packet must not hold up other acknowledgments, but acknowledging it would lose
it in a crash, and a late acknowledgment delays no packet. The ring's age limit is the general 1 s, not
250 ms, because a backlogged router may take 300 ms to detect a failure.

## What failed

**Replaying to the backup at once.** When an owner is cut from all routers, the first router to notice
replayed to the buddy, the buddy relayed, and the owner sent the output on another link that it still
considered up. The load test found it; the simulator then lost 232 and 236 packets in 2 of 45 cases. A
router now holds the frames for 25 ms or until a new owner announces, and all 45 lose none. My first
regression test passed without the fix: with traffic on every link, all routers notice at the same moment.

**Reporting a lost owner at once in every case.** A router that resumes from a pause reads "I do not hear
you" from each shard in turn, and reported each owner lost to a buddy whose link it had not yet taken down.
Pausing and restarting both routers caused 3 takeovers in the simulator. Such a report now waits one interval.

## Not built

Frames *from* a shard, host or upstream peer are not retained. A router crash therefore loses packets:
with the 5 ms traffic, a gap of 304 to 312 ms for UDP and 413 to 740 ms for TCP. Retaining them would add
a copy to every packet on every hop.
