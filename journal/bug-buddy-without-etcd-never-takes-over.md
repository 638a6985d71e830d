# A buddy that was cut from etcd never took over

**Found by** a model tester of failover. A buddy was cut from etcd, and its owner lost its peers 200 ms before it crashed. No takeover followed, and flows
stalled when the lease ended.

**Cause.** An owner without its buddy rewrites the slice record. The buddy expected each rewrite from its watch, which was cut. Witnesses reported a later
record, so it waited for that record forever, although it could read etcd through a peer.

**Fix.** A replica that waits for a later record reads it: after such a report, and while it waits for the owner's next rewrite. The second case keeps it from
learning of the last rewrite up to 2 s late and then waiting 2 s more. A reset uses the same code.

A witness could send the record instead. That would not help beside witnesses of 0.5.0, and a takeover needs a path to etcd anyway.

**Cost.** Up to 20 reads a second for each slice whose buddy is in such a wait. A plain crash adds none.

**Tests.** `StoreOutageTest.BuddyCutFromTheStoreTakesOverAfterRewritesThatItMissed` forces the race;
`test_buddy_cut_from_etcd_takes_over_after_rewrites_that_it_missed` runs the tester's steps.
