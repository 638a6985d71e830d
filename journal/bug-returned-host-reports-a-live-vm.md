# A returned host reported a live VM as having no device

**Found by** a model tester of operations. A VM was attached elsewhere after its host's loss. When that host returned, `status` reported `vm_no_device`, and the
documented remedy, `vm detach`, disconnected the live VM.

**Cause.** The agent announced no attachment whose device was missing, so no shard could reject it.

**Fix.** It announces every attachment. A rejected one has the state `rejected`, with or without a device.

**Rejected.** Comparing with etcd's records in `status`: that is a second rule for what shards already decide, and needs etcd.

**Test.** `test_vm_devices.py::test_returned_host_does_not_report_a_vm_that_runs_elsewhere`.
