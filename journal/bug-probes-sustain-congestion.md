# Probes and copies sustain a link's congestion

A model reviewer of the tests' history found that the link of `OnlyRouterOfAHostRecoversFromBriefCongestion` had been raised from 450,000
to 2,500,000 bytes a second. At 900,000 and 1,500,000 the load fits, but the disruption lasts 5 to 6 s after a delay of 2 s has ended.

**Cause.** Probes queue behind data while another router answers at once, so shards are declared down up to 125 times a second. Each
suspicion probes every next hop each millisecond, up to 4,600 probes a second, and each failure replays copies into the same queue.

| Tried | Result |
|---|---|
| A probe is overdue after the longest round trip of the last second | The disruption lasts as long |
| At most two probes in each round trip | Mostly recovers at once at 900,000 and 1,500,000. Disruptions of 20 to 80 ms recur, and 450,000 takes 5 s |
| Both | No disruption at 1,500,000, and one of 60 ms at 900,000 |

Neither was kept. Both slow the detection of a real failure after a stall, which was not measured.

**Fix.** The witness was wrong: another router does not share the queue to the shards. In a shared queue no probe overtakes another. So until its probes
are 50 ms late, a shard is down only once another shard has answered a later probe. Until then its empty rounds last a quarter of its oldest probe's wait.
A shard that really fails is overtaken within two probes, so its detection is as fast as before.

Disrupted seconds, 4 to 10 s after the fault, with XDP and without:

| Bytes/s | Before | Only longer rounds | Only no verdict while all shards are overdue | The fix |
|---|---|---|---|---|
| 1,500,000 | 1.04, 1.00 | 0.02, 0 | 0.88, 0.88 | 0, 0 |
| 1,200,000 | 0.88, 0.86 | 0, 0 | 0.56, 0.78 | 0, 0 |
| 900,000 | 0.66, 0.74 | 0, 0.28 | 0.48, 0.48 | 0.02, 0 |
| 700,000 | 0.70, 0.66 | 0.42, 0.02 | 0.60, 0.50 | 0.68, 0.68 |

Longer rounds for an overtaken next hop made a sender blame it after the sender's own outage.

**Cost.** A router that is cut from all shards at once needs about 55 ms to notice, not 7 ms. Its copies cover that time.

At 750,000 bytes/s and below, the congestion usually still outlasted its cause; see the last section.

**Tests.** `SlowRouterTest.OnlyRouterOfAHostRecoversOnASlowLink`. Without XDP, `OnlyRouterOfAHostRecoversFromBriefCongestion` had failed before its fault, with
49 ms of queueing.

`FrozenMachineTest` had also failed without XDP, by a mistake of its own: the frozen router's BFD kept running. That is a paused process, which upstream
leaves after 600 ms, and the test expected replies after 100 ms.

## Regression: a router that is cut from all shards loses its copies

A model tester cut one of two routers from all shards for 0.5 s, and about 50 ms of some slices' packets were lost.

**Cause.** With no shard answering, each went down at its own late time. If the owner went first, the equally cut buddy was still up and received the
copies, which have one attempt. `RouterCutFromEveryShardIsAvoided` ignores the first 70 ms, so it passed.

**Fix.** When a next hop fails, all of its kind that have enough misses fail in the same tick. On a local cluster, 6 of 12 cuts lost 23 to 30 datagrams
before, and none of 24 lost any afterwards.

**Test.** `FabricTest.RouterCutFromEveryShardAtAnyPhaseLosesNothing`.

The expected failure `OnlyRouterOfAHostRecoversOnANearlyFullLink` then passed at its one rate, although the congestion is not fixed. It now demands
recovery at 650,000, 700,000 and 750,000 bytes/s. Disrupted seconds with XDP:

| 1,000 bytes/s | 450 | 500 | 550 | 600 | 650 | 680 | 700 | 720 | 750 | 800, 900, 1,200 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before this fix | 0.18 | 0.78 | 0.70 | 0.66 | 0.94 | 1.26 | 1.26 | 0.64 | 0.40 | 0 |
| After | 0.64 | 0.78 | 0.58 | 0.66 | 0.48 | 0 | 0 | 0.64 | 0.40 | 0 |

## The slowest links: the detour was held down

Counting the link's bytes by kind refuted this file's title for these rates. The test offers 1,102,000 bytes/s, and 569,000 once the replies have left the router. Control links add 58,000 and probes
about 52,000. So the router needs its detour at all times. The delay of 2 s put that path into a hold-down, and a degraded route ranks above a degraded detour.

**Wrong guess.** Keeping all shards up while any of them still echoes removed most copies, and passed at 750,000. At 650,000 to 700,000 it was worse (0.68 to 1.26 s), because the false failures
had been what sent packets to the detour.

**Fix.** While one of a router's routes is failing, a path to an unimpaired peer that is only held down counts as healthy. The hold-downs of the peer's own routes still apply, because they protect its flows.

**Test.** `SlowRouterTest.OnlyRouterOfAHostRecoversOnANearlyFullLink` demands no disruption at each of its three rates.
Without XDP, 700,000 bytes/s still has 0.08 s, about as much as these links have without the fault.

## The end of a hold-down

Eight more bytes of tunnel header made that test fail at 700,000 bytes/s. A sweep showed that it had passed by phase: the hold-down ends 8 to 11 s after the fault, all load returns,
and the queue grows for another round trip after it has reached 50 ms. The first guess, the allowance for jitter, changed nothing.

| Of 17 rates from 620,000 to 780,000, from 4 to 16 s | With a delay over 100 ms | Longest delay |
|---|---|---|
| Before | 15 | 194 ms |
| Three late echoes make a path late at once (9 rates) | 5 | 194 ms |
| And for 1 s after a hold-down, the limit is 25 ms above the idle round trip | 1 | 102 ms |
