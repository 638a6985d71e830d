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

**Tests.** `tests/e2e/test_vm_limits.py` and `VmLimiterTest.NextLimiterKnowsOnlyTheUnexpiredFlowsOfItsAttachment`.

## Idle flows, and a busy neighbor

A model tester of the clients left 1,000 UDP flows idle for 65 s, with no fault and a limit of 200. Their sessions were live, but 797 lost their next datagram.

**Cause.** The limiter forgot a flow after 30 to 60 s. Also, the shared table evicted its oldest entry, so in a unit test a busy VM displaced all 100 flows that another's next limiter needed.

**Rejected.** A longer retention. Replies refresh a session too, and a tenant's timeout, which the host does not know, can be 30 days.

**Fix.** The host has no timeout. It forgets a flow at the query that a shard sends 300 ms before the expiry, unless its answer delays that. A full set of the table evicts an entry of an
ended attachment, or else of the attachment with the most entries there.

**Cost.** A VM's own sets take up to 9 MB instead of 5. A flow that resumes in its last 300 ms counts as new.

**Tests.** `HostAgentTest.IdleFlowIsNewOnlyAfterItsSessionHasExpired`, `VmLimiterTest.BusyVmEvictsNoFlowThatTheNextLimiterOfAnotherNeeds` and `FlowsOfEndedAttachmentsAreEvictedFirst`.

## That fix never forgot an answered DNS query

**Cause.** A shard sent the query only if an outage could delay the expiry. So the tuple of an answered DNS session, or any with `timeouts.outage_extension = 0s`, stayed known, and its next flow bypassed the limit.

**Fix.** The query precedes the expiry of every UDP and ping session.

**Cost.** One datagram for each DNS session.

**Test.** `test_tuple_of_an_expired_dns_session_counts_as_a_new_flow`.

## After a host's new `listen`

A model tester of the clients restarted an agent on another port and ran `vm refresh`. At a limit of 200, 799 of 1,000 established flows lost their next datagram.

**Cause.** That refresh issues an attachment with the next move counter, and the tables had the flows under the previous one.

**Fix.** It transfers the flows and connections, as a move does.

**Test.** `test_established_flows_are_not_limited[change_agent_port]`.

## After an outage of the host

**Found by** two model reviewers, from reading. A simulator scenario confirmed it, and for every UDP session, not only for DNS.

**Cause.** A host with an outage since the session's last packet answers the announcement instead of forgetting the tuple. It also answers the announcement after the delay, so it never forgot
the tuple, whose next flow bypassed the limit.

**Rejected.** Forgetting the tuple at every announcement. The flows that an outage has delayed would all count as new when it ends.

**Fix.** If the host has answered since the last packet, the shard sends one more query with the Delete. Its duration of 1 ms means that the session has expired, and it gets no answer.

**Cost.** One datagram for each such session. If that or the host's answer is lost, the tuple stays known, as after a lost announcement.

**Test.** `OutageExpiryTest.TupleOfAnExpiredSessionCountsAsANewFlow`.
