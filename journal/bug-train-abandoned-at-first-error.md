# A train was abandoned at its first send error

**Found by** a model tester. `socket_mtu_exceeded` counted 15% fewer drops than there were, and other packets were lost too.

**Cause.** A GSO train with segments over the interface's MTU fails as a whole. That counted once, and also lost the train's last datagram, which may be
short enough. The fallback that sends single datagrams stopped at its first error in the same way.

**Fix.** `EMSGSIZE` also selects the fallback, which now continues after an error and counts each datagram. A train that fails for another reason,
such as a full send buffer, still counts once.

**Test.** `UdpInterfaceTest.DatagramsOverTheMtuHaveTheirOwnCounter` had asserted the wrong count. It now expects two drops, and the third datagram's arrival.
