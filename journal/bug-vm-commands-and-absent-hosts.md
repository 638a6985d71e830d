# VM commands misjudged hosts that were silent or unlisted

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `vm detach --force` exited 0, and a VM on an unlisted host kept its egress | The detach covered unrecorded attachments only if a listed host was silent | Also if no host lists the VM | `test_forced_detach_ends_an_unrecorded_attachment_on_an_unlisted_host` |
| `vm attach` with another tenant's VM number cut that VM off while its agent restarted | The check skipped the record with the same number | It skips it only for the same tenant and address | `test_attach_refuses_another_tenants_vm_number_on_a_silent_host` |
| A move took 5.2 s while an unrelated host was silent | The search for the VM waited for every host | It ends after 0.6 s if a host has the accepted attachment of etcd's record | `test_move_does_not_wait_for_an_unrelated_host` |

**A fix that was undone.** After 300 ms, an accepted attachment ended the search. A model tester then moved a VM into the wrong tenant: a host that was cut
from the routers still listed an ended attachment as accepted, and the real host answered late.
etcd's record tells the two apart. A move now also refuses an attachment that the record supersedes, which it used if the real host stayed silent for 5 s:
`test_move_does_not_take_an_ended_attachment_for_that_of_a_late_or_silent_host`.

**The same second.** `test_change_that_succeeds_before_etcd_is_repaired_is_kept` failed once: a forced detach ended only the unrecorded attachments of earlier seconds.
If no host lists the VM, it now waits 1 s first.
