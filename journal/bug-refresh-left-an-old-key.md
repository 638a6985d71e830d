# `vm refresh` succeeded and left attachments of the old key

**Found by** a model tester of the package. After the next step of the rotation, `key prune`, those VMs had no egress.

| Cause | Fix |
|---|---|
| A repeated attach sent the attachment that it had read from the host, unconditionally. A refresh keeps the move counter, so the host took the old key back | The request names the attachment that it replaces. If that has changed, the attach starts again |
| An attach or move selected the old key, and installed it after the refresh had listed the VMs | After the installation it selects the key again, and refreshes its own attachment |
| Without etcd, the list of hosts silently lacked the registered ones | `vm refresh`, `reload` and `vm list` handle the known hosts and then fail, also while etcd has lost data |

`status` also lists `old_key_in_use` until the refresh.

**Rejected.** Shards could name the registered hosts, as they name the members, but their copy may be as stale as etcd is unreachable.
A host could refuse an older key at an equal move counter, but that misses the second cause.

**Cost.** The three commands exit with 1 without etcd, also in a cluster that has no registered host. An attach reads the key file once more.
An agent of 0.7.0 applies the condition, but does not create a deleted device for a repeated attach; `reload` does.

**Tests.** `test_key_rotation_races.py`.
