# A busy neighbor made a VM's sessions leak

**Found by** a model tester of the clients.

**Symptom.** A tenant held 1,000 idle connections while another made 600,000 short connects on the same host. Its servers then reset them during a shard's crash.
In two runs, 58 and 43 sessions stayed established and counted against its cap.

**Cause.** The agent's connection table evicted the oldest entry of any VM, so closed connections displaced idle ones. The agent then answered the shard's keepalives with "unknown".

**Fix.** Both of the agent's tables use the rule that the [limiter's](bug-limiter-forgets-established-flows.md) had. A full set evicts an entry that ended over a minute ago, or else one of the attachment with the most entries.
Among those, an established connection ages 140 times slower than others.

**Rejected.** Always evicting closed connections first. Sockets that end without a segment would fill the table for good, and a close would then be forgotten before its keepalive.

**What stays.** If a host opens thousands of connections each second, its busiest VMs can still lose entries that have been idle for many minutes.

**Tests.** `ProbeResponderTest.BusyVmEvictsNoOpenOrRecentlyClosedConnectionOfAnother`, `ShortConnectionsEvictNoIdleOneOfTheSameVm` and `ConnectionsOfEndedAttachmentsAreEvictedFirst`.
