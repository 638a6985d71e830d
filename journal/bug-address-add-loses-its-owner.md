# One shard's fault during `address add`

**Found by** a model tester of the API.

**Symptoms.** A shard that crashed during the addition, or was cut from etcd, kept a group for ever. Listing and deleting sessions failed for
all tenants, and the repeated addition hung. When the shard returned, it reset the group, which closed the unused addresses for two hours.

**Cause.** A new group has one owner and no buddy, so nobody takes it over. And every reset counted as a loss of flows.

**Fix.** The addition omits shards without etcd. It gives a group that has no buddy after 2 s to the next shard, with a doubling timeout.
A record that has never had a buddy has never had a session, so the new owner starts without a quarantine. The addition also reopens a group
outside the map that its restarted owner has reset. Session operations and address changes skip a group that has neither a buddy nor a place
in the map, and `status` reports it as `address_add_incomplete`.

**Rejected.** Letting the restarted shard skip the closure itself. A record without a buddy may come from a backup, and the group may have had
flows since. Only the command can rule that out: no host has seen the group in a map, and some slice of the map is open, which none is after the loss of all tables.

**Cost.** After the owner's own reset, the repeated addition waits for the port quarantine.

**Tests.** `test_address_addition_faults.py`.
