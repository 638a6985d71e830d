# Connects that fail beside an isolated shard

**Symptom.** While one shard was cut from all others for 10 s, one or two connects failed whose address pair had only used other shards.
They had started in the cut's first 0.4 s. The original runs, at 25,000 flows/s, were not kept.

**Wrong guesses.** The start times suggested the replacement of the isolated buddy by the other owners. Five runs of 0.6.0 with 15 cuts showed no such failure.
They had 8,000 to 15,000 flows/s, on too few CPUs for valid timing, and tried in turn: few servers, so that every pair reveals its slice; mostly DNS;
four shards; 40% reused tuples with a short linger; and the peak's table size. A ledger on the isolated shard was no cause either, because every slice holds spare quota.

**A cause.** A home that has no port for a flow refers it to a slice that has reported free ports and a buddy within 600 ms. A referral ends only
when its target commits a revocation, which an isolated shard cannot. So every retry goes there, and is refused and counted. With one slice short of ports,
`workloads/isolated-shard.toml` had two such failures in a valid run of 0.6.0, 28 and 44 ms into the cut. Whether the original runs were short of ports is not known.

**The gateway is right.** If the home took the referral back alone, the target might already have admitted the flow, which would then have two public endpoints.

**The checker was wrong.** It assumed that a pair's admitted flows reveal every slice that a failed one can have used. It now also excuses a flow that starts in
the first 600 ms of a fault of a shard's links, if the record shows that its tenant had its fair share of some slice's ports then. Runs without such a shortage are checked as before.

**Test.** `FailedConnectTest.CutExcusesAFlowThatItsHomeMayHaveReferredBeforeItKnewOfTheCut`.

## A home that has referred all of a pair's flows

A later run had 39 such failures, at 20 a second from the cut's start. The map's hash key is random, so the slice that is short of ports is on a cut shard in only some runs.
That slice refers about half of the crawler's flows, so one pair in six has no flow on its own home. A run that cut each shard in turn failed only
in the cut of that slice's shard, with one connect, because its 8 s left only 0.2 s of starts whose retries all fell in it.

The checker now counts a slice on which the tenant has its share as a possible home. It had also missed that share, by about 200 ports that the
gateway holds until the next whole second. `FailedConnectTest.HomeMayBeASliceOnWhichTheTenantHasItsShare` tests the first change.

## With every flow's home

The checker now [computes each flow's home](causes-of-lost-packets.md), and its excuses are narrower. Sixteen runs had **no unexcused failure**.

| Workload | Runs (valid) | Failed connects of the cut shard's slices | Of a healthy home that was short of ports |
|---|---|---|---|
| `isolated-shard.toml` | 2 (0) | 2,844, 2,071 | 9, 4 |
| The same, with each shard cut in turn for 9 s | 3 (1) | 3,197, 3,619, 3,394 | 2, 6, 16 |
| That, with caps of 3,000 and 400,000 sessions | 3 (0) | 3,123, 3,060, 2,254 | 5, 0, 8 |
| That without those caps, at 25,500 flows/s on 32 idle vCPUs | 1 (0) | 31,189 | 55 |
| 6% of the peak traffic, with four cuts | 3 (0) | 651, 1,059, 948 | 0 |
| Half of the peak traffic, with four cuts, on 32 idle vCPUs | 1 (1) | 13,533 | 0 |
| `partitions.toml` | 3 (1) | 67, 47, 48 | 0 |

The other runs had four shared CPUs. A late generator made all invalid runs invalid.

So a failure outside the cut shard's slices needed a shortage of ports. In the seven examples that I read, the flow was the crawler's, its home was the slice with referrals, and it started 22 to 133 ms into a cut.
That is the referral above, as far as the record shows: no packet was captured. It stays a known issue, because a home that took its referral back could give a flow two endpoints.
The first runs' failures did not recur at their rate, so I cannot show whether they were referrals or flows whose home the old checker had guessed wrongly.

**Not traced.** One run at 6%, whose generators were 4 s late, counted 305 refusals as `quota_unavailable` during one cut. The two failed connects with that cause were excused, and the example's home had moved from the cut shard. The two runs on idle CPUs counted none.
