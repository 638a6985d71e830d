# A RST that the VM ignored ended a live connection's session

**Found by** a model tester of the clients. 0.5.0 has it too.

**Symptom.** A firewall at the server rejected one of the VM's ACKs with a RST. The VM already had later data, so it ignored that RST, and both sockets stayed open.
After 10 idle seconds the gateway reset the connection: 10 of 10, with no fault.

**Cause.** The tracker accepts a RST at the VM's last acknowledgment, which a delayed ACK leaves behind the VM's real position. Only segments from both sides reverted a RST, and an idle server sends none.

**Fix.** An acknowledgment beyond the RST's sequence number reverts it, as it already did in the host agent. The close becomes unverified, so a keepalive still finds a later, valid RST.

**Wrong guess.** That a rule in `TrackAfterReset()` suffices. The buddy's fast path, and the owner's until the worker has read the event, translate that ACK without the tracker.
So the numbers that they record revert the RST too.

**Cost.** One keepalive for each such RST.

**Tests.** `IgnoredResetTest`, for each of the three paths, and `TcpTrackerTest.OnlyAnAckBeyondTheServersResetRevertsIt`. The tester's script now loses 0 of 10 connections.

## Regression: an aborted connection kept its session

**Found by** a model tester of this fix: 2 of about 670 aborts, with half of the server's later RSTs dropped.

**Cause.** After an abort, the server answers an earlier ACK of the VM with a second RST, at a lower number. The agent moved the end of the delivered data back to it, so the VM's last ACK seemed to overrule both RSTs.
That was harmless while the shard kept its own close.

**Fix.** The agent ignores a lower RST after an accepted one, unless the deliveries have a gap. If the network also swaps the two RSTs, the session still depends on the RST that answers the last ACK.

**Test.** `ProbeResponderTest.SecondResetThatAnswersAnEarlierAckHidesNoClose`. The tester's script left 8 of 8 sessions, and now none.
