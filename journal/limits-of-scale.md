# What grew faster than the load

S is the number of shards, R of routers, H of hosts and V of VMs. The counts are those of `sim/scale/growth_test.cc` and `HostMonitorTest`, with and without each change.

| What | Before | Now | Price |
|---|---|---|---|
| A router's probes, 63 busy shards | 63,000/s on one thread | Under 17,000/s at any size | A failure is noticed up to 1 ms later for each 16 next hops. At 63 shards the longest delay stays within 10 ms |
| A host's probes, 16 routers, echoes of 8 to 20 ms | 5,000/s, idle or not | Under 64/s idle and 140/s busy | Up to 25 ms more to notice a failure, on such a path or with no traffic |
| A worker's probes, 20,000 busy hosts | 30,000/s | 10,000/s | A cut from one host lasts up to 2.3 s, not 1 s. Unchanged up to 2,000 busy hosts |
| Port queries of a slice, 128 slices | 537 messages a second | Under 160 at any size | Ports that become free on only a few slices are found in their turn: within 4 s at 64 shards, 16 s at 256 |
| Announcements at `shard add` | 4 V to one worker | None | |
| Pings at the border router, 3 shards and a router | 80/s; 1,040/s at the brief's size | Under 10/s; about one for each node | A gateway that stops answering only pings is noticed up to 1 s later |

## Hosts' probes sustained themselves

No study had predicted this one. With 64 shards on separate machines and no load, each router answered 765,000 probes a second and changed 8,000 routes a second.

An echo that is later than the mean made a host probe all routers every 3 ms, as witnesses. With jitter above 3 ms, one of those 16 echoes is always late too.
Two routers bound that at 667 probes a second for each host, so the runs with 8 shards had hidden it.

| Option | Result |
|---|---|
| Witnesses take turns | By calculation still self-sustaining, only at a lower rate |
| An allowance of four deviations, and 25 ms for a next hop with nothing unconfirmed | **Chosen**, for hosts |
| The same for routers | `OnlyRouterOfAHostRecoversOnANearlyFullLink` was disrupted for 20 ms. Turns bound a router's rate anyway |

The same run showed 12 of 16 routers as impaired by some slow route, and all hosts prefer the other four. A host now ignores unhealthy routes below an eighth of a router's, which the detour carries.

## Slow paths at scale

[The first full-size run](where-the-time-goes.md#the-collapses) collapsed when hosts crowded onto the few routers with fast paths, and false failures then multiplied the packets.

| Rule | Alternative, and why not |
|---|---|
| A host avoids slow paths only among three routers of its own. With one fast router of 16, that router gets about 3/16 of the hosts, not all | Ignoring slowness while most routers are slow moves all hosts at once when the count crosses the threshold. With two candidates, two slow routers of three would keep hosts |
| A sender's copies are at most a tenth of its datagrams over 10 s ([now 3%](saturated-network.md#the-collapse-at-full-size)), plus 1,024. A real failure needs 10 to 40 ms of them | A count of rounds does not bound the bytes, because witnesses' rounds are empty |
| A healthy round trip is `link_health_period` / 20, and at least 50 ms | Another setting. The control links' limit already follows this one |

## A router's probes

More probing threads would keep the cost, which was 18% of the packets at 64 shards and 70% at 256. So next hops take turns, 16 in each interval, and one that has missed an interval is probed in each.
The turns are staggered, because a miss counts only in an interval in which another next hop answers.

## Probes of hosts

Without evidence in the data packets, a bound of 3 s on a cut between one shard and one host needs a message for each busy pair about every 2 s. So this rate still grows with H from 5,300 hosts on.
Only an acknowledgment in the tunnel's header would remove it. Counting just the busy hosts, with no floor from all hosts, is unstable by calculation: with sparse traffic few are pending, and each delivery draws a probe.

## Pings

| Option | Why not |
|---|---|
| Ping less often in a large cluster | Slower verdicts at the brief's size, and shards would notice a common outage at different times and hand slices over |
| A packet from the node's own address to itself, as in BFD's echo | The kernel drops it as a martian, and some machines log each |
| A setting for reflected probes | The default would keep the limit |
| **A packet from a public address to the node, beside the ping** | Chosen. It passes the source filters that tenants' packets pass |

Pings stay the only basis of a verdict: they are all back from the first loss of either kind, and a gateway that reflects nothing sees no change. Only Linux has been the gateway.

## Announcements

A slice that a later map adds can have a session of an earlier attachment only if it admitted one before the announcements ended. It then had asked the previous holders under its map,
so their acknowledgments name that version. If none names a newer one, the host is done.

**Still open:** each attachment, agent restart and key refresh costs 4 S announcements. At 100 attachments a second that is a constant 400 a second for each shard, but a restart of all agents at once sends 4 S V.
A first attachment needs none, yet a token does not say that it is the first, because move counters come from the clock. A flag in the token, and one in the host's pinned table for a finished announcement, would leave only moves and key refreshes.

## 256 shards in the simulator

With 20,000 hosts and 8 routers, the loss of eight shards lost no packet of 32 flows and delayed one by 22 ms, against 8 ms with 64 shards. `docs/capacity.md` has the message counts.
Those of a shard stay constant, but a router's and etcd's grow with S. That run had 40,000 VMs. With an index by revision in the simulated store, 400,000 take 624 s and 35 GiB, and lose no packet (21 ms).
A shard then handles 1.15 times the messages of the brief's size, and the mean host 0.74 times. **A host that attaches a VM handles 3.8 times as many**, 2,608 against 688 a second, because it announces to every slice.
I did not add the flag for a first attachment: neither etcd nor the hosts can prove that there was no earlier one while either is unreachable, and a missed announcement misdirects replies.

## Hosts' probes in a congestion

The [third full-size run](where-the-time-goes.md#the-collapses) had this loop again. After the loss of a domain, some of a host's 24 routers was nearly always late, and each late echo made the host probe all of them every 3 ms.
Routers answered 3.4M probes a second instead of 0.3M, beside 6M packets. Remembering stalls for longer had made it worse (1.3M before), because a late router now stayed suspected instead of failing.

A host selects among three routers, so the others are now *spares*: their late echoes cause no further probes, and only one at a time is a witness. A witness also has at most five probes in transit.

| One host, 24 routers, delays of 20 to 300 ms that change each second | Probes a second |
|---|---|
| Before | 947 |
| Only the bound on probes in transit | 565 |
| Only spares | 285 |
| Both | 266 |
| And a spare's late echo does not count as a loss that needs more probes | **200** |

The price: a host that loses all three of its routers at once may send its copies to a dead spare, and needs up to 120 ms. Hosts with up to three routers have no spare.
