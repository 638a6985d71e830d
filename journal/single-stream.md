# One TCP stream

The target is the rate of the same iperf3 stream through Linux NAT, each way. **It is missed, and in the local cluster the XDP data path
is slower than version 0.3.0's user-space router.**

## With XDP

| 32 vCPUs, MTU 1,500 | Out, Gbit/s | In, Gbit/s | CPUs | wrk, connections/s |
|---|---|---|---|---|
| XDP, one run on an idle machine | 2.25 | 2.67 | 1.9, 2.0 | 6,415 |
| 0.3.0, two runs on another idle machine | 5.31, 5.47 | 4.78, 4.45 | 3.7 to 4.1 | |
| XDP (clang -O1), at a load average of 76 | 1.43, 1.49, 1.61 | 1.76, 1.64, 1.79 | | 4,398, 2,735, 3,004 |
| 0.3.0, alternately with those | 2.18, 3.05, 1.94 | 2.40, 3.25, 2.01 | | 5,846, 6,841, 5,934 |
| The same 0.3.0, moved to a bridge that segments, with GRO | 1.51, 0.80, 1.46 | 1.62, 1.54, 1.44 | | 6,502, 4,768, 5,321 |

In one run of `scripts/bench streams` on that busy machine, shardnat had 1.86 out and 2.05 in, Linux NAT 9.8 and 7.1, and Linux NAT behind a
link that segments 3.3 and 3.4.

wrk saturates the host agent's thread, and 55% of that thread's time is the other machines' receive processing. On the idle machine, RPS on
the host's port and the border router gave 8,112 to 8,482 connections/s, and with NAPI threads on the routers one run had 11,779, and 14,091 retransmissions in a
stream. Neither took a stream beyond 3.04 Gbit/s. [underlay-switch.md](underlay-switch.md) says why neither was kept.

### The limit

5.3 Gbit/s is 490,000 segments/s, so each thread on the path has 2.0 us for one. Linux NAT and 0.3.0 never meet that bound on virtual
devices: they pass up to 64 KB as one buffer, and no packet of 1,500 bytes ever exists. An XDP program needs single packets. A NIC makes
them at no cost to a CPU, but veth does it in software.

| Share of the host agent's CPU, outbound, on a busy machine | Percent |
|---|---|
| veth copies each segment into a new, zeroed page | 29 |
| Segmentation and the switch's TC program | 9 |
| The router's and the shard's programs | 10 |
| Rings, the border router's GRO, the server's TCP, and the ACKs' way back | 27 |
| The agent itself, with its system calls | 25 |

The copy alone took 1.6 us on a CPU of its own. veth takes a reference to the page for `XDP_TX`, so its page pool cannot recycle it, and
the kernel zeroes each new one. It skips the copy only for a buffer whose head is a page fragment. GSO makes none. Packet
sockets and AF_XDP should not either, and were not tried. Only the last row is a host's cost in a deployment; no run on real NICs confirms that.

### Each change

