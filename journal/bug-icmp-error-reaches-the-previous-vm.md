# An ICMP error could reach the VM that had a port before

**Found by** a model reviewer, which checked why the simulator's checker had begun to exempt dormant sessions. It was shown in the simulator only. The code was that of 0.7.0.

**Symptom.** A slice loses a replica, and an idle session becomes dormant. Within the same lease its buddy is cut off, together with a router, and is replaced.
The port is freed, and another tenant gets it for the same remote endpoint. An ICMP error about the new flow arrives at that router, and the former buddy delivers it, with the quoted bytes, to the previous VM.

**Cause.** A port does not wait for the lease of a replica that was replaced after the session's timeout, because that replica translates nothing without a renewal.
But an ICMP error refreshes no session (RFC 5508 REQ-6), so it needed no renewal and was translated at once.

**Fix.** Owners and buddies translate an ICMP error, in either direction, only for a current session. A host's reachability answer and close notice are not translated, and work as before.
Letting an error renew the session would break REQ-6. Holding the port for each later lease would keep it for good under repeated failures.

**Cost.** An error about a packet that only a lost replica has translated is dropped if the session is overdue or dormant. The flow's next packet renews the session, and its errors arrive.

**Tests.** `StaleIcmpErrorTest.ErrorAboutAReusedPortDoesNotReachItsPreviousVm` fails without the fix. `PacketVerdictTest.IcmpErrorsNeedACurrentSession` covers an owner.
With a deposed owner in place of the buddy, the scenario's port stayed bound until that owner's lease had ended.
