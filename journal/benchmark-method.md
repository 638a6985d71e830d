# Measuring fairly over veth

The shard cases and the layout of CPUs below belong to the user-space data path. [tier-cost.md](tier-cost.md) has the later changes to the rig.

A veth runs the receiver's stack on the sender's CPU, and passes socket buffers where a NIC passes frames.
Both would move cost between the generator and the gateway.

- **Receive processing** runs in NAPI threads that are pinned to the CPU that should pay for it.
- **Frames.** The generator sends through a second veth pair whose XDP program redirects to the gateway. The
  peer then builds its socket buffers and AF_XDP needs none, as on a NIC.

## Mistakes on the way

- Interrupt moderation (`gro_flush_timeout`) on every device gave the peer a median delay of 2 ms at 4,000
  packets/s, because GRO then holds packets for up to a timer tick. The same mistake on the router's side of
  the shard links later gave shards a p99 of 2 to 4 ms at any rate. Moderation is now used only where XDP
  takes the packets.
- Generators that flushed after every packet sent a shard nearly empty bundles. They now flush every 100 us,
  and that wait counts as delay.
- The router and two shards on one core met the delay limit only up to 20,000 to 60,000 packets/s, although
  they saturated at 190,000. The router now has one core and the shards share another; both are charged.
- New flows were first rated per CPU-second. A worker is nearly always busy far below saturation, so that
  gave 24,000 at an offered 50,000 and 48,000 at 100,000. The case now reports the highest rate per core.

## Tuning the peer

It has no tracking of the tunnel's own packets, no checksum verification or events in conntrack, liberal TCP
tracking, and unique inside addresses, so it needs no zones. conntrackd gets two events per connection and
keeps replicas in its cheaper external cache. In `tier_mixed` it does not replicate at all.

Turning GRO off needs an XDP program on a veth. At 125,000 packets/s on a busy machine, six alternating
trials gave these thousands of packets per CPU-second. The differences are within the noise, so GRO stays on.

| | Median | Range |
|---|---|---|
| GRO | 190 | 166 to 220 |
| No GRO | 209 | 162 to 233 |
| No GRO, 100 us moderation | 199 | 166 to 220 |
| No GRO, 250 us moderation | 214 | 143 to 233 |

## The next hop polls for both sides

The peer's output was polled every 20 us, but each train from a shard woke a NAPI thread on a halted CPU. That took 4 to 10%
of the shard's core, and a NIC has no such cost. Moderation on the router's own device makes GRO hold datagrams, so a
forwarding namespace without sockets now polls instead. In one comparison at 1,000,000 full-size packets/s, the median p99 of nine
short trials fell from 12 ms to 0.82 ms; at 800,000 it fell from 0.84 to 0.73 ms. This part of the gain in the shard cases is
not the product's.

The search for the saturated rate now takes steps of 15% instead of 40%, which also finds higher rates for both sides.

## CPU time

`/proc/stat` can count an interrupt on an idle CPU as idle time, which would favor whichever side works in interrupts.
CPU time is now what a spinner on each measured CPU loses. On a quiet 4-vCPU VM, in cores:

| Load | Reference | Spinner |
|---|---|---|
| None | 0 | 0.019 to 0.038 |
| A thread that is busy for a part of each millisecond (its own CPU clock) | 0.11, 0.48, 0.86 | 0.14, 0.50, 0.87 |
| 20,000 datagrams/s steered to an idle CPU by RPS (`/proc/stat`) | 0.02 to 0.08 in three runs, and 0.22 to 0.36 in three others | 0.18 to 0.26 in all six |

The idle cost is timer ticks and the hypervisor. It is not subtracted, so a side with two measured CPUs pays it twice.

`SCHED_IDLE` alone failed. With autogroups it ranks a thread only within its session, and a `SCHED_BATCH` thread, such as the
NAPI threads that do all of the peer's work, then waited 3 to 7 ms at p99 for the spinner. No rate would have met the 1 ms limit.
A normal thread did not show this. In a cgroup with `cpu.idle` the wait is 0.1 ms, which includes 0.05 ms of timer slack.
