# Commands took an incomplete list of shards for the whole

**Found by** a model tester of the operator's tools.

**Symptom.** `operator.toml` need not list the shards. While etcd was down, `reload` and `vm refresh` skipped an unlisted one and exited 0, and about 25 of 80 flows then stalled on its
old key. A shard that rejected the admin token had the same effect. Between the start of an empty etcd and its repair, `whois` called a bound port `unbound`,
`session list` was empty, and `tenant show` had no cap.

**Cause.** Earlier fixes covered one case each: no known shard at all, a silent shard, and commands that write.

**Fix.** Without a current etcd, the known shards' lists of members decide whether any is missing. `vm refresh` needs a list of keys from every node that can give one.
The queries fail if a router or shard has seen more than etcd has.

`slice reset` also took a shard that rejected the token for a stopped one (`test_slice_is_not_reset_while_its_replicas_reject_the_token`).

**Wrong guesses.** The first fix expected the wrong status code from a node of 0.5.0, so `vm refresh` refused a mixed cluster
(`test_refresh_accepts_a_router_of_a_release_that_lists_no_keys`). It relied on routers' map versions, which a BGP fabric lacks, and took a failed TLS handshake for a stopped shard
(`test_slice_is_not_reset_after_failed_tls_handshakes_with_its_replicas`).

**Cost.** `reload`, `vm refresh`, `tenant list` and `tenant show` first ask all nodes for their status, which takes 0.6 s if one is silent.

**Tests.** `test_reload_and_refresh_fail_if_only_a_silent_etcd_lists_a_shard`, `test_refresh_is_refused_while_a_shard_rejects_the_token`,
`test_queries_give_no_wrong_answer_before_etcd_is_repaired`.
