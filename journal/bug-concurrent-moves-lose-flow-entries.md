# Two overlapping moves lost the VM's flow entries

**Found by** a model tester of the limits, who ran many operator commands at once.

**Symptom.** Both moves succeeded, and 80 of 80 connections that had just closed kept their sessions.

**Cause.** Both commands took the same source. The second found a later attachment in the VM's record, under which the source's entries may have become outdated. It left all connections out, and reported nothing.

**Fix.** It now ends that later attachment, and copies from its host. A failure is reported like any other loss of entries. The tester's script then left 0 of 80.

**Wrong guess.** That the later attachment has a lower move counter than the destination. Two commands in one second get the same, so the comparison is the records' own, which includes the hosts.

**What stays.** If the first move has not been recorded yet, the second copies from the original source, and lacks what changed in between.

**Test.** `test_overtaken_move_copies_the_flow_entries`, which fails on 0.7.0.

## An attach removed the destination of a later move

The same tester overlapped two moves and a repeated attach. All exited with 0, and the VM was on no host. 0.7.0 did not show it.

**Cause.** After its commit, a command removed the destination of the pending move that it had read, assuming that it had superseded it. But a command whose move counter equals the record's is not raised above the pending one.

**Fix.** It removes that attachment only if its own has a greater move counter. Test: `test_attach_leaves_the_destination_of_a_later_move`.

## A move through the API took a restarting agent for a dead one

`PUT /v1/vms/{id}` asked the old host once, and on any error attached the VM without its entries. It now asks for 3 s, and a restart takes about 0.6 s. Test: `test_put_waits_for_a_source_that_is_briefly_unavailable`.

**Cost.** Each VM that leaves a dead host through the API waits 3 s.

**What stays.** An agent that returns later still has the entries, and nobody copies them. The tester's script starts the agent after the answer, and so still shows that. An error instead of the attach would keep VMs on a dead host.
