# Replies stopped when a slice changed its owner

**Found by** model testers of failover, of the hosts and of the operator's tools.

**Symptom.** A VM attached by `vm sign` and `[[vms]]` got no reply for minutes after a shard's crash, SIGTERM or evacuation, unless it sent first.
`status` was healthy, and the new owner counted `unknown_vm`.

**Cause.** A session names its VM, but not the VM's host. A worker learned the host from etcd or from the VM's own datagrams. `vm sign` writes
no record, and a buddy sees no packet. A host's periodic hello tells one worker of one VM each second, which hid the fault in tests with few VMs.
Outdated records, as after the restore of a backup, have the same effect.

**Fix.** The owner logs the VM's attachment before the Create record of its first session in the slice, and again when it changes. A snapshot has the
attachment of every VM with a session. The buddy passes them to its worker's directory, so the slice needs only a count of each VM's sessions.

| Alternative | Why not |
|---|---|
| Let `vm sign` write a record | The token may be installed much later, or never, and the record would cut off the current attachment |
| The attachment in each Create record | A move would have to rewrite every session |
| A new record type | Release 0.5.0 answers one with a request for a snapshot. The record therefore has the referrals' type and a field that 0.5.0 ignores |

A location from another shard is adopted only if it is strictly newer. Otherwise two shards that are each other's buddies could exchange two for ever.

**Cost.** A record of 35 bytes for a VM's first session in a slice, and a tree lookup for each session's start and end. Their time was not measured.

**Tests.** `test_configured_vms_get_replies_from_each_new_owner`, `test_configured_vms_get_replies_after_an_evacuation`,
`test_key_rotation_with_vm_sign_keeps_replies`, `VmLocationTest.LogCarriesTheFirstLocationAndEachMove`.
