# The starting design, and the baseline

The tag `baseline` is commit `fb94c9df86a540af0f8f1feb6aeed696e790ea7f`: the first at which kernel
connections were seen to survive a crash, a pause, an addition and a drain. Later versions are
measured against it. [prior-art.md](prior-art.md) compares the designs that we read first.

The figures below were measured before the product existed, with forwarders that do no NAT, on a
32-vCPU AMD EPYC virtual machine (Linux 7.3, one core, medians of three runs that differ by 10-20%).
They were inputs to the design and were not repeated for this entry.

| Decision | Measured reason | Rejected |
|---|---|---|
| A datagram is a bundle of frames, sent in GSO trains | One packet per datagram forwards 0.15M packets/s with `sendto`, `sendmmsg` and io_uring alike; GSO with GRO 0.88M; 14 packets per datagram 1.9M | io_uring, which gained nothing |
| Every stage works on batches | A lookup in 200,000 entries takes 130 ns alone and 14 ns prefetched | A call chain per packet |
| Shards exchange packets only with routers | Bundling gives 1.6M packets/s with 32 next hops and 0.22M with 2,000 | A link from every host to every shard |
| GMAC from libipsec-mb on every datagram | 27 ns for 100 bytes and 84 ns for 1,400 | OpenSSL's GMAC (354 and 428 ns), SipHash (45 and 580 ns) |
| Failure detection after 4 x 15 ms | A 5 ms timer's worst gap is 8 ms idle and 23 ms on oversubscribed cores | 3 x 5 ms, which would fire on scheduling delay |
| Routers replay what a failed owner had not acknowledged | With keepalived at its fastest the gap is 32 ms, yet a TCP exchange stalls 220 ms, because one lost segment costs a retransmission timeout | Faster detection alone |
| The buddy holds a table that is ready to use | Committing 200,000 cached conntrackd entries at failover takes 3.3 s | A replica that is loaded at takeover |

## Decisions made from reasoning

**Each worker thread is a whole node core**, with its own sockets and links. A shared receive thread
would need a queue between cores for every packet, and could keep sending heartbeats for a worker
that hangs. The cost is links: shard workers x router workers.

**Two sockets per worker.** Under overload the kernel drops from a full socket without regard to
content. With one socket that would drop log acknowledgments, and overload would turn into buddy
replacement.

**Shards know no hosts.** A session stores the VM id and the router through which the VM last sent.
Routers share the directory of VMs, so no table or heartbeat grows as hosts x shards.

**A drained shard hands over its empty slices.** A stale host still sends to them. A special
"retired" route would have been a second mechanism; a handoff already loses nothing.

**etcd through its JSON gateway.** It needs only libcurl and no copy of etcd's schemas. A request is
repeated on the next member after 200 ms, because a proposal forwarded to a dead leader gets no
error. A rejection of a repeated write is reported as an unknown outcome, since the first attempt
may be what changed the key.

**Keys are never deleted**, and each record carries a counter of its own. A missing key or a lower
counter then proves that etcd has lost data, and any process that remembers the newer record writes
it back. etcd's revisions cannot serve for this: they restart after a restore.
