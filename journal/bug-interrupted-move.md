# Writes after an interrupted move gave wrong answers

**Found by** a model tester of the package, who killed an API instance once the destination had the attachment. A PUT back to the old host got 200 without egress.
A DELETE got 204 while the VM kept its egress. A repeated PUT got 200 without the flow entries, so closed connections filled the tenant's cap.

**Cause.** The destination got its greater move counter before etcd knew anything of the move, so no later command could know that counter or that host.
The detach guessed it from the clock, which missed the current second, and any counter that had run ahead of the clock.

**Fix.** A command first writes the next host and move counter into the VM's record, as its pending move. Shards ignore it.

- An attach, move or refresh that finds the attachment on the pending host does the remaining steps first: it removes the source, copies the entries and records the move.
  So a refresh no longer records a running move before its entries are copied, which made the move skip them.
- Otherwise the next attachment gets a greater counter than the pending one, and is never taken for a repetition.
- A detach removes the VM from the pending host too, and ends the pending counter.

**Rejected.** Ending the counters up to the current second depends on the instances' clocks, and does nothing for a PUT. Marking the record as retained
would make the API ask every host. Recording the destination itself first would cut the VM off if the destination refuses it.

**Cost.** One more write to etcd before a move. `vm move` still works without etcd, after 0.6 s more, and such a move has no pending record. Neither has a move
of 0.7.0. The destination keeps its import open for 30 s, so a later repetition reports once that the entries were not copied.
`test_late_repetition_of_an_interrupted_move_copies_the_flow_entries` is expected to fail.

**A regression of this fix**, found by a model tester of the fixes: the next command also finished a move that no shard had accepted, because its destination
was cut from the gateway. That removed the attachment that worked, even if the command was then refused, and a PUT to the source reported the VM on the wrong host.
Now a command for another host finishes a move only if the destination's attachment is accepted or the source's has ended. Otherwise it supersedes the move, and
removes that attachment after its own is recorded. A refused command restores the earlier pending move, and a report of lost entries names the VM's final host.
Rolling the move back first was rejected: its command may still run, and may just have removed the source. The check costs one request to the source's host.

**Tests.** `test_interrupted_moves.py`.
