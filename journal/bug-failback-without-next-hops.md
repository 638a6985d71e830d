# A failback lost replies beside a bulk transfer

**Found by** a model fixer, who repeated CI's audit (seed 7860305) on busy CPUs. 2 of 15 runs failed, one on each fabric.

**How it showed.** One datagram of a server was lost outside a fault, 0.1 to 0.2 s after a restarted shard had got its slice back.
That shard had counted 189 or 246 drops as `worker_queue_full`. In the run that was traced, a TCP burst of the same tenant had begun 16 ms earlier on the same slice.

**Cause.** A host entered the XDP program's table of next hops only after a delivery to it had gone through the worker, at the next refresh, every 200 ms.
A new process delivers nothing as a buddy. So at a failback all replies of all its slices went through the worker's queue of 4 MiB for that long.
By reading, so did they at a buddy's first takeover, for each host to which it had not delivered yet.

**Fix.** A host is added as soon as the worker knows a VM on it, which for the records in etcd is at the start.

**Cost.** A shard keeps a neighbor entry for each host with a VM on its own link, also for one that gets no delivery.

**Test.** `test_first_delivery_to_a_host_needs_no_worker` failed 4 of 4 runs before, and passed 20 of 20 after.
With the fix, 11 of 12 audits passed, one was invalid because its server stalled for 1.2 s, and none counted `worker_queue_full`.
In the invalid run a UDP client also gave up on a refusal that arrived after its second datagram had been admitted, which the audit reported as a broken flow.
