# Links that carry no packets

## Problem

`src/wire` had 4,600 lines, and `wire::Link` 47 fields, because a link carried packets: it bundled them, measured their age, kept them for replay, told
the slices whether a packet had a copy, and ranked routers. The tunnel now does all of that. What remained for links was the log, announcements and a few
requests, and one hop for packets: from a replica that does not own a slice to the one that does.

## The relay to the owner

| Option | Verdict |
|---|---|
| Keep no copy, and rely on the router's | The router's copy is confirmed once the buddy's worker has relayed it. A route flips in under 10 ms and a link fails after 60 ms, so about 50 ms of first packets would go to a dead owner |
| Hold each packet until the owner has run after its arrival | Adds up to a heartbeat interval to every relayed packet, and still loses those that arrive just before a crash. It is kept for copies, which are never replayed again |
| Packets on the link, with a link-level acknowledgment | Leaves a link 32 bytes of overhead, and keeps its clocks and its replay ring |
| **A tunnel datagram, and a copy in `OwnerRelay`** | Chosen. It needs no message of its own: a copy is dropped once the link's echo shows that the owner has read a datagram sent 30 ms later |

The first three were reasoned, not built. The price of the fourth is that a crash duplicates up to about 60 ms of relayed packets that the owner had finished.

Two mistakes, both found by the simulator:

- The relay count first travelled in the flags of the hop header, which routers reset. A SYN circled between a buddy and a router every 0.35 ms and left
  the gateway 20 times. The count is now under the MAC.
- A former owner that is cut from the new one relays through a router. One attempt raced the new owner's announcement, since both follow the same link
  timeout, and the packet came back and expired. A retry after a whole timeout still failed with short timers, where the SYN-ACK was then 180 ms old.
  The retries now follow after one heartbeat interval and after two timeouts.

## No session keys

GMAC needs a fresh key for each run, so it needed a handshake with current, previous and pending keys, a rule for simultaneous hellos, and another handshake
for each rotation. Its library also needs AES-NI. A MAC without a nonce can use one key for each cluster key. CPU time in ns for a 16-byte tag from libsodium,
in three runs on a busy 32-vCPU VM:

| Datagram | SipHash-2-4 | Keyed BLAKE2b |
|---|---|---|
| 144 bytes | 89 to 94 | 473 to 478 |
| 1,456 bytes | 759 to 787 | 1,832 to 1,833 |

SipHash was chosen. Freshness then comes from the header, which names a nonce of each end and echoes the receiver's clock. The nonces alone are not enough:
a captured datagram of a peer's previous run names the receiver's current nonce, and would displace the peer's current run. The echoed time orders the two.

A datagram's overhead grew from 28 to 88 bytes, so a log record has at most 1,220 bytes instead of 1,280. That broke a batch of 33 checkpoints, whose size
nothing tied to the limit; it is now 32.

## What stayed

`WorkerMonitor` and `LinkQuality`. Takeovers and the choice of a buddy still need to know that a silence is the local worker's own stall, and that a peer is
lossy, slow or starved of CPU. The process heartbeat went, because packets no longer wait for a takeover.

## Slices take one packet at a time

Slices took batches of 32 frames and prefetched their sessions. With the fast path in front of them, in XDP or in the worker, they see first packets and
exceptions, so the batches went. `slice_benchmark` at clang -O1, in ns, three alternating runs on a busy machine:

| | Batches | Single packets |
|---|---|---|
| A packet of an established session | 174, 206, 191 | 851, 770, 711 |
| A connection's five packets | 3,258, 3,470, 3,416 | 3,496, 5,460, 4,958 |

The columns differ in more than the batches: only the second also writes the fast path's tables, which was 25% of its profile in the first row. The two
session lookups were 44%. So sessions that do not fit in the fast path's tables cost about 0.3 us more for each packet.
