# Replicas that rebooted while etcd was empty kept their leases

**Found by** the simulator, in seed 4000002015. `slice reopen` waited for the whole lease.

**Cause.** A registration says which earlier incarnations ran on its machine, and copies that from the previous registration. An empty etcd had none, and the other shards then accepted the newer record as it was.

**Fix.** A shard that knows the lost registration, with the same machine and endpoint, adds its range of incarnations to the new one.

**Rejected.** Extending the one range backwards: a watcher that was cut off may have missed an incarnation on another machine in between, whose lease still runs.
A digest of the machine in each slice record, which must fit into one message.

**Test.** `OpenFaultIssuesTest.ReplicasThatRebootWhileTheStoreIsEmptyReturnTheirLeases`.
