# An ACK that crossed reordered data hid a RST

**Found by** the simulator (seed 86225 at b595a8c).

**Symptom.** A connection that its server had reset kept its session, although the host agent answered the probes.

**Cause.** The agent resumed from a pause and delivered the server's data out of order, which marks a gap. It then read an empty ACK that the VM had queued before those deliveries.
After a gap, `Connection::TrackOutbound()` treats such an ACK as the VM's rejection of the data, and moves `delivered_end_` back. The VM sent nothing more, so the RST matched neither
`delivered_end_` nor `vm_ack_`, and the agent reported the connection as open. Any ACK of the data before the RST corrects this. A real VM should send one at once for reordered data (RFC 5681); the simulated one does not.

The ACKs of a real VM did not help if the agent delivered the RST before it read them: the first duplicate ACK overruled the RST.

**Fix.** The numbers of a crossed ACK equal those of a rejection, but the deliveries differ: the agent never noticed that they had filled the gap. It now keeps one range that has all
missing data, and shrinks it from either end. Once that is empty, the data counts as delivered in order. A SACK block that crosses an accepted RST marks no new gap.

**Rejected.** Accepting a RST at the end of data that an ACK has rejected. A spoofed segment and a spoofed RST in the window would then end an open connection whenever the VM sends no challenge ACK.

**What stays.** The range is lost if it starts over 65,535 bytes before the end of the delivered data. It also stays if a segment lies strictly inside it, or has an outdated acknowledgment number.
A crossed ACK then still hides the RST, and the session lasts until its idle timeout.

**Cost.** The format version of the agent's table changes. An entry still has 64 bytes.

**Wrong guess.** That an [early probe](bug-second-probe-precedes-a-close.md) was the cause. The seed passes after that fix, but runs differently there.

**Tests.** `SecondProbeTest.RevealsAResetAfterReorderedDataAndACrossedAck` and `ProbeResponderTest.LateAcksOfReorderedDataDoNotOverruleAReset`.
`ChallengeAckOverrulesAResetBehindAGapThatIsNotFilled` guards open connections. `LateAckOfDataWithTwoGapsDoesNotOverruleAReset` is expected to fail.
