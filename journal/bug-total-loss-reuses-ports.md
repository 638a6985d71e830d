# A restart of all shards reused the ports of live flows

**Found by** a model tester of restarts. The manual listed it as a limit.

**Symptom.** After all shards restarted together, 142 and 220 of 6,000 new flows got the port of a lost flow, and 13 and 7 replies
reached the other tenant. Draining every shard that still had an open slice had the same effect on the closed ones.

**Cause.** A closed slice that found every active slice closed ended its closure, so that some flow could start.

**Fix.** That rule is deleted, with its message fields, its counter and its exception in the simulator's checker. A closure ends by time
or by `slice reopen`, which now takes `--all`. `status` is critical meanwhile, and names the command.

**Rejected.** Withholding only the ports that a durable record lists: the flow log is written after a flow is admitted, may drop
records, and stays on a machine that may not return, so it proves no port free. A mark in etcd before a slice's first flow would spare
a cluster that was never used, but that flow would wait for etcd.

**Cost.** After a total loss, new flows are refused for 7,505 s by default, or until the operator reopens the slices. That includes an
idle cluster whose slices have had a buddy. A first start is unchanged.

**The simulator's operator.** With the fix, 10 of 400 seeds admitted no flow at their end. Each was traced: every active slice had been
reset and was closed for another hour, so they had passed only through the bug. The operator now runs `slice reopen` in that state, and in no other.

**Tests.** `test_closure_of_every_active_slice_lasts_until_the_operator_ends_it`, `ClosureTest.LossOfEverySliceShortensNoClosure` and
`ClosureTest.DrainOfEveryOpenSliceShortensNoClosure`.

## The loss of etcd's data and of every disk too

**Problem.** Only the shards' file `used-prefix` told a lost prefix from a new one, and it is in `flow_log.directory`. Without those disks, or with
the log turned off, `shard add` opened the prefixes at once.

| Option | Result |
|---|---|
| Every prefix starts closed unless the operator passes a flag | Every installation and script needs the flag, so it would be passed from habit |
| A host's map version is above etcd's | The evidence ends with the first `shard add`, whose map the hosts adopt. The next shard would start open |
| Mark the whole cluster in etcd at that first `shard add` | A new prefix would start closed years later too |
| Each host remembers the slices of all its maps, and `shard add` asks (chosen) | No new record, and nothing changes for a first installation |

etcd deletes no slice record, so one that a host has seen and etcd lacks proves the loss. Hosts are not trusted, but a false claim only closes a new prefix until `slice reopen`.
`used-prefix` stays, because only it has the tenants' longest timeout, and it works while no host answers.

**Test.** `test_lost_prefix_is_added_closed_without_its_disk`.
