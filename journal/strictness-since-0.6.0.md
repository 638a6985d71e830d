# Are the tests as strict as those of 0.6.0?

**The rule.** A test of a deleted mechanism goes with it, and a test of what users see stays as strict. A checker may excuse only the packets that
[a copy must not replace](copies-start-nothing.md), only if they were on their way to a failed node or link, and must count them.
A model that wrote none of the code compared f455bc04 (0.6.0) with d8101850, and read the removed lines from there to 59dd5a1d.

## Method and coverage

- Read in full: the changes to existing files in `load/checker`, `load/traffic`, `tests/audit`, `tests/e2e`, `sim/scenarios`, `workloads`, `fuzz`, the simulator's
  checkers, traffic and seeds, and the scripts that run tests.
- Read in part: the unit tests in `src`, and the history of scenarios, end-to-end tests and workloads that are newer than 0.6.0. Only hunks that remove an assertion or a bound.
- Compared by name: tests (254 of 1,859 names are gone), mutations (12 of 100), expected failures and skips, and the ownership model's rules and assertions.
- Where an assertion had been dropped without an evident cause, I put it back and ran it.

**Not read:** `load/driver`, `load/deployment`, `load/faults`, the merging of parts' verdicts, `sim/scale`, the simulated kernels and devices, the models' transitions,
and the bodies of most new tests and of the unit tests that were deleted with their mechanism. No test was run on 0.6.0.

## Restored

The product passes each of these.

