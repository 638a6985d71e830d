# Safety under CPU starvation

**Problem.** Early load runs on an overloaded machine showed double bindings. They were invalid, and
were never diagnosed. Starvation may cost packets, but must not give a live flow's port to another.

## Runs

`crashes.toml`, `partitions.toml` and `rolling-replacement.toml`, which have a UDP timeout of 5 s, an
opening timeout of 8 s and a quarantine of 6 s. A temporary patch made the checker print every
violation with the lost packets of its flow.

| Starved | Runs | Packets lost | Double bindings | Early reuses | Changed endpoints | RSTs, misdeliveries |
|---|---|---|---|---|---|---|
| Nodes and generator on one CPU | 4 | 26% to 75% | 0 | 107 | 15 (3 runs examined) | 0 |
| Only the nodes, on one CPU beside two busy loops at nice -20 for 6 s of every 10 | 2 | 36%, 44% | 3 | 11 | 419 | 0 |

The first setup nearly led me to declare the fault gone: it mostly starves the generator.

Every violation that I read had one cause. The endpoints kept sending, the gateway dropped each packet
as too old, and the owner expired a session that looked idle. Most early reuses were handshakes whose
retransmissions at 3 and 7 s were lost. The 20 changed endpoints
that I read were UDP. Cutting the routers from all shards has the same effect with no starvation,
because the owner renews its lease through its buddy.

## Changes

**Expiry waits for an outage to end.** A shard expires nothing while it has no link to a router, or
discards packets for their age, and then for as long again, at most 60 s in all. Restarting every idle
timer instead would be exact, but a short outage every few minutes would then keep dead sessions
forever. Overload alone does not count, or a tenant's flood could keep every port of a slice bound.
A rule for each session has since [replaced this one](slow-routers.md#expiry).

**The allocator avoids recently freed ports** (port-allocation.md). It drew uniformly, so a port could
be reused as its quarantine ended, with 90% of the pool idle. This covers losses that a shard cannot see,
such as those between a host and its routers.

Neither is a proof. A flow whose packets are all lost for longer than its timeout can still expire.

## Sending while every next hop seems dead

Real-time hogs that took the nodes' CPUs for 600 ms of each second broke over 300 flows. After 300 ms of silence a host had no
live router and dropped everything as `no_router`, although the routers would have read those packets 300 ms later. Longer
heartbeats would slow down every real failover. A queue in the host would duplicate the router's socket buffer. So a host, shard
or upstream peer with no live link now uses the link that was up last, and a router passes a stub to the holder of its payload on
a link that is down too. The receiver still discards what is older than `max_packet_age`. Routers already held other frames.
