# After a key rotation, deleting a VM's entry had no effect

**Found by** model testers of the hosts and of the operator's tools.

**Symptom.** The VM kept sending after the reload. If another entry took its device, the agent no longer started.

**Cause.** The agent saved the attachment from `vm refresh` as a live attach, which does not depend on `[[vms]]`.

**Fix.** A request with `replaces` keeps a configured VM configured. The saved change has `configured = true`, supplies only the attachment, and applies only while the entry exists.

**Cost.** 0.5.0 refuses a file with that key. What an earlier agent has saved stays a live attach.

**Tests.** `test_vm_ends_with_its_entry_after_a_key_rotation`, `VmChangesTest.RefreshedVmFollowsItsEntryAfterARestart`.
