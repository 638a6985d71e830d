# A rolling restart at peak

**Problem.** `workloads/peak-rolling-restart.toml` on 18 CPUs has 4 router workers, each over 90% busy, instead of
the usual 8. The shards' restarts lost nothing. But the second router's restart overloaded the other three, and the
overload lasted for 40 s after all four were back: 19M packets were lost and 10,305 flows broke. The run was
invalid, because the retransmissions also overloaded the generators.

**Cause.** The routers still delivered 950,000 packets/s, against a demand of 710,000. Their edge sockets stayed full,
and 64 MB take longer to read than TCP's retransmission timeout of 200 ms. So segments were sent again
whether or not they had been lost. The generator's timeout does not adapt to the round trip; a kernel's does, but
only on a connection that is busy.

I first suspected that senders herd from one degraded link to the next. The logs showed no degraded
link to an upstream peer, and the first degraded host links after the loss had begun.

| Option | Result |
|---|---|
| A smaller buffer | Not built. It would lose packets in every stall of a router that the large one absorbs. |
| Drop packets by their age | Not built. It needs timestamps, and the router still pays for reading each packet. |
| Shrink the buffer to an eighth after 500 ms of backlog, until the backlog has ended for 1 s | Chosen |

One run each, of only the routers' restarts and a shortened audit that overloads them again:

| | Full buffer | Shrinking buffer |
|---|---|---|
| Packets lost before the audit | 4.2M | 6,053 |
| Packets lost in all | 7.7M | 364,000 |
| Broken flows | 1,442 | 0 |
| Longest stall | 13.2 s | 1.5 s |

**Cost.** An overload of about a second can now lose packets that the full buffer would only have delayed: the first
restart lost 3,791 packets, against none.

The whole workload then broke no flow on the same 18 CPUs, and only the host agents' restarts lost packets (372).
That run was invalid by one probe, sent 24 ms late during the audit.

**It is no cure.** A second such run, also invalid, recovered from each router's restart. Then, with all routers up,
their throughput fell to between 490,000 and 740,000 packets/s for 13 s, probably because of other work on the machine.
That overload lasted 33 s, lost 13.8M packets and broke 13,113 flows. The generator repeats every unacknowledged
segment and never slows its arrivals, so loss alone can sustain an overload. Routers need headroom: with 8 workers on the
same CPUs, the run was valid and passed (`docs/failover.md`). They did not shed new flows before established ones;
router-overload.md adds that, and delays the shrinking.

**Not changed.** The queues of a TUN uplink hold 8,192 packets each, and were not tested under such an overload.
