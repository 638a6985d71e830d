# Open issues of the packet paths

None of these had an attempt in code. Each has a test that is expected to fail.

**A dead process's queue on the BGP fabric.** A model tester found that a kill or pause loses, until the takeover, every packet that needs the worker: large replies,
pings, fragments, and lookups during a drain. The XDP program could pass them to the other replica once the worker's heartbeat has expired. But that timeout is most of
the 70 ms until the takeover, so it would pass the test, which delays the takeover, and save few real packets. A fix needs copies at the sender, which is the
internet for replies, or a second process that reads the dead one's queue. Test: `test_paused_process_loses_no_reply_above_the_tunnel_mtu`.

**Incomplete fragmented packets at a change of owner.** The reassembler's content is not replicated. For a planned handoff, the old owner would have to keep each
fragment's original form and relay it. Test: `OpenPathIssuesTest.PlannedHandoffKeepsAnIncompleteFragmentedPacket`.
