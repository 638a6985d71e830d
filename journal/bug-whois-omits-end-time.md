# `session whois` omitted `end_time` after a restart

**Found by** a model tester of the operator's tools.

**Symptom.** After a rolling restart between `--at` and the deletion, 14 s apart, `end_time` was null for 20 of 20 sessions.

**Cause.** A shard used only the first record after the given time, which was a snapshot's. The command kept the first shard's answer, although that
shard may have given up its replica before the deletion.

**Fix.** A shard follows the binding's later records to its deletion. The command takes `end_time` from any reply that describes the same session.
Neither changes the result or the tenant. A query reads no more segments than before.

**Test.** `WhoisTest.FindsDeletionAfterActiveRecords` and `test_whois_reports_the_end_time_after_the_first_replica_has_moved`.
