# A shutdown that timed out withdrew a slice's last routes

**Found by** a model tester of the core, on the BGP fabric. etcd was down, and two shards got SIGTERM. After `process.shutdown_timeout`, 22 of 200 flows stalled until a restart. With SIGKILL none did.

**Cause.** The route exporter withdrew everything whenever its thread stopped, also in its destructor. The XDP programs still had their sessions and leases, but no route.

**Fix.** Only a shard that has handed its slices over, or that another process has replaced, withdraws its routes. Every other exit leaves them to the watchdog, as a crash does.
That includes a process that fails after it has taken over the routes of its predecessor.

**Rejected.** Deciding by whether the shard still has replicas would repeat the shutdown's own test of that.

**Cost.** After such an exit the demoted routes stay for up to the lease.

**Test.** `test_shards_whose_shutdown_times_out_keep_their_routes`.

**Still open.** The watchdog does not read etcd, so the routes of a dead process [outlast a forced removal](routes-last-for-the-lease.md#bgp).
`test_forced_removal_ends_the_routes_of_a_dead_process` is expected to fail.
