# The cost of the router's edges

The target is twice the packets per CPU-second of Linux NAT for routers and shards together. **It is
missed**; docs/performance.md has the current figures. All figures here are for `tier_mixed` traffic.

## AF_XDP

A lone datagram costs about 7 us in the kernel's stack, and packets from 2,000 hosts and from the internet
are lone. AF_XDP takes them on both edges. The filter only selects: whatever it does not take goes to the
socket or TUN device, which stay open. So wrong queue steering or an unresolved gateway costs speed and
loses nothing. Sending needs a MAC address. Learning it from received frames would trust unauthenticated
input, so each edge has one configured gateway, which the kernel resolves.

The first profile, with the router and two shards on one core at 4.2 us per packet:

| Part | us |
|---|---|
| Receive: veth, XDP and the copy into the ring | 0.49 |
| The router's other kernel time: AF_XDP transmit, trains to and from shards | 1.15 |
| The shards' kernel time | 0.54 |
| GMAC, five times per packet | 0.59 |
| The router's own code | 0.49 |
| The shards' own code, including translation | 0.39 |
| `memcpy` in user space | 0.27 |

Linux NAT takes 4 to 6 us here, so the target is 2 to 3 us. No single item is large. The peer reads only
headers, whereas this path copies each payload about ten times and authenticates it five times, so it is
limited by cache misses. With compilers on the other cores it fell to a quarter of its rate.

## What did not help

| Change | Result |
|---|---|
| Receive rings of 1,024 frames instead of 4,096, to fit the cache | 147k against 155k packets/s at saturation (ranges 136k to 169k, and 153k to 180k): no gain. Kept, because the queue under overload fell from about 55 ms to 17 ms. |
| The library's three-call GMAC interface instead of one GCM call | 27 against 16 ns for 104 bytes, 70 against 68 ns for 1,440. Much of the MAC's time in a profile is at its first load, which waits for the stores of the copy before it. |
| Timer-driven batching | No gain here; see event-loop.md. |
| `SCHED_BATCH` for workers that share a core | 238k against 190k packets/s in one run, and no gain with the router on its own core. Not adopted. |

## Hosts straight to shards

Commit dc878c4 has a prototype of that data path in `bench/direct`. One thread terminates the hosts' links
and the uplink with AF_XDP and translates, so a packet crosses the kernel once. It reuses the router and
shard cores with memory between them, so it still pays for four of the five MACs. Both ran on one core, in
three alternating runs:

| | Through a router | Direct |
|---|---|---|
| Packets/s at saturation | 219k, 174k, 190k | 298k, 287k, 286k |
| Median delay at 100k packets/s, ms | 0.83, 9.3, 0.96 | 0.20, 0.21, 0.22 |
| p99 delay at 100k packets/s, ms | 1.35, 19.0, 1.83 | 0.40, 0.49, 0.52 |

Sharing one core exaggerates the router's delay: with the shards on a second core its median was 0.3 ms.

Direct is 1.5 times as efficient, which is still only about 1.3 times the peer. It would give up the epoch
fence that P2 relies on, the replay that makes a failover lossless, and the single route change that moves
both directions; and links would grow as hosts x shards. Routers stay.

## Not tried

- Forwarding in XDP itself. The router must verify one link's MAC and compute another's for every packet.
- Zero-copy AF_XDP, which needs a real NIC. It would remove two copies and the transmit buffer allocation.
- Frames that span datagrams. A small frame between two full ones is padded to a whole segment; by
  calculation that adds 40% to the bytes between router and shard on this mix.
- Huge pages for the session tables.
