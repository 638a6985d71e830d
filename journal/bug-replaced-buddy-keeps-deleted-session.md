# A replaced buddy kept a session that its owner had deleted

**Found by** reasoning about the buddy's lease, and then shown in the simulator. A buddy is cut from the other shards, but a router still reaches it. Before
the owner replaces it, a connection closes and its tuple is reused. The new connection got another public endpoint, while the old buddy translated the same
tuple to the first one until its lease ended.

**Cause.** After a replacement the owner deletes no older session until the old buddy's lease has ended. A Delete that was already in the log escaped that
rule, and the new buddy's ack committed it.

**Fix.** At a replacement the owner logs each session again whose Delete is uncommitted. Those are exactly the Deletes that the old buddy may lack. The
session is live again at the commit of that record, and then falls under the rule, so a new connection reopens it in place.

The session has a status of its own meanwhile. A packet can confirm an unconfirmed session, which the new buddy may have deleted, and a pending one is
deleted if its first packet times out.

**Cost.** Such a session ends up to `failover.lease` later.

**Test.** `ReplacedBuddyTest.ReusedTupleKeepsTheEndpointThatASilentBuddyMayTranslate`.

## The owner crashes at the replacement

That fix was too late for an owner that crashed after its proposal had applied and before it heard so. The new buddy took over without the session.

**Fix.** The replacement now starts before the proposal. The owner stops renewing the buddy's lease, deletes no session until that lease ends, revokes the
uncommitted Deletes, and proposes once the learner has acked those records. Dropping the learner reverts this.

**Rejected.** A new owner could undo the Deletes whose commit it has not seen. But the commit notice may be lost, and the tuple may have a session elsewhere by then.

**Cost.** One more round trip before a proposal, if a Delete is uncommitted. If etcd leaves a proposal unanswered for `failover.lease`, the buddy no longer translates.

**Test.** `ReplacedBuddyTest.ReusedTupleKeepsItsEndpointIfTheOwnerCrashesAtTheReplacement`, with the tuple reused before and after the proposal.

## The model

The model has one port, so it checks the cause: no shard may translate a session whose Delete is committed. Each of five rules is needed for that. The first version lacked `SNAPSHOT_ENDS_LEASE`, which the code has:
a former buddy returned as a learner, and translated a newer session under its old lease.

With all rules and two flows there was no violation in 1.9 million states. But the wait before a Delete then hid the violations without `GRANT_IN_LOG_ORDER` and `GRANT_ENDS_WITH_LEASE`. So these rules have their own run, with one flow.
