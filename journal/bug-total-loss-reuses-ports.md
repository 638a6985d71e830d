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
