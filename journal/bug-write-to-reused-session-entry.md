# A CPU could write to the next session's entry

**Found by** a model developer, by reading. A CPU that has matched a session later writes its packet time, sequence numbers and event counters.
If the worker has meanwhile given the entry to another session, that one can expire late or start with wrong sequence numbers.
[Delayed reuse](bug-session-lifetime-leads.md) did not cover a full table. It was never seen in a cluster.

**Fix.** A hazard pointer. A CPU publishes the entry's index before its last check of the entry's version, and clears it after the packet. The worker reads
all CPUs' pins once for 256 removals, or when it has no other entry, and keeps a pinned entry back. The new session then counts as missing until the next scan.

| Alternative | Why not |
|---|---|
| A delay in time | A virtual CPU can stall for longer |
| A second check of the version | The write can still follow the reuse |
| `membarrier`, which waits for RCU | It blocks for milliseconds, and covers no worker without XDP |

**Cost.** One atomic exchange on the CPU's own cache line for each matched packet.

A VM's entry has no pin. A late write there causes one extra probe, or restarts the VM's send clock.

**Test.** `TranslatorTest.PacketOfARemovedSessionLeavesNoTraceInTheNextSessionOfAFullTable` replaces the session in the middle of a packet.
