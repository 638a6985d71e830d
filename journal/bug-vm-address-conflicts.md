# Two VMs with one address, and a VM on a deleted host

**Found by** the model that wrote the [reservations](vm-attach.md), which listed the first two gaps, and by a model tester of the API.

| Symptom | Cause | Fix |
|---|---|---|
| An attach got the address of a VM in another host's `[[vms]]` | Nothing was reserved before `vm refresh` | `vm sign` checks and reserves the address. The entry counts without a VM record, until a later detach |
| An attach got a used address just after etcd had lost data | The command read only etcd | It first asks the shards whether they are ahead of etcd. An API instance asks once, and then compares each transaction's revision with its watch's |
| `DELETE /v1/hosts` succeeded during an attach | Neither transaction depended on the other's key | The attach reads the host's key. The deletion looks for VMs again after its write, and undoes it if there is one |

A move is recorded only when the VM is on its new host, so its transaction undoes a deletion instead of failing. A deleted host's record keeps its fields for that.

**Rejected.** A VM record from `vm sign`: its move counter would end the attachment that the host still has. A condition on all VM pages in the
deletion: any attach in the cluster would fail it. A write of the host's key by each attach: a host's attaches would conflict with each other.

**Cost.** `vm sign` needs etcd. The command `vm attach` also queries the shards, and waits a second if one is silent.

**What stays.** An attachment that 0.7.0 has signed is unprotected until `vm refresh`. An attach after a restore cannot see the reservations of shards that are all stopped.

**Tests.** `test_vm_conflicts.py`.
