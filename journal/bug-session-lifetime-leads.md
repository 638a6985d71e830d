# Three recorded doubts about a session's lifetime

| Doubt | Result |
|---|---|
| A session expired 0.1 s early in seeds of 0.4.0 | Not reproduced in 9,000 seeds, which check every live flow. They did find one early end in a draft of the keepalives, which measured an idle time from the start of a tick: `KeepaliveTest.PendingConnectOnAnOpenSessionHasItsWholeTimeout` |
| A first packet that is refused at its commit leaves its session until the idle timeout | Fixed. Only a packet that timed out in the session's queue marked the session for deletion. It stayed if the commit came first but found the packet too old to send: over 880 ms, or 800 ms for a copy. Admission now records each session that it creates. The commit refuses such a session's old packets first, and deletes it if none remains. A restored session stays, because its flow may be live. `PacketAgeTest.FirstPacketThatIsRefusedAtItsCommitLeavesNoSession` was the expected failure |
| A CPU writes to a fast-path entry that has been given to another session | It could delay an expiry, or leave wrong sequence numbers. The last freed entry was reused first. Now the oldest is, once a sixteenth of the table has been freed after it: `IndexPoolTest.FreedEntryIsNotReusedAtOnce`. The race itself was never observed, and remained in a full table until [CPUs pinned their entries](bug-write-to-reused-session-entry.md) |
