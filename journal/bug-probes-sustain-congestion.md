# Probes and copies sustain a link's congestion (open)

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

Test, expected to fail: `SlowRouterTest.OnlyRouterOfAHostRecoversOnASlowLink`.
