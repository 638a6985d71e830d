# Slow routers

This describes versions 0.3.0 and 0.4.0. [path-health.md](path-health.md) has what replaced their signals.

## Problem

In [run 5](scale.md#the-first-five-runs-with-64-shards) with 64 shards, one router's machine had round trips of 0.3 to
1.1 s. 637,000 flows broke and 112 ports were reused early. The explanation was that its hosts had no second router.
That was incomplete: version 0.2.0 also fails with two.

**Survey.** The simulator ran 315 cases for 60 s each: 7 sets of one router's links, 5 defects, 3 directions, and 3
topologies with 2 or 3 routers. The defects are those of `sim/scenarios/slow_router_test.cc`: 550 ms of delay, jitter,
30% loss, a rate limit, and delivery in bursts every 400 ms. The measure is the time in which some packet of 32 flows was
lost or took over 100 ms. No case caused a takeover, and slow links between routers alone disrupted nothing.

| Worst case, in seconds of 60. The router's links to | 0.2.0 | Now | With the rate limit: 0.2.0 | Now |
|---|---|---|---|---|
| Every node | 15.4 | 0.7 | 21.1 | 2.4 |
| All shards | 60.0 | 0.5 | 59.2 | 2.6 |
| All shards and routers | 59.9 | 0.6 | 59.8 | 2.8 |
| One owner and its buddy | 59.7 | 0.9 | 60.0 | 5.0 |
| All hosts | 60.0 | 1.7 | 60.0 | 7.2 |
| The upstream peer | 59.9 | 1.2 | 60.0 | 4.1 |

So a wholly slow machine was the best case, because every node saw the fault on its own link. There were four causes.

1. **Nobody told the others.** A host with a good link kept using a router that could not reach the shards in time, and a
   router kept sending on a link that its other end had left.
2. **Flapping.** A link with too little throughput recovers as soon as its traffic leaves.
3. **Congestion sustained itself.** A degraded link carried whole packets instead of stubs, about three times the bytes. In the
   simulator, a link that carried its load never recovered from 2 s of added delay. Run 5 depended on stubs to fit its
   tunnels, so this probably turned its 0.3 s into 1.1 s. That machine's logs are lost, so it is not proved.
4. **Shards expired sessions whose packets were lost,** unless they had lost every router or received stale packets.

## Avoiding the router

Each mechanism alone, summed over the 35 cases with two routers and a defect in both directions:

| | Disrupted seconds of 2,100 | Lost packets | What it misses |
|---|---|---|---|
| 0.2.0 | 1,067 | 438,000 | |
| Only a hold-down that grows with each relapse | 1,118 | 560,000 | Every fault that the sender does not see |
| Only an impaired router's signal to hosts and upstream | 689 | 233,000 | Slow links to hosts, upstream or a few shards |
| Only passing frames to a peer when the next hop avoids the link | 325 | 275,000 | Slow links to the peers too; flapping |
| All three | 29 | 17,000 | |

The last four rows keep stubs on degraded links. A stub crosses the slow link twice, which is probably why the hold-down
alone loses more than 0.2.0.

**The end that can compare decides.** A router cannot tell whether it or the shard is slow. If it passed frames on for every
degraded link, a slow shard would double every router's work for its traffic. A shard, host or upstream peer has links to
several routers, and signals only if one is better.

**The signals are flag bits of every bundle,** not published state. They need no retransmission on a lossy link, a change
does not resend every host's verdicts, and 0.2.0 ignores them. Clearing `is_ready` would have moved 0.2.0 hosts too, but
slow shards would then make every host report that it is not ready.

**Only traffic shows that a rate limit has ended,** so the end of each hold-down costs about a second of loss. That is the
right-hand column of the first table. Probing with padding, or returning the flows gradually, was not built.

Corrections on the way:

- A sudden delay first takes a link down, and it came up as healthy for another 0.5 s. A silence of 0.5 s now starts a
  hold-down too. That cut the worst case with delay on the hosts' links from 1.7 to 0.8 s.
- The router judged its links every 50 ms, and missed those that were up for 40 ms after each burst. Judging at each change
  then made the verdict flip 15 times in 0.5 s on real machines, so it now lasts at least 1 s.
- The audit found that a held-down peer was no detour even for a degraded link (a stall of 4.1 s), and that a detour through a
  starting router lost replies for slices that it had not yet learned. It now holds those for its first 0.5 s.
- Routes were withdrawn only once a link to a peer router was degraded. At 300 kbit/s those links mostly went up and down, so
  that took 3 s, and one TCP connection exceeded the audit's stall limit (seed 3619039). A degraded link to a shard now suffices.
- That alone showed no gain. The delay before a withdrawal is now 250 ms instead of 1 s if most shards avoid the router. With the
  other changes of c426c64, three of five failed audit seeds then passed.
- A peer that was only impaired by old hold-downs was no detour either, so 96% of replies were lost or late for as long as a limit lasted.
- One overloaded bundle excused the delay of a whole sample, although bursts cause brief overloads. It now takes most of
  the bundles. This was found by reading, and has only a unit test.

## Expiry

The old rule stopped all expiry during an outage and for as long again, for at most 60 s from its start. It did not suit
partial outages: one dead router would keep every closed connection of the cluster for a minute, 24M at full size, and a
lasting symptom would use up the protection.

The rule now applies to each session. Closed connections are exempt, a failing router concerns only the sessions that last
sent through it, and the bound is on each session's delay, so the protection never runs out.

**Restarting the idle timers at the end of any outage was wrong.** It is exact for P2, but in the audit (seed 11) a host's link
that was cut for 1 s kept a tenant's dead UDP sessions for another timeout, and the run had 389 refusals below the cap. The delay is
now twice the outage's length. The conflict remains for long outages: a shard cannot tell a dead session from one whose packets
are lost, and both count against the cap.

**Delaying answered DNS sessions was wrong too.** It raises their life from 10 s to up to 70 s. In the simulator, a tenant whose
queries used half of its cap was refused 20 s after an unrelated host crashed. They are now exempt. The cost: a socket whose
next query is lost for 10 s gets a new public port.

**Counting every loss was wrong.** The first version also counted one silent or lossy host, a stopped upstream peer, any failed
router, and a router's shedding. In the audit, an unused upstream peer that had stopped kept nearly every session for 60 s, and a tenant with no
live flow was refused for 40 s. With 2,000 hosts, some host is always down. Now only a loss that hits most hosts of a
router counts. The cost: one host that is cut off, or a flooding VM, can still lose sessions, as in 0.2.0.

Not built: releasing an extended session's quota and reacquiring it for its next packet; and reporting the affected VMs
instead of their router.

## Real processes

`workloads/slow-router.toml` on one machine, with two routers for each host: a 0.2.0 cluster broke 40 flows and lost 49,366
packets, under host agents of commit aef060e. That commit broke and lost none, and stalled for 110 ms.

Then on 8 virtual machines at MTU 1,500, connected by user-space tunnels: 3 routers, 3 shards, 24 hosts, 890 new flows/s and
12,300 packets/s, a UDP timeout of 5 s and 4,000 ports for each address. One router's machine had a fault for 35 s. Each cell is
one valid run, 0.2.0 and then aef060e. They took 7.5 core-hours.

| Routers for each host | Fault | Lost packets | Flows with data undelivered for 15 s | Changed endpoints | Double bindings; early reuses |
|---|---|---|---|---|---|
| 2 | Round trips of 1.1 s to the shards | 117,876 → 0 | 427 → 0 | 0 | 0 |
| 2 | 0.3 to 1.1 s and 2 Mbit/s to the shards | 213 → 0 | 0 | 0 | 0 |
| 2 | 4 Mbit/s in all | 12,732 → 2,449 | 0 | 0 | 0 |
| 1 | 8 Mbit/s in all, and 400 ms of delay for the first 3 s | 144,723 → 2,617 | 2,922 → 0 | 28 → 0 | 0 |
| 1 | 2 Mbit/s and 300 ms of delay, like run 5 | 96,994 → 118,315 | 3,212 → 1,250 | 155 → 0 | 6; 7 → 0; 0 |

The checker did not know of these faults, so it reported unexplained lost first packets in every run with loss. I expected
the second row to be bad for 0.2.0. Its jitter kept the links down most of the time, which that version handles.

Those runs predate the proportional delay. Commit f0e152f repeated the last row in network namespaces with 1 Mbit/s: 135
changed endpoints, 4 double bindings and 4 early reuses for 0.2.0, and none for it. Both runs had late probes. A valid run
of e25ec1e, which counts only the losses of most hosts, also had none.

## Open

- Nothing was repeated with 64 shards, and the withdrawal of routes has not run against a BGP speaker.
- Round trips under 250 ms, and loss under 2%, count as healthy.
- Degraded routers are avoided however few remain, which can overload the rest.
- A rate-limited router still fails the [audit's](audit.md#two-more-rounds) stall limit of 3 s in rare cases, by 0.1 and 0.2 s on the final code.
  With a limit towards the hosts, loss recurs 2 to 3 s after it has ended, which is sooner than any hold-down. The cause was not traced.

## A link that comes up on late bundles

`workloads/slow-router.toml` sometimes lost both packets of a new UDP flow with no refusal. `SuddenDelayTest` has the same fault with a new flow
every 5 ms, and lost 1 to 4 first packets in 8 of its 10 seeds. In the traced seed all were sent 545 to 610 ms after the delay began.

A sudden delay of 500 ms first looks like silence, so the router passes its frames to a peer. Then the first delayed bundles arrive. They were sent before the shard
noticed anything, so they say that it hears the router and does not avoid it. For half a second the link was up and healthy, and what the router sent on it arrived too old.

Bundles now carry their age (packet-age.md), so a link that has come up again counts as avoided until one bundle arrives within 250 ms. Keeping such a link
down would cut off a slow router that is the only one. Calling it degraded would start a hold-down after every pause.

That was not enough: on a starved machine the load test still failed in 2 of 10 runs. In the one I traced, a shard had stalled for 60 ms. Its link to the fast router was then
down for a moment, and the slow router was the only one up. With such stalls added to the scenario, three more paths to the slow router appeared:

| Path | Lost first packets in a seed | Rule |
|---|---|---|
| The stalled shard sent its output there | 22 to 26, with the last row | A link whose bundles have expired counts as down |
| The fast router, after its own stall, passed its frames there | 40 to 66 | A router's brief hold after losing an owner also applies if it has no backup |
| The buddy relayed through it, because it still reported the owner | 24 to 26 | No relay over a degraded link |

The load test then passed 12 of 12 runs on the same machine.
