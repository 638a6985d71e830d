# `deleted_count` was too low after a pause

**Found by** a model tester of the API, who paused a shard during `session delete`.

**Cause.** A request that times out may have ended sessions. Its repetition finds them gone, and nobody counts them.

**Fix.** After any failed request the answer has `is_lower_bound`, and the command prints "at least". An exact count was rejected: it would have to be replicated for each call, since the owner may be gone.

**Test.** `test_deleted_count_is_marked_as_a_lower_bound_after_a_lost_response`.
