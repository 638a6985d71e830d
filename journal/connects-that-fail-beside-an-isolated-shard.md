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
