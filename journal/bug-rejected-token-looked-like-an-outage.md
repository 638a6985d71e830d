# A shard with a new admin token was reported as an outage

**Found by** a model tester of the package. `status` said that 8 of 12 slices took no new flows, while every connect succeeded.

**Cause.** Any failed admin call made a node `down`, also a 401 from its running process.

**Fix.** Such a node has the problem `node_unauthenticated` instead, and its slices have none. A shard's state is then `unknown`. `status --check` still fails,
because nothing shows that its slices are protected. Inferring that from the other replica was rejected: a rolling restart must not go on without proof.

**Test.** `ClusterStatusTest.NodeThatRejectsTheTokenIsNoOutage`.
