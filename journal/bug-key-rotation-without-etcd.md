# A key rotation during an outage of etcd stopped replies

**Found by** a model tester of the operator's tools.

**Symptom.** etcd was down during `vm refresh`. After `key prune`, 54 of 80 idle connections got no reply, and `status` was healthy.

**Cause.** The records still named the old key, and most workers had no other source of the VM's attachment.

**Fix.** A new key is [announced](bug-vm-move-without-etcd.md) and [replicated](bug-vm-location-after-owner-change.md) like a move. A refresh keeps the
move counter, so a late datagram or record under the old key could still have undone it. Attachments of equal counter are now ordered by their keys'
positions in the key file. Making `vm refresh` fail without etcd would not have helped a shard that is cut from etcd, or a rotation with `vm sign`.

**Cost.** None beyond those two fixes.

**Test.** `test_key_rotation_without_etcd_keeps_replies`.
