# Avoiding routers that are cut off, slow or dead

## Problem

The thin router knew only *up* and *down*, and told nobody. Cut from all shards, it lost 810 packets in a gap of 668 ms. Cut from both
replicas of one slice, or paused, it lost packets until the fault ended, and the simulator's seeds needed two exclusions for that. Of the six scenarios with a slow or lossy
router, the five whose links the simulator then modeled failed. A router's crash left gaps of 84 to 99 ms outbound and 277 ms inbound.

[Version 0.3.0](slow-routers.md) used five signals on its links, a health reporter, and rules for when a withdrawal is safe.

## Design

The probes already yield round trips and counts, so `tunnel::PathQuality` derives a third state from them, *degraded*. Routers probe each
other like any next hop. The forwarder then needs one comparison: it takes the detour if that is healthier than the slice's route. No
route counts as down, so the detour is also the default route of a router that has just started.

| Question | Chosen | Rejected |
|---|---|---|
| Where a packet without a healthy route goes | Another router | Any shard: a router that is cut from all has none, and the shard's worker would relay every packet |
| What a router tells others | Two fields of the echo: how many slices it reaches, and whether a route is unhealthy | Announcements between routers need links between them. A flag alone misses a router that has never heard of a slice. Silence causes replays, and cannot say "use me if the others are worse" |
| How upstream leaves a router | A higher MED | A withdrawal is safe only if another router stays, which a router that is cut off cannot know |
| Who does that for a paused router | A child process | IPv4 routes cannot expire. An XDP program that drops BFD does nothing without XDP |
| How many routers a host uses | One | Spreading flows multiplies the probes by the number of routers |

Each signal only orders routers. So a wrong verdict on all of them changes nothing, and no rule counts how many remain.

A host's probes had one interval, 20 ms, for rounds and for misses. A gap of 50 ms would have needed 100 probes/s for each router. Now
a round lasts 25 ms, and only an overdue echo starts probes 3 ms apart: 40 probes/s in all, and a failure is found in 40 ms.

## BFD at 10 ms

On a machine with a load average of 60 to 70 on 32 virtual CPUs, BFD at 3 x 10 ms had a false alarm about once in 30 s. A real-time
priority for BIRD did not help: one alarm without it, and one on both sessions with it. So a false alarm has to be cheap.

| Upstream's configuration | Result |
|---|---|
| BFD ends the BGP session | Not tried at 10 ms. A false alarm on all routers would stop every reply for the second that a reconnection takes |
| The same, with long-lived graceful restart, so that routes stay as a last resort | BIRD 2.0.12 demoted a dead router's routes only at its next unrelated event, 0.6 to over 1.5 s later. Each alarm also removed the router's default route |
| **BFD guards a static route, through which BGP resolves its next hops** | The route changes within 2 ms of BFD's timeout, and returns with BFD. A filter keeps the routes if all are unresolved |

## Measurements

Ten crashes of a router in the local cluster, with 16 UDP flows that send every 4 ms each way, at a load average of 80:

| Direction | Gaps, ms | Lost in each crash |
|---|---|---|
| From the VM | 15, 21, 21, 22, 22, 26, 26, 27, 35, 38 | 0 |
| To the VM | 23, 26, 28, 28, 30, 33, 34, 35, 55, 102 | 20 to 84 |

The two long gaps were not traced. A cluster that shared 2 CPUs with four busy loops for 40 s sent 97,482 packets, with no loss, no duplicate and no
route change upstream.

A limit of 300 kbit/s for 14 s, with 48 TCP and UDP flows that send every 20 ms, one run each:

| Limited | Longest gap, s | Lost UDP messages |
|---|---|---|
| A router to all shards | 0.57 | 0 |
| A router to every machine | 0.05 | 2 |
| A host to its router | 0.12 | 0 |
| The border to a router | 0.09 | 19 |

The mechanisms were not timed one by one.

## What went wrong

- **Reordering looked like loss.** An echo that skipped a round counted as a lost probe, so 1 ms of jitter held down every path of a seed.
  The overtaken echo now cancels that loss.
- **Late probes drowned among datagrams.** One ratio for both hid a slow path that carried over 50 datagrams for each probe.
- **A false alarm hid a lossy path.** While it was down it got only idle probes, so its hold-down came a second late. A next hop that has just
  failed now gets up to 16 more probes.
- **A copy took the detour too early,** to an idle router that had not yet probed the dead shard, and a copy has one attempt. With no replica up,
  it now waits until 100 ms after the control links have failed.
- **A hold-down delayed expiry,** because hosts reported it as an outage. The echo now tells a hold-down from present loss.
- **An owner with 5% loss kept its slices for over 3 s** in some runs. A control link has too few datagrams to show that, so routers now tell it.

## Open

- Degraded routers are avoided however few remain, which can overload the rest. Those then become degraded too, and all are used again.
- A router probes each shard that it uses every millisecond. That is under a tenth of the packets only above 10,000 packets/s on the path,
  and a host's probes only above 400 packets/s.
