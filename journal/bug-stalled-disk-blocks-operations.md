# A stalled disk blocked operations that did not need it

**Found by** a model tester of the operator's tools, with `fsfreeze`.

**Symptom.** With a stalled disk under a shard's `flow_log.directory`, any `shard add` made that shard ignore etcd: `vm detach` left 16 of 60 sessions, and
`shard evacuate` timed out, with no problem in `status`. 0.5.0 did not have this bug. With one under a host's `state_directory`, the first `vm move` made all later ones
fail, and `status` called the host down.

**Cause.** The shard wrote `used-prefix` on the thread of its etcd client. The host saved its attachments while it held the mutex that every command and query needs.
Both had been tested with a full disk, which fails a write at once.

**Fix.** Nodes write their state files, the host's send clock too, through `os::StateFile`, which waits at most 3 s for another thread and then fails at once until the
disk answers. So a stalled disk takes the paths that a full one does. The shard writes from its main thread, because even 3 s without etcd would delay a takeover.

The flow log lost 54,000 records to such a disk while `status` listed nothing, because only a write that returned could report an error. One that takes 10 s now does too.

**Regressions.** A model tester found two. A write that has timed out can still complete, so a failed move took effect at the destination's next start, and 40 of 40 flows died;
such a move is now rolled back. The timeout ran from the first of several writes, so retries kept it expired on a slow disk; it now runs for each write.

Another model tester found a third. An agent that got SIGTERM during a stalled write stopped its worker, but the kernel could not end the process, so no successor
forwarded for the rest of the stall. It now forwards until the write has ended, as 0.5.0 did by blocking, and `status --check` fails with `host_state_unsaved`.
A SIGKILL, such as systemd's after 45 s, still stops its traffic until the disk answers. The process keeps its UDP port, so a successor cannot bind it.
`test_killed_agent_has_a_successor_before_its_disk_answers` is expected to fail.

**Cost.** `vm attach` fails if the host's disk needs over 3 s for one write.

**Tests.** `test_stalled_disk.py` and `StateFileTest.TimeoutRestartsWithEachWrite`.
