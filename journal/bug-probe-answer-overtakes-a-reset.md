# The answer to a probe overtook the VM's RST

**Found by** the simulator (seed 405397 at 3689bc5). The trace of seed 502754 at d7c7c49 shows the same order.

**Symptom.** A VM's RST did not reach the server.

**Cause.** An idle session had an unverified close, so the owner repeated its probe. The VM aborted the connection just before one arrived. The host's answer, "closed",
took the direct path and overtook the RST, which passes a router. `PacketTracker::TrackProbeAnswer()` assumed that the closing segment of such a session had already passed,
and counted `timeouts.tcp_closed` from the last packet. The simulator's 300 ms had expired by then, so the session ended before the RST arrived.

The probes end with the first answer after 2 s of idle time. So, from reading the code, the default of 10 s also needs probes that stay unanswered for that long.

**Fix.** After the answer "closed", at least 2 s of the closed timeout remain, or all of a shorter one. That also covers a late answer for a
[close that may be stale](bug-replayed-reset-ends-next-connection.md), which had the same race.

**Cost.** With the default timeouts, only a session whose answer comes over 8 s after its last packet lasts longer, by up to 2 s.

**Tests.** `SecondProbeTest.ResetThatTheAnswerOvertakesIsDelivered` and `ProbeScheduleTest.SessionOutlivesALateAnswerThatMayHaveOvertakenAReset`.
