# A close through a replaced buddy went unnoticed

**Found by** the simulator, in 1 of 11,200 seeds.

**Cause.** A connection gets two probes after unseen packets, and the second follows the end of every stale lease. A buddy was replaced between the two probes of an earlier fault.
The second answer counted as both answers for that replacement too. The old buddy then translated a RST, and nothing asked again.

**Fix.** The pair of answers is dated by the first, so it starts again.

**Test.** `ProbeScheduleTest.StartsAgainIfUnseenPacketsBeganBetweenTheTwoProbes`.

## A lease that outlasts the second probe

**Found by** the simulator (seed 49571), whose lease of 2 s exceeded its probe delay of 1.5 s. A deposed owner translated a RST after both probes. The product needs a `failover.lease` of over 130 s for that.

**Fix.** The second probe also waits for the end of that lease.

**Test.** `SecondProbeTest.FollowsTheDeposedOwnersLease`.

## A handoff between the two probes

**Found by** the simulator (seed 65401). The first probe overtook an unverified RST on the way to the host, and a handoff then lost the second. The probe follows after half of
`timeouts.tcp_closed`, and the host drops a RST that is 900 ms late, so this needs a timeout below about 2 s.

**Fix.** The first guess was that the schedule must be replicated. But the mark of an unverified close already is, and the early answer had cleared it.
The owner now ignores the answer "open" to a probe that followed the last packet by less than 2 s, so the mark stays and any owner asks again.

**Test.** `SecondProbeTest.SurvivesAHandoff`.
