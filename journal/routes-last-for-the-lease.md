# A route lasts as long as its XDP program can translate

## Problem

Stopping the processes of both replicas for 2 s lost 103 of 195 replies, although both XDP programs had a lease. A router dropped a shard's routes 500 ms after its control link.
On the BGP fabric the watchdog withdrew them at once after a crash, and in a pause gave every route the same metric, so a deposed replica could win.

## Routers

XDP used to ignore probes once a worker had stopped, so that routers left the shard. It now answers, and sets a flag.

| Option | Result |
|---|---|
| Keep every route for the lease after its link, without a flag | Not built. A dead machine with a newer record would outrank a replica that translates |
| Treat a flagged echo as no echo, and only remember it | Not built. No round would be confirmed, so the return of the worker would replay the last 900 ms |
| A flagged echo confirms rounds, and the next hop counts as down | Chosen |

The router then replays only the classes that XDP left to the worker, and after one echo instead of five misses. Repeated pauses of every shard used to duplicate packets of established flows, and now duplicate none.

A stopped worker cannot withdraw a removed slice, and a router does not read etcd. So shards publish their map's slices as a bitmap, and a newer map without the slice ends the route.

A stopped worker does not learn of its replacement either. When no current replica had a route for 60 ms, routers used such a former replica, whose XDP program dropped a newer session's reply as
unsolicited (seed 4000800342). It now leaves unmatched replies to a stopped worker, so routers replay them. Ranking that replica lower would instead stall the flows that it can translate.
The price is that routers also hold a copy of unsolicited packets while a slice has no worker.

## BGP

The watchdog adds a constant to each metric, which keeps their order. After a crash it stays until the lease has ended, or until no demoted route is left, so it never touches the routes of the next process.
It does not learn of a slice's removal, so a dead replica's routes can outlast a forced removal by the rest of the lease.

## Relayed hosts

Two workers handled each reply to a host that is reached through another shard. Now the VM's entry names the relay, and the relay's XDP program checks the MAC and forwards the delivery.
Fragments and ICMP still go to the relay's worker, because XDP derives the outer checksum from a whole TCP packet's. A change of the relay takes up to one scan of the entries, 100 ms.

## Wrong guess

The first end-to-end test stopped the shards 1.6 s after their start, and lost every reply. XDP had no next hop for the host yet, so deliveries still needed the worker.
