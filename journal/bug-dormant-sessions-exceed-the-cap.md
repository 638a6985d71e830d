# A live flow left its tenant's cap

**Found by** a model checker of the promises, and listed as a limit of [the long lease](long-lease.md).

**Symptom.** A flow that only a former replica served looked idle to the owner. Its session became dormant and left the cap, and the tenant opened another flow. A live flow is never refused, so the tenant then had more than its cap.

**Cause.** The owner took the absence of packets as the end of the flow, although it knew that a former replica could have them.

**Fix.** The host sees every packet of the flow. So such a session becomes dormant only when its host's agent has answered a reachability query with another tag, or with a mark for a missing entry. Until then it stays announced as expiring, and the query is repeated after 0.2 to 10 s.
That mark is an existing flag, which shards of 0.7.0 ignore in an answer.

My first version took any answer without a tag as the denial. But the host's data path answers too, through a router and never with a tag. It passed the test in a partition, which lost that answer, and failed once the partition had healed.

| Option | Why not |
|---|---|
| Count every dormant session | After one lost machine, idle flows would hold their tenants' caps for 20 minutes more |
| Refuse the packet that revives a session at the cap | It breaks a live flow |
| Wait in the overdue state | Entering it ends the wait for a replaced buddy's lease, on which the port's safety rests |
| Take the tag in an answer as a packet | A host's entry often outlasts the session by a moment, and the session would then live for two timeouts |

## Silence must not keep a session

That fix waited for a denial. A model tester then showed three ordinary states in which none comes: a deleted device, a dead host, and an agent of 0.7.0, which the documented upgrade has everywhere for a while.
After one machine's loss, 81 to 109 of 200 new flows of such a tenant were refused, which would have lasted for 25 minutes. Neither 0.7.0 nor the build before had that.

So only a confirmation keeps the session: it becomes dormant 2 s after the first query without one, or 20 s after the last. A denial still ends the wait at once.
Telling the three states from a host that is only cut off would need a new answer from the first and the third, and is impossible for the second.

**Cost.** While a former replica has a lease, each idle session costs at least one more query.

**What remains.** A live flow still leaves the cap if its agent is stopped or cut from the owner, or if its host has lost its table. Its revival can then exceed the cap. `model/dormancy.pml` has no host, and so checks these cases.

**Tests.** `LongLeaseTest.FlowThatOnlyAFormerOwnerServesCountsAgainstTheCapUntilItEnds` and `IdleFlowOfADeadHostLeavesTheCapAfterAMachinesLoss`.
`test_idle_flows_of_a_stopped_agent_keep_their_tenant_within_its_cap` and `OpenLimitIssuesTest.ConnectionWhoseHostHasLostItsTableCountsAgainstTheCap` are expected to fail.
The tests of a revival send the host's denial themselves, with `LeaseScenario::MakeSessionDormant()`.
