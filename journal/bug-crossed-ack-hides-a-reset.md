# Open: an ACK that crosses reordered data hides a RST

**Found by** the simulator (seed 86225 at b595a8c).

**Symptom.** A connection that its server had reset kept its session, although the host agent answered the probes.

**Cause.** The agent resumed from a pause and delivered the server's data out of order, which marks a gap. It then read an empty ACK that the VM had queued before those deliveries.
After a gap, `Connection::TrackOutbound()` treats such an ACK as the VM's rejection of the data, and moves `delivered_end_` back. The VM sent nothing more, so the RST matched neither
`delivered_end_` nor `vm_ack_`, and the agent reported the connection as open. Any ACK of the data before the RST corrects this. A real VM should send one at once for reordered data (RFC 5681); the simulated one does not.

No fix was tried. The numbers of a crossed ACK equal those of a rejection, and a rule that accepted the RST could end an open connection.

**Wrong guess.** That an [early probe](bug-second-probe-precedes-a-close.md) was the cause. The seed passes after that fix, but runs differently there.

**Test.** `SecondProbeTest.RevealsAResetAfterReorderedDataAndACrossedAck` is expected to fail.
