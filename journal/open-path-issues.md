# Open issues of the packet paths

**A dead process's queue on the BGP fabric.** A model tester found that a kill or pause loses, until the takeover, every packet that needs the worker: large replies,
pings, fragments, and lookups during a drain. The XDP program could pass them to the other replica once the worker's heartbeat has expired. But that timeout is most of
the 70 ms until the takeover, so it would pass the test, which delays the takeover, and save few real packets. A fix needs copies at the sender, which is the
internet for replies, or a second process that reads the dead one's queue, which [was tried](bug-dead-process-keeps-its-routes.md).

## Attempts to reproduce unexplained losses

Only the first has a test.

- **A router without XDP that is killed and started again** lost replies of 1 to 11 of 32 flows, in 4 of 4 runs. That is the documented loss of replies on their way to a failed router.
  Eight more runs timed each packet. They lost no request and 0 to 9 replies, all within 13 ms of each other and while the kill command ran. The start lost none, whether it followed at once or after 1 s.
  With XDP the program keeps forwarding until the routes are withdrawn. `OpenFaultIssuesTest.RouterWithoutXdpThatRestartsAtOnceLosesNoReply` is an expected failure,
  and requires that only replies sent while the router was down are lost. See also [limits-without-a-fix.md](limits-without-a-fix.md).
- **TCP stalls behind a rate-limited router.** The five audit seeds ran once each on afe72c5, on a busy machine. Four had no such stall. 9065484 had stalls and one early
  port reuse, in a run that the audit declared invalid because its own server stalled. 7860305 kept three half-closed sessions, and 6912653 lost three first packets outside a fault.
  [audit.md](audit.md#four-failures-on-a-busy-machine) has their analysis.
- **A handshake packet that a pause lost.** The pause cases of `test_shard_fault_loses_no_packet_and_fails_no_connect` passed in two more runs.
