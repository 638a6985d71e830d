# One router id aborted every shard

**Found by** a model tester of restarts and reloads.

**Symptom.** A router with an id from 256 to 1022 was added to `[[routers]]`. `shard check` passed, and `reload` ended every shard, with all sessions.

**Cause.** There were two constants named `kMaxRouterCount`. The validation for all nodes used the links' 1,023, and the fast path's table has
256 entries. Only routers checked the smaller limit. The table's `at()` threw in a worker.

**Fix.** One constant beside `RouterId`. The routers' separate check is gone. Catching the exception was rejected: a reload would then be half applied.

**Cost.** None. Such a router could never start.

**Test.** `test_router_id_beyond_the_limit_ends_no_node`.
