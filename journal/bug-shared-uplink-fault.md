# A fault of all uplinks moved slices

**Found by** model testers of the fixes for [lossy uplinks](bug-lossy-output-keeps-slices.md) and [dead BGP sessions](bug-dead-bgp-session-looks-healthy.md).

**Symptom.** A gateway that ignored over a fifth of its pings made slices gather on few shards, and no shard could be evacuated to the others.
A 5 s hang of the border's BIRD caused 12 to 31 owner changes.

**Cause.** Each shard reduced its measurements to a verdict, and replicas compared the verdicts. Shards with the same fault cross a threshold at
different times: by chance for pings, and by the phases of their timers for BGP. The earlier, higher threshold only moved the loss rate at which that happens.

**Fix.** Shards publish the measurements on their links (`UplinkReport`), and replicas compare those. 0.5.0 ignores that state.

- Loss is no part of `Health`. It counts only against a peer that has lost far less. The report has the number of probes, so a shard that has just started does not look better.
  With that comparison, 8 losses of 32 suffice. With 10, `LossyOutputTest` still lost packets after 3 s.
- A gateway that ignores half of the pings ignores five in a row every few seconds. So each recent burst of losses raises the threshold for silence.
- A missing BGP session counts only when neither shard's session has changed for 10 s. A local delay would only shift both ends of the outage.
- After 1 s, a shard that must leave accepts an impaired successor, which does not hand the slice back.

**Rejected.** A fourth value of `Health` for "some loss" is one more threshold, and 0.5.0 would drop the acks that carry it.

**Cost.** A silent uplink is noticed up to 1.5 s later behind a gateway that ignores pings, and one silent gateway of several 0.3 s later. A shard whose
BIRD dies hands over after 10 s, in which its buddy serves. If both replicas lose their sessions and other shards do not, the slice is down for that long.

**Tests.** `IgnoredPingsTest`, `LossyUplinkTest`, `UplinkMonitorTest`, `test_shard_is_evacuated_to_shards_that_lose_pings` and
`test_hang_of_the_border_routers_daemon_moves_no_slice`.

## The first losses looked like an outage

The simulator showed that a gateway's first losses can be five in a row, before any burst has raised the threshold. One shard cannot tell that from an outage, but the other replica has then
lost pings too. So a silence of under 20 pings counts only once the shard has lost three times as many as the other, and five more. Each ping that the buddy has lost in the last 12.8 s
therefore delays a real handoff by 0.3 s, up to 1.5 s. Test: `IgnoredPingsTest.MoveNoSlice`.

| Ignored pings | 2%, 4%, 15% | 8% | 35% | 50% | 60% |
|---|---|---|---|---|---|
| Of 20 seeds, those in which a slice's record changed within 40 s, before | 0 | 1 | 1 | 7 | 10 |
| After | 0 | 1 | 0 | 1 | 0 |

The two remaining runs were not traced. Random loss can give one shard a run of losses and another none, which is exactly what an outage gives them.
`OpenFaultIssuesTest.RunOfIgnoredPingsMovesNoSlice` forces such a run, of 800 ms, as an expected failure.
