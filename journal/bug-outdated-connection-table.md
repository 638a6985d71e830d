# An outdated entry of the host agent reported a live connection as closed

## After another agent had run

**Found by** a model reviewer of the [probes](bug-keepalives-break-live-connections.md).

**Cause.** The table was a file, trusted for 30 s. An agent of 0.5.0, or one without `$RUNTIME_DIRECTORY`, could meanwhile forward a new connection on a "closed" tuple.

**Fix.** The claim that 0.5.0 leaves no trace was wrong: it ends its predecessor's descriptor store. The table is now a memory file that only
the store holds, so just the next agent can have it. That needs no directory and no rule of age, which had also cleared an idle host's table.

**Cost.** The store's process stays a minute longer. The table was lost if that was killed too: see the next section.

**Tests.** `test_tuple_that_was_reused_under_another_agent_keeps_its_session` and `DescriptorStoreTest.OnlyTheStateFileOutlivesTheExpiry`.

## That fix lost the table with the child

**Found by** the audit: after `cluster crash` of a host, closed connections kept their sessions. A stop of over a minute, or `systemctl kill`, would do the same.

**Fix.** The table is a file in the runtime directory again, which the unit now preserves. The kernel counts the packets that any process reads from a
TUN device. The file has the same count for each VM, and a starting agent erases the connections of each VM whose counts differ. No age matters, and 0.5.0 need not cooperate.
The count rises before the read, and may be one too high, because a SIGKILL usually takes effect at the end of a system call.
If the directory is missing, full or on a disk, the agent warns and uses the child's memory file. A local cluster mounts a tmpfs.

| Option, not built | Why not |
|---|---|
| A file in `state_directory` | Writeback or a stalled disk would block packets |
| `/dev/shm` or System V memory | Any user can take the name first, and two agents nearly fill a container's 64 MiB |
| The shard compares the report's sequence numbers | After a takeover, its own can be those of the earlier connection |
| The child marks the file when it hands over | A killed child marks nothing |

**Cost.** A start scans the table, and makes one netlink request for each VM. A stopped agent's 25 MiB stay in `/run`.

**Tests.** `test_agent_without_its_predecessors_child_reports_a_close`. `test_restarted_agent_reports_a_close_that_a_takeover_missed` now has a full directory.
`test_tuple_that_was_reused_under_another_agent_keeps_its_session` now hides the file from the second agent, and failed 4 of 4 times without the comparison.

## After an ACK that jumped by over 16 MiB

A lead from reading, confirmed by `ProbeResponderTest.FollowsAnAckThatJumpsByALargeWindow`. The agent took that ACK and all later segments for
another socket's. It then missed the close, and accepted a RST at exactly the outdated number, which the VM ignores.
It now uses the shard's rule, under which one number may move by any distance while the other stays.
