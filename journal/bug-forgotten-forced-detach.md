# A host that returned late revived a detached VM

**Found by** a reading of the code; a test then confirmed it.

**Symptom.** A VM was detached with `--force` while its host was down. After 16 later detaches on its page of records, the host returned and the shards accepted the VM.

**Cause.** A page keeps only its last 16 detaches, and a VM without a record is accepted, as one from `vm sign` must be.

**Fix.** A forced detach that the host did not confirm is retained. A model tester then revived a VM without `--force`: it had been attached to a second host
while the first was down. So an attachment or move that leaves an earlier host unconfirmed marks the record too, later attachments keep the mark, and
only a detach that every host has answered clears it. Retaining every detach while any of 2,000 hosts is silent would grow without bound. Refusing every attachment older than the page's last forgotten
detach would need no space, but would cut off VMs from `vm sign`.

Another model tester revived a VM through a host with a full disk, which confirmed a detach that it could not save. After a removal, the commands now ask whether
the host has unsaved state, and then mark the record as for a silent host. A detach clears the mark only if no host has any. Refusing the detach, as 0.5.0 did, would keep VMs from leaving such a host.

**Cost.** A move or detach makes one more status request; the detach of a marked VM makes one to every host. Each retained detach stays in etcd, and is as large as an attached VM's record. A write to the page by release 0.5.0 clears the flag.

**Tests.** `test_detach_outlasts_later_detaches_on_its_page` and `test_removal_that_the_host_cannot_save_outlasts_later_detaches`.
