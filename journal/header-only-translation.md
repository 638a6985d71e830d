# Sending shards only headers

## Problem

`tier_mixed` was 0.41 times the peer. The profile in [router-edges.md](router-edges.md) had no large item: each
payload was copied about ten times and authenticated five times, and the peer reads only headers. Four of the
MACs and most of the copies were between router and shard, which never reads a payload.

## Options

| Option | Result |
|---|---|
| Hosts straight to shards | Built: 1.5x, without the fence and the replay ([router-edges.md](router-edges.md)). |
| Shards send upstream themselves | Not built. It saves one pass for half of the packets, and no fence stops a deposed owner. |
| Plain forwarding in the router's XDP program | Not built. It can neither verify a host's GMAC nor keep a copy for the replay, and the shard would receive lone datagrams, so the expensive pass only moves. |
| A flow cache in the router's XDP program | Not built. It needs the same MACs, a second translator, and flow state in routers. |
| **The router keeps the payload (chosen)** | The fence, the replay and the one translator stay. A stub of about 70 bytes replaces a mean packet of 871. |

Three alternating runs, saturated, beside compilers:

| Stubs | Best packets per CPU-second | The shards' us per packet, at 360,000 packets/s offered |
|---|---|---|
| None (`payload_store_bytes = 0`) | 203k, 214k, 199k | 1.87, 1.36, 1.74 |
| Outbound only | 203k, 242k, 156k | 1.40, 1.08, 1.86 |
| Both directions | 243k, 200k, 216k | 0.82, 1.52, 1.07 |

**We expected 2x from this and got about 10%.** The shards' time fell by a third, but the router's hardly changed:
a copy or MAC of a payload that is already in the cache is cheap, and the cache misses stay. The larger gains were
elsewhere. A network that limits datagrams carries far more packets ([scale.md](scale.md)), and one stub can stand
for a 64 KB segment.

On a quiet machine and within the limit on delay, stubs for replies made no measurable difference: 117k, 117k and 142k
packets per CPU-second with them, and 163k, 116k and 84k without.

## What it forced

- **A stub must return to the worker that has its payload.** Outbound frames already named their ingress. A reply
  arrives at any router, and the shard used to send it to a router of the VM's host. With a stub, the first router
  would have to pass the whole packet to that one, which is a pass more instead of a pass less. So replies are
  stubs only where every host links to every router worker. That costs each worker 20 datagrams/s per host, so by
  default it ends at 8 workers. `tier_mixed` has one router, and so shows the better case.
- **Small packets must take the path of the large ones.** Otherwise a FIN overtakes the data before it. In a full
  mesh every reply returns through its ingress.
- **A ticket is a capability.** A host could end a truncated packet with a guessed ticket, and get another tenant's
  payload sent to its own server. Routers drop truncated packets from the edge, and a ticket has a 64-bit serial
  with a random start.
- **No message releases the payload of a dropped stub.** A deposed owner that lacks a session would release a
  payload that the replay still needs. Slots expire instead, and a full store means whole packets.
- A failover in the simulator took 103 ms, because the router's pause of 25 ms and the buddy's wait of 17 ms before
  it relays, which have one purpose, ran one after the other. The buddy's wait was removed.

## Wrong guesses

- The first profile charged 860 ns per packet to storing a payload, which we blamed on TLB misses. The cause was
  that GCC 12 compiles `std::ranges::copy` from `const uint8_t` to a byte loop.
- None of these changed the rate beyond the noise of about 10%, each tried alone beside compilers: huge pages for
  the whole heap; transmitting every 32 frames, while they are in the cache; `SCHED_BATCH` for the workers; no
  interrupt moderation. Nor did prefetching the next transmit frame, added to the early transmission.
- A batch interval of 200 us in the router gave 153k instead of 129k packets per CPU-second at 200,000 packets/s,
  and a median delay of 1.2 ms instead of 0.7, which is over the limit.
- With the router and both shards on one core there are no interprocessor interrupts. The saturated rate per core
  was the same (196k and 195k), and the delay higher.

## The limit on delay

Saturated, and counting only the busy part of the shards' core, the tier is about as cheap as the peer.
But a rate counts only with a p99 delay under 1 ms, which ends
at about half of the saturated rate. There the batches are small, and wakeups double the cost: one costs 25 to 40 us
of CPU time in this virtual machine. Two runs each, at 200,000 packets/s beside compilers:

| Change | Packets per CPU-second | Median delay, ms | p99, ms |
|---|---|---|---|
| None | 143k, 156k | 0.74, 0.61 | 5.4, 5.1 |
| Workers poll for 200 us, with `sched_yield`, before they sleep | 102k, 100k | 0.50, 0.34 | 2.0, 1.2 |
| None, a minute later | 158k, 153k | 0.51, 0.53 | 1.3, 1.5 |
| Receive processing preempts the router, as a softirq would | 158k, 153k | 0.47, 0.72 | 2.5, 12.1 |
| No new flows, to see whether they are the tail | 175k, 171k | 0.53, 0.58 | 1.4, 1.7 |

Polling shortens the tail, but it met the limit only at 100,000 packets/s and costs a third more CPU, so it was
not kept.

## What remains

Nanoseconds per packet at 274,000 packets/s, beside compilers. The peer took 6,700 in the same run, so the target
was 3,350.

| Part | ns |
|---|---|
| Router, kernel receive: veth, XDP, the copy into the ring, freeing the page | 1,080 |
| Router, other kernel time: mostly allocating and filling a buffer for each transmitted frame | 1,600 |
| Router, own code, of which GMAC 185 and copies 155 | 1,110 |
| Shards, kernel | 550 |
| Shards, own code | 920 |

The router's kernel time alone is 80% of the target. It is one AF_XDP pass in copy mode, and most of it is cache
misses on buffers that another CPU allocated or freed. So no user-space router reaches 2x over veth. Zero-copy
AF_XDP removes that allocation and both copies, and the router uses it where the driver has it, but we had no such
NIC to measure.

## Four router workers

The full mesh first lowered this benchmark from 2.4x to 1.8x. `FindRemoteVm` in the profile showed why: the generator's
hosts can hear only one worker, so three quarters of the replies were passed between workers. The benchmark now turns the
mesh off, and gives 2.4x again. In that profile all four workers were 96 to 99% busy, the shards 45%, and the largest item,
9%, was the kernel's unlock after waking other threads. Each worker has batches of its own for every shard.
