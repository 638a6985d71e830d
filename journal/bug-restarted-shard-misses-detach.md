# A shard that restarted around a detach kept the VM's sessions

**Found by** a model tester of the operator's tools. After a `vm detach` between a crash and a restart, 29 of 100 sessions stayed and counted against the cap.

**Cause.** The successor ends no session for one lease after a takeover, and the failback came sooner. A starting shard ignores the detaches that it lists.

**Fix.** Among the VMs' locations, an owner replicates the detaches that it has witnessed. The receiver applies one if its own record agrees.

**Rejected.** Applying every listed detach unless a newer attachment is known. An owner of 0.5.0 sends no locations, so an upgrade would have ended the live sessions of a VM without a record.

**Test.** `DetachTest.ShardThatStartsAfterTheDetachEndsTheSessionsThatItInherits`.
