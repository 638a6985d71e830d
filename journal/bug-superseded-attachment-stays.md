# A returning host's old attachment blocked commands

**Found by** a model tester of the hosts.

**Symptom.** After `vm attach` on another host, the old host returned. Its entry blocked the next attach and, after a key rotation, `vm refresh` and `status --check`.
The suggested `vm detach` ended the live attachment.

**Cause.** No command removed a superseded attachment, and the conflict check counted it.

**Fix.** An attachment that a shard has rejected, or that the VM's record supersedes, is no conflict. `vm attach` removes it if it is in the way, and `vm refresh` and `vm detach` always.
A greater move counter in another host's list does not count, because hosts are not trusted.

**Cost.** One read of etcd for each conflicting attachment.

**Tests.** `test_superseded_attachments_block_no_command`, `test_superseded_attachment_neither_fails_the_check_nor_survives_a_detach`.