| Check | What it had lost | Now |
|---|---|---|
| `shardnat load` | Any ACK without a tag that reached a server counted as a duplicate, even one with a VM's private address. 0.6.0 counted it as corrupted | Its endpoints must be those of a TCP flow, or it is misdelivered |
| `GetMaxPacketDelay` in scenarios | It skipped any number of stranded packets, for every caller | None by default. The five tests that strand SYNs allow those of the detection time |
| `PacketAgeTest.RepeatedPausesOfEveryShard...` | No packet left the gateway twice any more, so its bound of three copies checked nothing, and the assertion that showed this had been removed | Half of its flows need a worker, and the assertion is back |
| `TcpReplayTest.OneAckFollowsTheDuplicateAcksOfTheServer` | It replaced an expected failure, but omitted that test's case: data that the server had acknowledged | It has that case |
| `whois` on logs of 0.6.0 | The case of a revoked deletion with a slow clock went with the allowance of 2 s | Both [are back](bug-whois-omits-end-time.md#logs-of-060) for such logs |
| `peak-machine-losses.toml` | Its bound of 0 lost packets no longer covered stranded ones | The target tier bounds those too. The bound is derived from the 10 ms target, and was not run |

## Still weaker than in 0.6.0, or than they seem

| Check | What can pass |
|---|---|
| Seeds with tables of 16 sessions, a tenth of all | A cap above 4 is not checked at the end. They used to [excuse every first packet](bug-late-first-packets-are-not-counted.md) |
| Stranded packets in most workloads | They are reported without a bound, for 100 ms on either side of a fault. A flow that was never admitted qualifies on any shard, so `port-exhaustion.toml` reports 3,895 for one crash |
| Failed connects | They are [excused](connects-that-fail-beside-an-isolated-shard.md) in the first 600 ms of a cut for a tenant that is short of ports, and throughout a fault of the shard on which it is short. They have no metric of their own |
| A bare ACK in `shardnat load` | Its endpoints are checked, but not its time. At a VM it is counted nowhere |
| The test of stalled machines | An invalid run waives its bounds on lost packets, owner changes and duplicates, which are its subject |
| Sessions of a host that has lost its table | The seeds excuse them, and the audit's crashed host keeps its table. `OpenCloseIssuesTest` has the expected failure |
| An abort during a move | The churn test excuses its session while the server has a socket. The manual lists this limit, and no test is expected to fail for it |
| A closed connection during an outage of its host | Its session now ends after the outage, because only the host reports a close |
| Scenarios with `MakeShortLeaseOptions` | They keep a lease of 10 s, whatever the default is |
| The overload test | Its expected failure is not strict, so lost packets of admitted flows, moved slices and a low rate fail nothing. It ignores an invalid run, and the flows that such a run moves to `generator_stalled_flow_count` |
| A reused tuple in `RegressionTest` | Its second connection no longer passes a deposed owner that is all its host reaches. It stalls until the partition ends, as any flow of the new owner does, and now leaves a draining shard |

## Changed, and justified

- The restart of all shards may restore the tables of only two. A shard reads its tables only if a slice needs them, and the test still forbids a discarded table and a reset slice.
- The cut in `test_parts_keep_the_promises...` may end in refusals or in a takeover. Both keep P4, whose bounds apply either way.
- A resumed owner counts one refusal in `RecoveryTest.PausedOwnerCounts...`. No successor admits that SYN's copy any more, and the check for each flow remains.
- The host passes a probe's answer to a server that has repeated its SYN-ACK. That change loosened no test, and its own test checks both outcomes.
- The audit, and the load checker's treatment of a dead host agent, are stricter than in 0.6.0.
- Every test name that is gone belongs to a deleted mechanism or has a successor. No test is disabled, and the only new skip is for a kernel without bonds, which fails `scripts/test-debian-kernel`.

## The wrong answers of 0.6.0

Each has a test or an entry here. The overload's test is the exception to "passes now" for as long as it is marked as a known issue.

| Wrong answer | Test or entry |
|---|---|
| Admission collapses; a starved owner loses slices; full tables | `OverloadTest`, `test_overload.py`, `SaturatedWorkerTest.WorkersThatShareACoreMoveNoSlice`, `FastPathCapacityTest` |
| Unexplained broken flows and isolated admissions | Five attempts in [admission-credits.md](admission-credits.md). One such admission [recurred](where-the-time-goes.md) in a collapse |
| Replies lost while both processes stop | `test_flows_outlive_every_shard_process`, `OutputPathTest.RepliesToARelayedHostNeedNoWorker` |
| Keepalives after a crash; dead sessions and answered queries fill a cap | `CloseNoticeTest`, `test_closes.py`. A dead host's closes still need a detach |
| A request is read twice; a conntrack's timeout | `TcpReplayTest`, `test_duplicate_acks.py` |
| A refused packet is delivered or counts twice | `RefusedCopyTest`, `QueuedPacketTest`. One case in a partition is still an expected failure |
| A forgotten detach | `SessionEndTest.RevokedDeleteOfADetachedVmsSessionIsRepeatedAfterTheLease` |
| Replicas in one failure domain | `NodeConfigTest.FailureDomainIsRequired`, `DomainRestartTest`, `ReplicasInOneDomainAreUnhealthyWhileAnotherDomainRuns` |
| A slow etcd; failed redirects; a dead ECMP path | `SlowMemberTest`; `test_xdp_output.py`; `EcmpPathTest` |
| A restarted agent reorders segments | `RestartedAgentSendsItsWholeBacklogToSlicesWithoutAnyAnswer` |
| Two attaches get one address; ports reused after a total loss | `test_one_of_several_concurrent_attaches_gets_an_address`; `test_lost_prefix_is_added_closed_without_its_disk` |
| TSO frames, bonds, VLANs and `check` | `TsoFrameWithATotalLengthOfZeroIsSegmented`, `BackupMemberOfABondTranslatesNothing`, `nic_checks_test.cc`, `test_uplink_filter.py` |
| False status, dashboard and `whois` | `test_status_gaps.py`, `AppliedDeleteTest` |
| Each slice admits the whole rate | `RateLimitIsClusterWideWhileTheLedgerIsSilent` |
| A reused tuple loses its session | `LateDuplicateTest` |
| Connects fail beside an isolated shard | [One cause](connects-that-fail-beside-an-isolated-shard.md), which was the checker's. The original runs were not reproduced |

## Deleted mechanisms

The shard's TCP and DNS trackers, its keepalives, the tables of refused packets, the routers' TCP filter and `fast_path.xdp` are gone. That key is refused with its replacement.
All remaining references to earlier releases read stored data. These remain of the deleted code:

- `SessionTable::AreAllPortsQuarantined` and `packet::GetQueryingSlice` have no caller.
- The problem `xdp_off`, the metric `xdp_enabled` and the alert `ShardnatXdpOff` keep their names, but now report a bypassed program.

`src` has 86,437 production lines at d8101850, against 64,190, because of the new features. Of the directories that held those mechanisms only `fabric` shrank,
from 2,735 to 2,439. `nat` grew from 5,426 to 7,131, and `slice` from 7,130 to 7,655.

## Mutations

All 26 mutations that were added between aa912961 and d8101850 were caught by their tests.
Each was applied as `scripts/check-mutations` does, but linked with only its scenario's file. Later mutations, and 11 older ones whose edits had followed the code, were not run.

The check of bare ACKs reported nothing in one run each of `smoke.toml`, `crashes.toml` and `partitions.toml`. The last two had two CPUs and were invalid, and that of `partitions.toml`
failed two bounds that I did not trace: one unexcused connect failure and two refusal counts. No run at peak has had the check.

## From d8101850 to df8dfbed

A second model that wrote none of the code read each change to an existing file in `tests`, `load`, `workloads` and `sim`. It did not read the restored checks above,
the hunks that only add a test, or most hunks in the unit tests of `src`.

| Change | Verdict |
|---|---|
| 17780e2a excuses a failed connect if its tenant had its share of ports on a faulty shard's slice | **Wider than the rule.** It excuses all of that tenant's connects in the fault's window, also those whose home is healthy, and has no metric. The shortage now counts from 2 s earlier. Other tenants, and runs without a shortage, are checked as before. The checker cannot see a flow's home; recording it would remove the excuse |
| 3bf84ee8 restarts a dead session's timeout at each restart of a process | Acceptable, because a late end costs only time. Any shard's restart counts, not only that of the session's replicas. A session that never ends still fails |
| 59dd5a1d removes the drain from three tests named `ReusedTupleKeeps...` | **They pass without the rule in their names**, and the mutation `replaced_buddy_forgotten` survived. It now has `LongLeaseTest.ClosedConnectionKeepsItsPortForAReplacedBuddysLease` |
| 59dd5a1d replaces a host's crash with a move in `SegmentFollowsItsReferralWhicheverShardHasCrashed` | **Weaker, as the product is.** A flow whose host has lost its table now stalls while its slice has no buddy. The manual lists that, and no test is expected to fail for it |
| 59dd5a1d deletes `ReusedTupleKeepsADrainedAddressThatADeposedOwnerMayUse` | Justified. `ReboundTupleTest` checks the opposite rule, which replaced it |
| 2f418fa4 keeps one buddy for each shard in three end-to-end tests and the scenarios of a saturated shard | Justified, because they must lose or saturate chosen shards. So the loss of both replicas has no end-to-end test with the default layout |
| cf305895 did the same for the test of traffic growth | Undone by 7e7d7a3f, which keeps the bound and counts probes of hosts without their random padding |
| 2a80dbbd lets a CPU-limited worker repay a debt gradually | Acceptable. The workers get the same total time, and the former stop of 250 ms was another fault. It does make the overload test easier |
| 809b2c70 audits a late flow at least 100 ms before the end | Justified. A flow that connects in the last 100 ms is no longer audited |
| cc08d233, 4a8dfe0e, dffe7835, 7f0dde2c, 5f431d48, c99acc4e | Stricter: a stalled generator fails the overload test, a recovery can outlast its fault, restarts' counters are summed, and tests and workloads have the default lease |

`scripts/audit` still sets a lease of 2 s and mostly one buddy for each shard, and `measure_churn.py` a lease of 3 s. So neither checks the defaults.

Of the 16 mutations that were added since d8101850, nine were run. Two survived their tests, as did two older ones whose tests had changed. e1078180 repaired three of the four:
two of those are now caught, and `uncommitted_tag_in_fast_path` was not run again. CI only checks that the mutations apply, so it noticed none of this.

Of the later changes, only f9d55456 was read. Three load tests whose shard never returns failed their count of leftover sessions with the default lease, and now set 3 s. Their bounds are unchanged,
and they had a short lease before c99acc4e. But the checker evidently counts retained sessions as leftovers, so a workload with such a shard can fail that bound with the default lease.
