# An outdated entry of the host agent reported a live connection as closed

## After another agent had run

**Found by** a model reviewer of the [probes](bug-keepalives-break-live-connections.md).

**Cause.** The table was a file, trusted for 30 s. An agent of 0.5.0, or one without `$RUNTIME_DIRECTORY`, could meanwhile forward a new connection on a "closed" tuple.

**Fix.** The claim that 0.5.0 leaves no trace was wrong: it ends its predecessor's descriptor store. The table is now a memory file that only
the store holds, so just the next agent can have it. That needs no directory and no rule of age, which had also cleared an idle host's table.

**Cost.** The store's process stays a minute longer. The table is lost if that is killed too, as by `cluster crash`, and closed connections
may then keep their sessions: `test_agent_without_its_predecessors_child_reports_a_close` is expected to fail. A file could survive that if it
counted every write to each device, for comparison with the kernel's counters. That was not built.

**Tests.** `test_tuple_that_was_reused_under_another_agent_keeps_its_session` and `DescriptorStoreTest.OnlyTheStateFileOutlivesTheExpiry`.

## After an ACK that jumped by over 16 MiB

A lead from reading, confirmed by `ProbeResponderTest.FollowsAnAckThatJumpsByALargeWindow`. The agent took that ACK and all later segments for
another socket's. It then missed the close, and accepted a RST at exactly the outdated number, which the VM ignores.
It now uses the shard's rule, under which one number may move by any distance while the other stays.
