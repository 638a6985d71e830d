# The last captured datagrams of a silent VM stayed valid

**Found by** a model review of the [input checks](routed-input-checks.md).

**Symptom.** The fast path translated a captured datagram at any later time, if its VM had sent nothing since.

**Cause.** It compared the send time only with the attachment's latest.

**Fix.** It also counts the time since that latest send time first arrived, as the worker does.

**Cost.** A VM's entry has two cache lines instead of one: 16 MiB more at the default capacity. The effect on speed was not measured.

**Test.** `DataPathTest.CapturedPacketOfASessionGoesStaleAlsoIfItsVmIsSilent`.

## Open: a receiver that has not heard from the sender

Its first datagram carries nothing that the receiver has chosen, and the clocks are unrelated, so a captured one and a fresh one look the same. A fix needs
synchronized clocks, or a handshake between each attachment and worker that delays first packets and every failover. Neither was built.
`DataPathTest.CapturedPacketIsStaleAtAWorkerThatHasNotHeardFromItsVm` is expected to fail.
