# A handoff under traffic restarted every idle timer

**Found by** the simulator: in 16 of 100,000 seeds of 0.5.0, such as 4839 and 9901, an abandoned connect kept its session too long.

**Cause.** A previous owner that has entries left to send stays the owner for a moment after the swap. The record then names it as the buddy,
and its activity puller took that for a replacement of its buddy. At the change of role it gave up on the "replaced" buddy's last report and
recorded unseen packets, which its next report passed on to the new owner. So the handoff counted as the loss of a replica: it added a lease
and a timeout to every session, and sent a keepalive for every connection.

In both seeds the outage extension had kept the session until then. I first suspected that extension, but it ends on time.

**Fix.** A replica that the record does not name as the owner has no buddy to ask.

**Test.** `KeepaliveTest.HandoffUnderTrafficSendsNoneAndDelaysNoExpiry`. The older test handed over an idle slice.
