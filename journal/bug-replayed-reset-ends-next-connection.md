# A replayed RST ended the tuple's next connection during a partition

**Found by** the simulator (seed 401352 at 3689bc5, with overlapping faults).

**Symptom.** Both replicas deleted the session of an open connection.

**Cause.** A server reset a connection, and the VM reused the tuple 6 ms later, on the same public port. Two routers then replayed both connections. The old SYN and SYN-ACK
restarted the tracker with the old numbers, so it accepted the old RST, and ignored the new SYN-ACK. A probe corrects such a close (`MayBeStaleClose()`), but `timeouts.tcp_closed`
did not wait for its answer. In the seed the owner never sent one: it was cut from its buddy, and later lost its lease. An owner that lacks either runs no timers,
and `SessionExpiry::HandleTimer()` sent no probe once the timeout had passed.

**Fix.** A close that may be stale keeps the timeout of an established connection until a probe is answered.

**Cost.** Such a session stays for `timeouts.tcp_established` if its host never answers, like the open connections of a dead host. No owner can tell that from the partition above,
so `FastSliceTest.DoubtfulCloseEndsOnTimeWithoutAnAnswer` is expected to fail.

**Wrong guess.** That the seed's probe was lost because the host was cut off too. That cut has the same effect, though.

**Test.** `ReplayedCloseTest.ReplayedResetDeletesNoSessionDuringAPartition`, with either cut. It injects the copies itself.
`OnlyAResetAtTheVmsAcknowledgmentClosesAConnection` had no host. It now answers the probe, and expects the same time of expiry.

## Regression: closed sessions waited for the pacing, or for an old agent

**Found by** a model tester, who made 4,000 such closes a second on two slices: there were 45,510 sessions instead of 31,147, and a capped tenant had 405 refusals.

| Cause | Fix |
|---|---|
| Probes left at 800 a second, or a twentieth of the table, so the table grew to 20 s of closes | Closed sessions have their own queue, which sends its longest backlog in 1 s |
| A new owner waited 5 s before any probe, and no such session ended meanwhile | After a handoff, the delay counts from the last packet |
| An agent of 0.5.0 answers without a report, which the owner ignored | That answer counts as "unknown". Every query about a closed session now asks for a report, so a current agent never sends one like it |

On a local cluster, one VM sent a FIN and a RST on 1,700 to 2,000 connections a second for 25 s, all on one slice, with a cap of 28,000. The machine was busy, so the rate varied.

| Case | Peak sessions before | After | Refusals before | After | Last session's end before | After |
|---|---|---|---|---|---|---|
| No fault, two runs | 24,698 and 28,000 | 24,360 and 21,927 | 0 and 1,453 | 0 | 17.4 and 15.7 s | 9.9 and 10.0 s |
| The owner is evacuated | 28,000 | 21,384 and 19,582 | 8,084 | 0 | 14.6 s | 10.2 and 9.7 s |
| Agent of 0.5.0, 500 a second, cap 7,000 | 7,000 | 5,122 | 5,504 | 0 | None had ended after 40 s | 10.0 s |

**Not built.** No pacing: a takeover would send the probes of 10 s of closes in one tick.

**Tried.** A checkpoint of each verified close, so that the next owner need not ask again. It passed a unit test, but an evacuation still caused 3,168 to 7,672 refusals.
From reading, the previous owner reports a FIN without an acknowledgment as a missed event, which makes the close unverified again.

**Cost.** Behind an agent of 0.5.0, a stale close still ends a live connection.

**Tests.** `ProbeScheduleTest.ClosesThatNeedAnAnswerEndOnTimeAtAHighRate`, `SpreadsTheProbesOfInheritedClosesOverOneSecond` and `HandoffDoesNotDelayTheProbeOfAClose`.
`FastSliceTest.DoubtfulCloseEndsOnTimeBehindAnAgentThatSendsNoReport` and `AnswerToAReachabilityQueryVerifiesNoClose`.