| Change | Gbit/s before and after | Kept |
|---|---|---|
| [A BPF switch](underlay-switch.md) for the bridge | Out 1.38 to 2.00, in 1.15 to 1.85 | Yes |
| A UDP checksum on TCP deliveries (busy machine; with the 16 source ports and the socket's larger reads) | In 1.41 and 1.32 to 1.90 and 1.93 | Yes |
| A pinned real-time NAPI thread for each machine, and segmentation on the sender's CPU | Out 2.0 to 2.48 and 3.15, in 1.85 to 3.80 and 3.32 | No: it loses frames, and takes 4 to 4.8 CPUs |
| Copying merged packets at the receiver, so that pages are freed while in the cache | Out 1.54 to 1.77 against 1.62 to 1.81 | No: the allocation fell from 19% to 4%, but the copy took 9% |
| At most 44 segments in a VM's packet, so that it fits one train | Out 1.40 to 1.84 against 1.39 to 1.48 | No |

**The checksum.** Linux merges no UDP datagrams without one, so the agent read a stream one datagram at a time. A correct TCP segment sums to
the complement of its pseudo-header, so the shard derives the outer checksum from 22 words of headers. The host's kernel, not the VM, now drops a
corrupt segment.

**A wrong guess.** A thread for each machine should have divided 5.4 us by four. But the router's thread alone then took 4 us for a packet,
because every buffer came from another CPU's cache and each batch had to wake the next stage.

**Not built: TC programs for whole trains.** Only they could reach the peer. A delivery's MAC covers each segment's sequence number and
checksum, so they would need another MAC, copies of 64 KB in the router, and a second kernel path. The local cluster would then no longer test
the XDP programs that a deployment runs.

## With the user-space router, up to version 0.4.0

Version 0.1.0 reached a third of the peer's rate: the host agent, the router and the shard each handled 48 packets for its 64 KB.

### The result, and a wrong conclusion

On an otherwise idle 32-vCPU machine, in three alternating runs of 4 s:

| Gbit/s | Out | In | Host agent's cores, out |
|---|---|---|---|
| 0.1.0 | 3.9, 3.6, 3.4 | 3.7, 3.1, 3.0 | 0.69 to 0.75 |
| 85f8829 | 6.5, 5.6, 5.2 | 5.3, 5.4, 4.8 | 0.83 to 0.85 |
| The same with output threads | 5.6, 6.1, 4.7 | 5.5, 5.7, 5.1 | 1.15 to 1.39 |
| Peer | 10.3, 8.7, 8.6 | 10.6, 9.6, 10.1 | |

The work was guided by runs of 2 s on seven reserved CPUs of a busy machine. There, two runs without steal
time gave 10.4 and 11.0 out and 8.9 and 10.4 in, against the peer's 9.1 and 11.1, and 8.8 and 10.4. That
looked like the target, and the idle machine disproved it. Its host agent needs about twice the CPU per
byte. A later commit is not the cause, because both builds are equally fast on the seven CPUs. The untested
guess is that threads spread over 32 vCPUs share no L3 cache, and the payload crosses between cores three
times here and once in the peer.

Steal time hurts this path far more than the peer, because each of its five threads sleeps thousands of
times a second. With 1.5 CPUs stolen the same binary fell to 1 Gbit/s while the peer kept 6.5.

### Each change

On the seven CPUs, alternately, with up to 0.35 CPUs of steal time. Each row adds to the one above.

| Gbit/s | Out | In |
|---|---|---|
| [Header-only translation](header-only-translation.md) | 5.3, 6.0, 5.5 | 4.1, 4.5, 4.5 |
| Large packets from TUN stay whole | 5.6, 6.0, 5.9 | 6.9, 6.9, 6.6 |
| The router merges a host's segments before translation | 6.8, 7.5, 7.1 | 5.4, 6.5, 6.2 (not affected) |
| Edge reads of 512 KiB | 5.8, 7.3, 6.9 | 5.3, 6.2, 5.9 |
| Output threads | 7.1, 7.3, 5.6 | 7.1, 7.3, 6.4 |
| Peer | 7.6, 7.6, 7.8 | 7.4, 7.0, 7.8 |

**Large packets.** A router stores up to 64 KB and sends the shard one stub. Whoever has to segment a packet
writes the segments straight into their datagrams, and computes the checksum in the same pass. Every case
that is not plain TCP data on a healthy route falls back to single segments, so the rules for those exist once.

Links to hosts still carry ordinary packets. Chunks without headers would save a parse and a checksum per
segment, by the profile about 10% of the router. But one lost datagram would then cost 64 KB, and routers
would need reassembly state for each host. Not built.

**Bounded reads.** One `recvmmsg` could return 4 MB, a whole TCP window. `ss` showed round trips of 2 to 12
ms with no thread saturated: the nodes worked in turn. The bound's gain is lost in the noise above. Two runs
without steal time gave 10.4 and 11.0 out against 9.5 and 9.2, and 8.9 and 10.4 in against 9.1 and 8.6.

The bound had a cost. A router is now often backlogged, and a backlogged worker deferred suspecting any
peer. With eight saturating streams and a killed shard, the worst gap in six runs was 54 to 96 ms. Now only
a backlog of the shards' own socket defers that, and the gap was 55 to 65 ms.

**Output threads.** Writes to the kernel are half of a worker's time, so a second thread should have given
1.6 times the rate. It adds a copy, a transfer between cores and a wakeup, and gained nothing outbound or on
the idle machine. Inbound on the seven CPUs it gained up to 80% (16.0 against 8.9, 11.8 against 10.4, 13.3
against 7.1, 9.5 against 7.8), and it lost under steal time. It costs about 40% more CPU, so
`process.output_threads` is off by default.

**Checksums.** AVX-512 and a tail of 8-byte words took the copy and sum of a segment from 52 to 31 ns, about
2% of the router.

**`std::ranges::copy`** from constant bytes is a byte loop in g++ 12. It took 29% of the router, and
`std::copy` raised the stream from 4.1 to 6.0 Gbit/s (one run each).

### What remains

| Percent of the process, on the seven CPUs | Router, out | Router, in | Host agent, out |
|---|---|---|---|
| UDP sends, which run the receiver's stack over veth | 24 | 39 | 40 |
| TUN writes, which run the endpoint's TCP | 36 | 25 | 13 |
| Other kernel time, mostly reads | 13 | 14 | 18 |
| Of those three, waking other threads | 21 | 14 | 6 |
| GMAC | 8 | 8 | 12 |
| Copies and checksums in user space | 6 | 7 | 5 |
| Other user time | 13 | 7 | 7 |

With three quarters in the kernel, user space cannot close the gap. Not tried: vhost-net or shared memory
towards VMs, and reading from TUN straight into the payload store (2%).

### Sockets and TUN under mixed traffic

In `tier_mixed` with `--no-xdp`, 80% of a router worker's time is in the kernel: `sendmmsg` 37%, TUN writes
21%, TUN reads 10% and `recvmmsg` 10%. No function exceeds 5%, and the system call entry itself is about 1%,
so io_uring has nothing to save. `noqueue` on the TUN device gave 77k to 81k packets per CPU-second against
74k to 83k. Not adopted. AF_XDP remains the way to make that traffic cheaper.
