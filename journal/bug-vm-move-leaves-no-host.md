# A failed move left the VM on no host

**Found by** a model tester of the hosts, and a reviewer.

**Symptom.** If the source host answered late, `vm move` failed and the VM was on no host. If its disk was full, no command could take a VM off it.

**Cause.** The move removed the VM first, and took a timeout for "not removed". A host undid a detach that it could not save.

**Fix.** The move attaches at the destination first, which supersedes the source whatever that answers. Only if the destination may be refusing a busy device, as two agents on one machine
do, does the removal come first, and then a timeout does not stop the move. A removal names its move counter, so a late one cannot undo a rollback. A host keeps an unsaved
detach, warns and repeats the save. `vm detach --force` records the detach whatever the host answers. If both hosts fail during a move, the error names the command to run.

**Cost.** If an agent restarts before its disk has room, it lists the VM again as `rejected`, until `vm refresh`.

**Tests.** `test_move_succeeds_although_the_source_answers_late`, `test_refused_move_does_not_depend_on_the_source`, `test_vms_leave_a_host_that_cannot_save_its_state`.
