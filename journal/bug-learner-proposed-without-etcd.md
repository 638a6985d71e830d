# While etcd was down, a healthy pair came to depend on a third shard

**Found by** a model tester of failover. A shard without any replica returned while etcd was down, and then crashed. Half of all slices stalled.

**Cause.** Owners proposed the returned shard as their buddy. A write without an answer may have applied, so from then on each commit needed the old buddy and
the learner. Only another write ends that doubt. A buddy that was briefly silent during the outage had the same effect.

**Fix.** An owner proposes a learner only within 50 ms of an answer from etcd, and reads the record to get one. Until then it can drop the learner by itself.

**What remains.** etcd can answer that read and then not the write. The owner cannot tell this from a write that applied just before the outage, after which
the learner may take over. So it must not commit without the learner; `LEARNER_CATCHES_UP` and `WAIT_FOR_NEW_REVISION` in the model are these rules. The fix only
delays a proposal, so the model is unchanged. The doubt needs etcd to fail in the few milliseconds between the two requests.

**A full quota** made that lasting, because etcd then answers every read and no write. So a change that replaces a working buddy now follows a *write* whose
condition is always false. Rewriting the record was tried first: `StallTest.RepeatedPausesCauseNoFlapping` counted 13 record changes, against its limit of 9.
The replacement of a failed buddy still needs only the read, so that an etcd whose writes apply after their timeout cannot block it.

**Cost.** One read before a replacement, unless a takeover's write has just been answered.

**Tests.** `StoreOutageTest.PairDoesNotDependOn*`, `test_etcd_quota_failover.py` and `test_shard_that_returns_and_crashes_while_etcd_is_down_stalls_no_slice`. The unit tests of a pending
proposal cut the owner from the store before it proposed. They now cut it at the proposal, with the same assertions.

## An attempt on the remaining doubt

`UnansweredProposalTest` has both executions of a failback's proposal, lost and applied. The owner and its old buddy receive the same messages in each.

| Option | Result |
|---|---|
| Commit without a proposed learner whose link is down | Built and reverted. The pair outlived a lost proposal. After an applied one the learner took over, lacked a translated session, and the old owner kept its lease. |
| The learner of an optional change takes over only with the consent of the owner or the old buddy | Not built. A learner that runs 0.5.0 would not wait, so it needs a new protocol version. |

Even that would only move the instant: if etcd fails just after a completed change, the slice needs the new shard as well.
`UnansweredProposalTest.PairOutlivesTheLearnerIfTheProposalIsLost` is expected to fail.
