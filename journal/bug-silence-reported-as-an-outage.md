# Silence was reported as an outage

**Found by** model testers of clients' records, of operations and of the dashboard.

**Symptom.** While a host's agent was stopped and its flows worked, `trace` said `dropped` and `status` "VMs there have no egress". `trace` also said `dropped` for a destination in the VM's local prefix.
Without etcd, a running shard that `operator.toml` omits was `down`, and its slices were unavailable. A drained shard that had been stopped looked crashed.

**Cause.** The messages date from when the agent's process carried the packets. `trace` asked the host only if the shard would not drop the flow. A shard that was never asked had the same state as one that did not answer.

**Fix.** `trace` always asks the host. Its result is `local` for a local prefix, and `unknown` if the agent that decides is silent; the explanation then has the shard's verdict.
A shard without an admin address is `unknown`, with the warning `shard_unlisted`, and the cluster is not `healthy`, because nobody has checked it. A silent shard that is drained and holds no slice is only noted.

**Rejected.** `dropped` if the owner's probes of the host fail: a shard probes only hosts to which it sends, so the answer for a dead machine would depend on traffic.

**Cost.** `trace` is `unknown` for a host whose machine is really down. Two tests expected `dropped` there, and now expect `unknown`.

**Test.** `test_silent_agent_is_no_evidence_of_dropped_packets`, `test_trace_knows_the_local_prefixes_of_a_vm` and `test_unlisted_shard_is_not_down_without_etcd`, which was an expected failure.
