# A handoff lost tenants' refusal counts

**Found by** a model tester of clients' records.

**Symptom.** After two evacuations and no restart, `tenant list` counted 97 of 200 refusals, and `status` all.

**Cause.** The counts belong to a replica. When a worker dropped one, it kept only the totals.

**Fix.** It keeps each tenant's counts too. The admin API reads a worker's counts in one call, so that a replica that is dropped meanwhile counts exactly once.

**Rejected.** Replicating the counts would also survive a restart, but puts a log record on the path of a flood's refusals.

**Cost.** A worker keeps about 100 bytes for each tenant that it has refused. The top sources in `tenant show` still cover only current owners.

**Test.** `test_refusals_of_a_tenant_outlast_the_replicas_that_counted_them`.
