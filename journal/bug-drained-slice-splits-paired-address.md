# A drained slice gave one VM's flows to one server two addresses

**Found by** a model tester's record of requests, with 10 shards: in 14 to 32 of 1,000 pairs.

**Cause.** A slice asks its peers for their free ports while it is short of its own. One whose addresses were all drained had 0 of 0 free, which did not count as short.
Its first flow was hashed over all peers, and later ones, after the reports, over the preferred ones.

**Fix.** Such a slice counts as short. The tester's script then had 0 of 1,000.

**Cost.** It sends up to 32 queries every 250 ms, like any slice that is short of ports.

**Test.** `DrainedSliceTest.FlowsToOneServerShareAnAddress`, which was an expected failure.
