# A replayed RST ended the tuple's next connection during a partition

**Found by** the simulator (seed 401352 at 3689bc5, with overlapping faults).

**Symptom.** Both replicas deleted the session of an open connection.

**Cause.** A server reset a connection, and the VM reused the tuple 6 ms later, on the same public port. Two routers then replayed both connections. The old SYN and SYN-ACK
restarted the tracker with the old numbers, so it accepted the old RST, and ignored the new SYN-ACK. A probe corrects such a close (`MayBeStaleClose()`), but `timeouts.tcp_closed`
did not wait for its answer. In the seed the owner never sent one: it was cut from its buddy, and later lost its lease. An owner that lacks either runs no timers,
and `SessionExpiry::HandleTimer()` sent no probe once the timeout had passed.

**Fix.** A close that may be stale keeps the timeout of an established connection until a probe is answered.

**Cost.** Such a session stays for `timeouts.tcp_established` if its host never answers, as a dead one or one of 0.5.0.
Probes are also paced. A model tester made 4,000 such closes a second on two slices: there were 45,510 sessions instead of 31,147, a capped tenant had 405 refusals, and the last session ended
within 23 s instead of 12 s. The fix stays, because the old bug ended a live connection. `FastSliceTest.DoubtfulCloseEndsOnTimeWithoutAnAnswer` is expected to fail.

**Wrong guess.** That the seed's probe was lost because the host was cut off too. That cut has the same effect, though.

**Test.** `ReplayedCloseTest.ReplayedResetDeletesNoSessionDuringAPartition`, with either cut. It injects the copies itself.
`OnlyAResetAtTheVmsAcknowledgmentClosesAConnection` had no host. It now answers the probe, and expects the same time of expiry.
