# `vm refresh` undid a detach

**Found by** model testers of the hosts and of the operator's tools.

**Symptom.** After `vm detach --force`, a refresh made the shards accept the VM again. A detach during a refresh was undone on the host, aborted the refresh and left the address blocked.

**Cause.** The refresh sent every attachment of the list that it had read at its start, and its record replaced a detach of the same move counter.

**Fix.** It removes an attachment that the record supersedes. A host replaces any other only if it still has the listed one, and a record never replaces a detach that
supersedes it. A tombstone on the host would work too, but could never be deleted. A move checks for a detach before it writes its record, and a detach
fails if a concurrent move has won.

**Cost.** A move and a detach read etcd once more.

**Tests.** `test_detach_during_another_command_is_final`, `test_refresh_removes_a_vm_that_was_detached_while_its_host_was_down`, and
`test_refresh_does_not_restore_vms_that_were_detached_during_a_pause`, in which the detached VMs reach the server again on 0.5.0.

## On an etcd that had lost the detach

**Found by** reading, and then reproduced. For a host with a new `listen`, the refresh raises the move counter, which it refused to do without etcd. But an empty etcd
answered without the detach, and the shards then accepted the VM again.

**Fix.** The refresh makes the [check for lost data](bug-change-before-etcd-is-repaired.md), and treats such an etcd as one that is down. Failing instead would block key rotations.

**Cost.** One more query of all nodes. Without etcd, a refresh waits 10 s for it instead of 5 s.

**Test.** `test_refresh_before_etcd_is_repaired_keeps_a_forced_detach`.
