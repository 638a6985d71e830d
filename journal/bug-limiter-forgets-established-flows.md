# Established UDP flows counted as new after a move or restart

A model tester of the hosts moved a VM with 400 UDP flows at a `vm_limits.first_packet_rate` of 50. Flows stalled for over 3 s.

**Cause.** The limiter knows a flow only from its own memory, so the next agent admits the flows again at the limit's rate.

**Tried.** An agent took all of a VM's connectionless flows as established for 30 s or 200,000 flows, if the attachment's move counter
was above 0. That passed the test, but every attachment has such a counter. A newly attached VM then opened 10,000 flows in 2 s at a limit
of 100, so it was undone.

**Not built.** The same with a flag that only `vm move` and a restart set. Or, exactly: the host marks a packet over the limit as unable
to open a session, and the shard translates it only if it has one.

**Fix.** A limiter also writes each admitted flow to a table that [outlives the process](bug-outdated-connection-table.md), and that `vm move`
copies before the attach. It keeps its own sets, because one VM can evict another's entries from that table.

**Cost.** 8 MiB for 262,144 flows of a host, and a lookup for each packet of an unknown flow.

**Tests.** `tests/e2e/test_vm_limits.py` and `VmLimiterTest.NextLimiterKnowsOnlyTheRecentlyAdmittedFlowsOfItsAttachment`.
