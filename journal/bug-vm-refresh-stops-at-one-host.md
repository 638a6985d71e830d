# One host stopped every `vm refresh`

**Found by** a model tester of the operator's tools.

**Symptom.** With one host that had no `state_directory`, the refresh never reached the later hosts.

**Cause.** It sent every attachment, changed or not, and returned at the first error.

**Fix.** It sends only those that change, and reports all errors at the end. It skips the remaining VMs of a host that stops answering.

**Cost.** None.

**Tests.** `test_refresh_continues_after_a_host_without_state_directory`.
