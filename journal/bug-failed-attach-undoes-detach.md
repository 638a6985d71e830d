# A failed attach kept the sessions of a detached VM

**Found by** a model tester of the clients.

**Symptom.** A `vm attach` failed within 1 s of the VM's `vm detach`. The VM was on no host, but all 100 of its sessions remained and filled its tenant's cap. 0.5.0 did the same.

**Cause.** The command replaces the record of a detach before it calls the host, so that the detach cannot end the VM's first sessions. It left the new record after a failure.

**Fix.** If the host then lacks the VM, and no other command has changed the record, it records the detach again. A host that has stopped answering may have
the attachment, so its record stays until the operator repeats the attach or the detach.

**Test.** `test_failed_attach_does_not_undo_a_detach`.
