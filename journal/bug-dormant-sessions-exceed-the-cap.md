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

**Cost.** While a former replica has a lease, each idle session costs one more query and answer. If its agent is stopped, cut off or still of 0.7.0, it counts against the cap until a current agent answers, its VM is detached, or it would have been deleted.

**What remains.** A host that has lost its table denies a connection that is still open. If only the former replica had served that, its revival can still exceed the cap, as can that of a session that 0.7.0 made dormant.
`model/dormancy.pml` has no host, and so checks these cases. `OpenLimitIssuesTest.ConnectionWhoseHostHasLostItsTableCountsAgainstTheCap` shows the first.

**Tests.** `LongLeaseTest.FlowThatOnlyAFormerOwnerServesCountsAgainstTheCapUntilItEnds` and `test_idle_flow_leaves_the_cap_only_when_its_host_confirms_the_end`.
The tests of a revival now send the host's denial themselves, with `LeaseScenario::MakeSessionDormant()`.
