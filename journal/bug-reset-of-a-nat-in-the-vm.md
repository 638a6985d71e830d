# A RST that the server ignored ended a live session

**Found by** reading the tracker, and shown in the simulator.

**Cause.** A NAT in the VM hands a segment that it finds invalid to the VM's stack, which sends a RST at that segment's acknowledgment number.
The tracker accepted a RST at the server's last acknowledgment even if the VM had sent more. A server that has that data ignores the RST, and its
ACK alone did not revert the close. A client that then waited 10 s for its response lost the session.

**Fix.** Such a RST is unverified. The host reports a close only if the server has acknowledged nothing beyond it.

A RST at the end of the VM's data still closes the session. The server accepts it, unless it is lost behind the gateway, which the gateway cannot see.

**Test.** `KeepaliveTest.ResetBehindTheVmsDataEndsASessionOnlyIfTheServerLacksThatData`.
