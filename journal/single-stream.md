# One TCP stream

The target is 0.9 of the rate of the same iperf3 stream through Linux NAT behind links that segment. **It is missed at 0.41 to 0.48, and the local cluster's network is what stands in the way.**

## With the host in the kernel

One profile of each direction on 32 idle vCPUs with Linux 6.18. Each sample counts for the innermost stage on its stack. A segment takes about 6.3 us of 1.2 CPUs.

| Percent of the stream's CPU time | Out | In | Whose |
|---|---|---|---|
| The host's programs | 2.9 | 5.8 | The product's |
| The router's | 6.1 | 7.1 | The product's |
| The shard's | 9.2 | 8.9 | The product's |
| veth's copy of each segment into a new page | 9.9 | 11.7 | The cluster's |
| Rings, redirects, the switch and softirqs | 31.7 | 27.3 | The cluster's |
| Segmentation, GRO and routing | 11.1 | 10.5 | The peer's too |
| The endpoints | 28.6 | 28.0 | The peer's too |

The sender's CPU runs nearly all of it. With programs that cost nothing, the rate would be about 2.7 Gbit/s, against the target's 4.0 to 4.6.
So the benchmark gained a control: Linux NAT on a shard's machine, behind the same switch and border router. It has no router's hop and no XDP program, but it segments twice.

| Median of three alternating runs | shardnat | Peer | With single packets | In the cluster |
|---|---|---|---|---|
| Out, Gbit/s | 2.13 | 9.48 | 4.48 | 2.21 |
| In | 2.11 | 9.54 | 5.10 | 2.57 |
| Out, with RPS | 2.39 | 7.00 | 6.59 | 2.72 |
| In, with RPS | 2.57 | 7.84 | 5.85 | 2.83 |
| Connections/s | 10.7k | 11.1k | 10.5k | 8.6k |
| The same with RPS | 15.2k | 15.9k | 16.3k | 15.7k |
| Ping, us | 138 | 55 | 38 | 53 |
| UDP round trip, us | 174 | 84 | 95 | 109 |

The plain peer's connections/s were 13.8k, 11.1k and 11.1k, and 13.2k on another VM, so shardnat's 0.96 of it is no gain. Of nginx's CPU, 14% runs shardnat's programs and 30% the cluster's links.

**The rig's changes, apart from the product's.** RPS on the first device behind each endpoint moves the path off the sender's CPU, for all four sides. The table has its gain.
The VM is now attached by a veth pair, as the peer's is, and not by a TUN device; the rates did not change. The product's stream did not get faster.

**Reordering is the cluster's.** TCP sends from its own thread and from the CPU that brings its ACKs, and each of those runs the whole path. The peers retransmit for the same reason.
With RPS a flow stays on one CPU, and no side retransmitted in 24 streams. RPS first exposed a real loss: a host's segments overflowed the switch port's ring, so hosts now have the ports' queues too.

**An estimate for separate machines.** The slowest program, the shard's, takes 0.6 us a segment, which would allow 18 Gbit/s. A host's receive path adds about as much for socket buffers and GRO. No NIC has confirmed this.

## The idle round trip

A trace showed that a ping went through the shard's worker in both directions. XDP now translates echoes, and the round trip fell from 290 us (270 to 410, on another VM) to 138 (82 to 159).
An echo with a code other than 0 still goes to the worker. The simulator's scenarios use those as packets that need one, and its seeds send both kinds.

What remains is mostly cold caches: a UDP round trip takes 43 us at 5,000 a second, and 171 at 200. The wakeups of the router's worker and the agent, which start their probes, took 15% in one profile on a busy machine.
A wrong guess was that those threads preempt the client: on other CPUs than the client's, they left it at 170 us. A router that probed on after its last datagram would save the wakeup only for a benchmark's spacing; not built.

## With XDP and the agent in user space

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
