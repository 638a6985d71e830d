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

## No protocol removes the remaining doubt without weakening a guarantee

Call the owner O, its buddy B and the learner L. The guarantees require that a recorded buddy which reaches etcd and one more shard takes over, and then ends closed sessions and reuses their ports,
without hearing from O or B. So in any protocol some last message gives L that right: a write to etcd, or a message to L. Let O and B be cut from L and etcd just as they have sent their last part in that.

1. It is lost, and L crashes.
2. It arrives. L cannot tell the cut from a crash of O and B, so it takes over, and later binds a port of an ended session to a new flow.

O and B receive the same messages in both. If they renew their lease in the first, they do so in the second, and translate that port for the old flow, against P2. If they admit a flow, L lacks it, against P1.
The model finds both violations without `LEASE_NEEDS_LEARNER` and `COMMIT_NEEDS_LEARNER`, and `UnansweredProposalTest` has both executions. So the pair can continue only if L gives something up:

| Option | Result |
|---|---|
| Commit without a proposed learner whose link is down | Built and reverted. After an applied proposal the learner took over, lacked a translated session, and the old owner kept its lease. |
| L takes over only after O or B has shown that it knows the new record. O renews its lease with B alone | Not built. If O crashes in the same milliseconds, and B is cut from L or has failed, the slice stalls although etcd and its recorded buddy run. That breaks the 3 s of P1, and `PairStopsForTheLearnerIfTheProposalHasApplied`. |
| L takes over at once, but ends no inherited session until then | Not built. Closed connections would count against caps for as long as O and B are down. Every later owner and every reset would have to honor the wait, and one that runs 0.5.0 would break P2. |

Neither of the last two would let the pair admit flows.

**Wrong guess.** They seemed to need a new protocol version. A 0.5.0 shard ignores bytes after an `Ack` or a `CommitNotice`, so L could declare its consent there, and O could fall back without it.
The obstacle is the trade: a stall that needs an outage of etcd, and ends with it, for a broken guarantee while etcd works.

## The record names the outgoing buddy

The second option was built after all, but only for the replacement of a buddy that works. Its objection was a stall when O crashes and B has failed, which is the usual state in the
other kind of replacement. In a planned one, it takes the loss of both O and B, and a moment earlier that would have lost the sessions.

The proposal names B as `outgoing_buddy`. O then renews its lease with B alone. L takes over, and any shard resets the slice, only once O has offered the new record, B has reported that it knows it,
or either has restarted. L asks B while it waits for its witnesses, so a takeover is no slower. The field is in the record and not in the offer, because a reset must honor it after L's restart.
The model has no violation (6.1M states with four shards), and one without `WAIT_FOR_DISMISSAL`.

**The price.** If O and B both die between the write and O's next message, the slice stalls until one of them restarts, where L used to take over. The pair still admits no flow without L.
A pair whose buddy was silent at the proposal and has returned still depends on L.
