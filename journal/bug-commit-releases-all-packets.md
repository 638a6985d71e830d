# One commit sent every waiting packet

A model tester of tenant isolation let one VM retry 20,000 connects a second and crashed its shard. There were 17 takeovers instead
of 4, one shard ended with 15 of 16 slices, and another tenant lost packets.

**Cause.** While the new owner had no buddy, SYNs on reused tuples waited for a commit. The first commit sent them all, in one
iteration of up to 151 ms, and the worker missed its heartbeats. Every other wait for a commit had the same loop.

**Fix.** `WaitQueues` releases 256 packets of a slice in each iteration, and counts a reassembled packet once for each fragment. The
rest move to a queue for each tenant, and the tenants take turns. They keep their place in the age list, so timeouts, handoffs and the
progress that routers are told treat them as before. The tester's run now has 4 takeovers and no loss.

**Cost.** Behind a backlog, a later packet of a flow can overtake its deferred ones.

**Rejected.** Advancing the commit index in steps does not bound the queue of one pending session, and makes every tenant wait for the
flood. Expiry and the return of packets at a handoff stay in one iteration: they send nothing, and the queue's memory bounds them.

Test: `ReleaseBudgetTest` counts the sends of each iteration. Without the fix they are 5,000 to 8,400.
