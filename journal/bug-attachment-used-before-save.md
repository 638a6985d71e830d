# An attachment that could not be saved cut its VM off

**Found by** a model tester of the hosts.

**Symptom.** `vm move` to a host with a full disk said that the VM stayed on its source, where it was then `rejected`. A failed `vm refresh` and a restart of the agent stopped all replies.

**Cause.** The agent sent a hello with the new attachment before it saved it, and returned to the old one if the save failed. Shards never return to a smaller move counter or an older key.

**Fix.** The agent saves first, and restores the file if it then cannot open the device. So a full disk also shows before a busy device makes the move remove the VM from its source.
The move now does that only for `EBUSY`, and not for every error of the same status code.

**Cost.** A refused device costs two writes of the file.

**Tests.** `test_attachment_that_cannot_be_saved_has_no_effect`, `test_refresh_that_cannot_be_saved_survives_a_restart`.
