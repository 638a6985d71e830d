# A link kept a restarted shard's old endpoint

**Found by** a model tester of the operator's tools. After a shard restarted with another `listen`, `status --check` failed for 60 s.

**Cause.** A link that a worker has opened answers only to the endpoint from the peer's registration. The worker updated that endpoint only when it used the
link, which a former buddy's peer no longer does.

**Fix.** A change of the registrations updates every open link.

**Test.** `test_peers_follow_a_shard_that_restarts_with_another_listen_port`.
