# A flow without a tag left from an earlier flow's endpoint

A known issue with an expected failure. A model reviewer added that a lease above 19 hours extended it from 10 s to hours, because a 16-bit field saturated.

**Cause.** A UDP flow beyond its VM's `flow_count` has no entry and so no [tag](flow-tags.md). Its session had none either, so a deposed owner took the tuple's next such flow for the first.
A second, shorter lease for packets without a tag only bounded that.

**Fix.** Every session has a tag, so a packet without one always waits for a barrier, as `model/flow_tags.pml` assumed. The second lease and its field are gone.
The owner drops the first packet of an untagged flow as `vm_flow_limit`, as the host drops a SYN.

| Option | Why not |
|---|---|
| The host drops each packet without an entry | It cannot tell a new flow from an established one whose entry a reboot or a move has lost |
| Admit such flows, with a barrier for each packet | They would stall whenever their slice has no buddy |
| Drop fragmented first packets too | A fragment that overtakes the first one has no tag either. That session gets a tag that no packet has, until its next packet |

**A regression,** found by a model tester of the fix: an agent of 0.7.0 sends a moved DNS exchange without a tag, so upgraded shards dropped it for good once its session had expired.
Such a query is now admitted like a fragment (`UntaggedFlowTest`).

**Cost.** A VM at its `flow_count` can start no UDP flow or ping. A session that 0.7.0 has admitted without a tag keeps the old risk, now for the whole lease, until it expires.

**Tests.** `FlowTagTest.FlowBeyondItsVmsShareIsNotAdmitted`, `EstablishedFlowContinuesWithoutRoomForItsEntry` and `DeposedOwnerTranslatesNoPacketWithoutATag`.
