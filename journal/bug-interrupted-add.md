# An interrupted `shard add` looked complete, and a spare shard could not be removed

**Found by** a model tester of the operator's tools.

**Symptom.** After Ctrl-C during `shard add`, `status` showed an active shard and no problem, but it got 0 of 200 new flows. And `shard remove` of a
shard that was never added changed nothing, so `reload` failed on it for ever.

**Cause.** An addition is two transactions with a wait between them, and `status` read only the first. A removal wrote nothing for a shard without an intent.

**Fix.** `status` reports `add_incomplete` for an active shard whose slices the map lacks, and names the command, which continues where it stopped.
A removal always writes the intent.

**Rejected.** Letting the shard finish its own addition would add a second writer of the map, and would go on after an operator has cancelled.

**Tests.** `test_status_reports_an_interrupted_addition_until_it_is_repeated` and `test_removed_spare_shard_is_no_longer_called_and_can_be_added`.
