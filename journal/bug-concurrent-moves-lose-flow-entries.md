# Two overlapping moves lost the VM's flow entries

**Found by** a model tester of the limits, who ran many operator commands at once.

**Symptom.** Both moves succeeded, and 80 of 80 connections that had just closed kept their sessions.

**Cause.** Both commands took the same source. The second found a later attachment in the VM's record, under which the source's entries may have become outdated. It left all connections out, and reported nothing.

**Fix.** It now ends that later attachment, and copies from its host. A failure is reported like any other loss of entries. The tester's script then left 0 of 80.

**Wrong guess.** That the later attachment has a lower move counter than the destination. Two commands in one second get the same, so the comparison is the records' own, which includes the hosts.

**What stays.** If the first move has not been recorded yet, the second copies from the original source, and lacks what changed in between.

**Test.** `test_overtaken_move_copies_the_flow_entries`, which fails on 0.7.0.
