# On the BGP fabric, other slices' flows depended on the first slice

**Found by** model testers of the hosts and of placement.

**Symptom.** While both replicas of the map's first slice were down, a host agent that started never got a map, and lost all its flows. A draining
shard's flows stalled if their new home had no replica either.

**Cause.** Only those two replicas announced the whole tunnel prefix, which carries the messages of a host without a map, and the packets of a slice
without a route.

**Fix.** Every shard with a replica announces the prefix, at a worse metric. That is not enough while the first slice's processes are dead and their
machines still announce it. So a host without a map also sends each message to a random slice id, with the same probability for each magnitude.
Trying ids in turn was rejected: after a long outage the cursor would be far from the live ones.

**Cost.** With four shards, about one guess in 16 then reaches a live slice, so such a start takes a few seconds.

**Tests.** `test_host_starts_while_the_first_slice_has_no_replica` and `test_draining_shard_serves_flows_whose_new_home_has_no_replica`. The second
first failed for any lost pair, because it sent before the fabric had withdrawn their routes.
