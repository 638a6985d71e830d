# Three recorded doubts about a session's lifetime

| Doubt | Result |
|---|---|
| A session expired 0.1 s early in seeds of 0.4.0 | Not reproduced in 9,000 seeds, which check every live flow. They did find one early end in a draft of the keepalives, which measured an idle time from the start of a tick: `KeepaliveTest.PendingConnectOnAnOpenSessionHasItsWholeTimeout` |
| A first packet that is refused at its commit leaves its session until the idle timeout | Open, but narrow. A commit that follows the packet's timeout of 900 ms deletes the session. It stays if the commit comes first but finds the packet too old to send: over 880 ms, or 800 ms for a copy. `OpenFaultIssuesTest.FirstPacketThatIsRefusedAtItsCommitLeavesNoSession` shows both, the second as an expected failure. No fix was tried: the commit's handler would first have to tell a new session from a restored one, whose flow may be live |
| A CPU writes to a fast-path entry that has been given to another session | It could delay an expiry, or leave wrong sequence numbers. The last freed entry was reused first. Now the oldest is, once a sixteenth of the table has been freed after it: `IndexPoolTest.FreedEntryIsNotReusedAtOnce`. The race itself was never observed, and remained in a full table until [CPUs pinned their entries](bug-write-to-reused-session-entry.md) |
