# The host agent missed two RSTs that Linux accepts

**Found by** a model tester of the clients. A server closed while the VM's data was in flight, and one later packet was lost. 50 of 50 sessions stayed `half_closed`.

**Cause.** The server's RST has the sequence number of its FIN. The agent followed RFC 5961 and answered "open", but Linux accepts that RST,
and also one at the end of its last SACK block.

**Fix.** The agent accepts both. A VM that rejects the second sends a challenge ACK, which overrules it.

**Limit.** A duplicate ACK that crosses such a RST looks like that challenge, so the session stays unless the ACK draws another RST.

**Tests.** The three `ProbeResponderTest.ResetAt*`.
