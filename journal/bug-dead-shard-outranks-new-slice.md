# A dead shard's routes outranked the next user of its prefix

**Found by** a model reviewer, by reading. The test below confirmed it.

**Symptom.** On the BGP fabric, a shard's process died while its BIRD ran on. After a forced removal, another shard got its prefix, and
received no replies.

**Cause.** A route's MED comes from the generation of its slice's record. A new slice exceeded its predecessors' epoch, by which
routers rank, but started at generation 1.

**Fix.** A new slice exceeds its predecessors' generation too. Adding the epoch to the MED would have changed the ranks between the
releases in a rolling upgrade.

**Cost.** None known. A MED does not compare prefixes of different lengths, so the dead shard's routes still win if the new slices
are larger.

**Tests.** `test_routes_of_a_dead_shard_lose_to_the_next_user_of_its_prefix` and `ActionsTest.ReusedPrefixGetsHigherGeneration`.
