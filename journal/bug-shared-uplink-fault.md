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
lost pings too. So I let a silence of under 20 pings count only once the shard had lost three times as many as the other, and five more.

| Ignored pings | 2%, 4%, 15% | 8% | 35% | 50% | 60% |
|---|---|---|---|---|---|
| Of 20 seeds, those in which a slice's record changed within 40 s, before | 0 | 1 | 1 | 7 | 10 |
| After | 0 | 1 | 0 | 1 | 0 |

The two remaining runs were not traced. Random loss can give one shard a run of losses and another none, which is exactly what an outage gives them.
`OpenFaultIssuesTest.RunOfIgnoredPingsMovesNoSlice` forces such a run, of 800 ms, as an expected failure.

**That rule was undone.** Each ping that the buddy had lost in the last 12.8 s delayed a real handoff by 0.3 s. A model tester cut one uplink behind a gateway that ignored 1 ping in 15, and 6 s after
an outage of all uplinks. TCP stalled for 3.7 s, which is worse than a needless handoff that loses nothing. Without the rule it stalls for 1.9 s in both cases (one run each).
`SharedPingLossTest` covers both, and `IgnoredPingsTest.MoveNoSlice` is again expected to fail at 50%.

## Shared losses hid a flapping uplink

**Found by** the same tester. The gateway ignored 1 ping in 3, and one uplink was down for 1.5 s of every 2.4 s. Its shard never handed over, as 0.5.0 did.

**Cause.** The ignored pings had raised the threshold for silence to 2 s. And once the buddy loses a third of its pings, no shard can lose three times as many.

**Fix.** A difference of 32 losses also suffices. For two uplinks with equal, independent loss, that is at least four standard deviations, with the minimum at 50%.
The handoff comes within four flaps. In the tester's case TCP now stalls for at most 1.9 s (one run).

**Test.** `SharedPingLossTest.ShardWithAFlappingUplinkHandsItsSlicesOver`.
