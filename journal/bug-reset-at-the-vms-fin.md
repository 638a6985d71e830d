# A crossed close with a reordered segment kept its session

**Found by** a model tester of the clients. 0.5.0 ended these sessions with the [keepalives that broke live connections](bug-keepalives-break-live-connections.md).

**Symptom.** Both sides closed at once, and the server's ACK of the VM's FIN overtook its last data. Both sockets ended, but 10 of 10 sessions stayed `half_closed` for `timeouts.tcp_established`.

**Cause.** The VM's closed socket answers the late data with a RST at that segment's acknowledgment number, which is its FIN's. Linux accepts a RST there.
The agent knew that rule only for the server's RSTs, so it ignored this one as too old.

**Fix.** A bare RST at the VM's FIN closes the connection if the server has sent its FIN too. It has no cost.

**Rejected.** The same rule without the server's FIN. A NAT in the VM can send that RST for a half-closed, live connection, and a server that is not Linux may ignore it.
So if the late data has no FIN, the session still stays until its timeout.

**Test.** `ProbeResponderTest.BareResetAtTheVmsAcknowledgedFinClosesOnlyAfterTheServersFin`. The tester's script now leaves 0 of 10 sessions.
