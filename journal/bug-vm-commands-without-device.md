# Commands had no effect on a VM whose namespace had gone

**Found by** a model tester of the hosts.

**Symptom.** `vm detach` reported success but left such a VM in the host's saved state. After a namespace was created again, `vm attach` and `reload` succeeded and created no device.

**Cause.** A host listed only VMs with an open device, and reused a device by its path and name. The open device kept the deleted namespace alive.

**Fix.** A host lists every VM, if necessary as `no_device`. It opens a device again when the namespace's path has another inode.

**Cost.** One `stat` for each VM at each change.

**Tests.** `test_detach_removes_a_vm_that_has_no_device`, `test_reload_and_attach_create_the_device_in_a_recreated_namespace`.
