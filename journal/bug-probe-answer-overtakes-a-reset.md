# Open: the answer to a probe overtakes the VM's RST

**Found by** the simulator (seed 405397 at 3689bc5).

**Symptom.** A VM's RST did not reach the server.

**Cause.** An idle session had an unverified close, so the owner repeated its probe. The VM aborted the connection just before one arrived. The host's answer, "closed",
took the direct path and overtook the RST, which passes a router. `PacketTracker::TrackProbeAnswer()` assumes that the closing segment of such a session has already passed,
and counts `timeouts.tcp_closed` from the last packet. The simulator's 300 ms had expired by then, so the session ended before the RST arrived.

The probes end with the first answer after 2 s of idle time. So, from reading the code, the default of 10 s also needs probes that stay unanswered for that long.

No fix was tried.

**Test.** `SecondProbeTest.ResetThatTheAnswerOvertakesIsDelivered` is expected to fail.
