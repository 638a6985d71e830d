# A crossed close with a reordered segment kept its session

**Found by** a model tester of the clients. 0.5.0 ended these sessions with the [keepalives that broke live connections](bug-keepalives-break-live-connections.md).

**Symptom.** Both sides closed at once, and the server's ACK of the VM's FIN overtook its last data. Both sockets ended, but 10 of 10 sessions stayed `half_closed` for `timeouts.tcp_established`.

**Cause.** The VM's closed socket answers the late data with a RST at that segment's acknowledgment number, which is its FIN's. Linux accepts a RST there.
The agent knew that rule only for the server's RSTs, so it ignored this one as too old.

**Fix.** A bare RST at the VM's FIN closes the connection if the server has sent its FIN too.

**Cost.** A firewall in the VM can send the same RST for a live socket. A model tester of this fix then also dropped that RST and the server's retransmissions for 18 s, and lost 8 of 8 responses; with 2 s, none.
The agent cannot tell the two apart, and a bare RST at the end of the VM's data already had that exposure. The fix stays, because the leak needs only one reordered segment, whereas this needs a RST that would have ended the connection had it arrived, and a long outage.
`ProbeResponderTest.LostResetOfAFirewallInTheVmClosesNothing` is expected to fail.

**Rejected.** The same rule without the server's FIN. A NAT in the VM can send that RST for a half-closed, live connection, and a server that is not Linux may ignore it.
So if the late data has no FIN, the session still stays until its timeout.

**Test.** `ProbeResponderTest.BareResetAtTheVmsAcknowledgedFinClosesOnlyAfterTheServersFin`. The tester's script now leaves 0 of 10 sessions.
