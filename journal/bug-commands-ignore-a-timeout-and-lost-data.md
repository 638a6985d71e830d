# `shard add` ignored its timeout, and `api token list` a loss of data

**Found by** a model tester of the operator's procedures.

**Symptom.** `shard add --wait --timeout 10s` on a removed shard's prefix took 66 s and succeeded. Before the shards had repaired an empty etcd, `api token list` printed no token, with exit code 0.

**Cause.** The timeout covered only the wait after the change, but an addition waits for its ports' quarantine before it. The list read etcd without the check that the other lists make.

**Fix.** One timeout covers both waits. An addition that times out has placed nothing yet, so the error says to repeat it. The list makes the check.

**Rejected.** Letting the shards finish an addition themselves would be a new mechanism, and the command is already safe to repeat.

**Cost.** A script that adds a used prefix needs a timeout above 65 s. The list also asks the nodes.

**Test.** `test_replacement_of_a_lost_machine_reports_no_lost_sessions` and `test_queries_give_no_wrong_answer_before_etcd_is_repaired`.
