# Are the tests and promises as strict as those of 0.7.0?

A model reviewer that wrote none of the code read each change to an existing test, harness, checker, mutation, script and page of the manual from 47c36822 (0.7.0) to f7807378.
No workload and nothing in `load` had changed, and no test file was deleted. It read few of the new tests, and ran no seed and no mutation.

## Restored

| Check | What it had lost | Now |
|---|---|---|
| `list_vms()` of the harness | It accepted exit code 1 in every test, although one call lacks etcd | Only that call accepts it |
| `test_connections_that_a_takeover_missed...` | `session list` now omits ended sessions, so a port that was never released passed | It counts bound ports |
| `trace` | Both tests of `vm_unreachable` now rightly expect `unknown` for a silent agent, which left that reason without a test | A host is cut from its routers |
| `test_replay_adds_nothing` | Its lower bound came from the gateway's own counters alone | The bound of 90% applies too |
| `test_hypervisors_announcement...` | Since a move carries the MAC address, ARP had nothing to correct, and would have hidden a replaced address | The guest answers no ARP request. A second test has the agent learn the wrong address first |

## Accepted

| Change | Verdict |
|---|---|
| The usage checker keeps a packet's mark until its delivery | The old checker lost the mark, which was an error |
| It excuses a packet whose relay was lost | Needed, because only a copy can arrive. Slightly wide: a held relay or a lost copy also excuses a delivered original |
| A session's first second restarts after an idle timeout | It follows the [documented rule](copies-start-nothing.md). Slightly wide: each packet that was sent before the first delivery restarts it too |
| `test_simultaneous_close_that_a_takeover_missed_ends` | As strict. It counts what the list used to show |
| `tenant usage` exits with 1 while a shard is silent | As strict: the counts are still exact, and the shard is named |
| Expected failures of an ignored RST, an unlisted shard and a late deletion | Each successor has the same case and requires the right answer |
| The expected failure of a flow beyond its VM's share | Such a flow is now refused, so the case cannot be built. The rule for an untagged packet at a deposed owner has a test, but no mutation any more |
| `CloseRuleTest`, `FlowScannerTest`, `PacketVerdictTest`, `RuleChangesTest`, `FlowTagTest` | Each changed assertion had required a bug. The neighboring case keeps a test |
| `MergeRepliesTest` | A deletion of 0.6.0 in only one log now gives no `end_time`. It looks the same as the false one |
| Seven load tests run one at a time | No bound, seed or workload changed, but this is no fix: a starting host can still stall a shard on its machine, and the lost mapping has only a probable cause |
| `measure_commands.py usage` starts a second cluster | It avoids a timeout of the product with 47,000 late files |
| Other unit tests, and two mutations | They follow changed interfaces |

## Promises

- **Weakened in place of a fix.** Usage excluded every dropped packet, and now only those that a shard drops. [No fix was tried](bug-copies-are-not-billed.md#replies-that-a-host-drops), so the README lists it.
- "A detach ends a VM's sessions" does not hold for UDP after a quick attach. Only the journal said so, and now the README does.
- The table of double faults omitted the outdated replica whose etcd has kept its cluster token, and so promised too much.
- "Only first packets are lost" was false and is gone. The README keeps those losses as a bug.
- The restart's promise now names the tables, as the page on failover already did.

## A host's reboot

[The argument](bug-closed-connections-stay-in-the-cap.md#what-stays-open) shows that a new boot and a probe with wrong numbers prove nothing. It does not show that no fix exists.
With exact numbers the present probes do decide: a restarted guest answers its server's segment with a RST, and the server then confirms the close. The numbers could come from two sources:

- The agent saves idle entries to its disk. Their numbers do not change, but a stale entry must not end a connection that has resumed.
- The shards list the VM's sessions, and the host probes each *server* with any numbers. An ACK has the exact ones, and the host discards a RST. A silent firewall still leaves the session.

Neither was tried, so the bug stays open.

## From f7807378 on

A second model reviewer, which had written none of it, read the later changes to existing tests, checkers, the load generator, workloads, models and mutations.

| Check | What it had lost | Now |
|---|---|---|
| The simulator's check of former leases | It exempts dormant sessions, which hid [a wrong delivery of ICMP errors](bug-icmp-error-reaches-the-previous-vm.md) | The product is fixed, so the exemption is right |
| `ExpectDeadSessionsToEnd()` | After any restart, its timeout began only with a healthy cluster | Only with slow snapshots |
| `SlicesStayOnSurvivorsThatCannotCarryTheLoad` | Its case with sufficient links went when it stopped being an expected failure | Both cases run |
| Two expected failures that try eight seeds | Their control ran on the first seed only, so a failure could have had another cause | It runs on each seed |

| Change | Verdict |
|---|---|
| The simulator's checkers and the model's first invariant exempt an incomplete partial buddy | **A weaker promise**: a pause and a later crash can lose a slice. The guarantees say so, and [a setting](admission-during-a-snapshot.md#what-it-costs) restores the old rule. New checks cover that buddy's flows |
| `CreditsFollowTheTimeThatOtherInputLeaves` allows 3,584 refusals by the worker, not 0 | It follows the documented wait of 400 ms. It now also requires full batches, so no fewer flows are admitted |
| Any SYN near a fault is stranded, not lost | The manual already listed it. A SYN-ACK is still lost, and the bounds are unchanged |
| The load's excuses of failed connects | Narrower, because the home is known. Slightly wider for one kind: a fault of any dedicated address that the tenant used in the run |
| The load's TCP senders measure their round trip | **An easier workload** above a round trip of 200 ms, but that of real senders. Runs with the two generators are not comparable there |
| `test_key_rotation_without_etcd_keeps_replies` | As strict for replies: it still prunes without etcd. `cluster rotate-key` no longer completes without etcd, and no test checks where it stops |
| A lossy owner yields at once while another shard is down | Stricter. The hold-down keeps a test and a mutation, for loss that follows a takeover |
| `NewOwnerEnforcesLimits...` lets a new owner send before it has a buddy | It follows the design. The messages are bounded, and the fake log no longer commits without a buddy |
| Two tests of long snapshots limit the window, or use the acks of 0.7.0 | As strict. They keep the case that they were written for |
| `large-shard.toml`, and three former expected failures | Stricter |
| Other mutations | They follow changed code |

## From 39d36b9a on

A third model reviewer, which had written none of it, read the changes to existing tests, checkers, scripts and promises up to 3f1a268c. It ran only the overload tests, and read few of the new ones.

| Restored | What it had lost | Now |
|---|---|---|
| `test_three_times_the_capacity...` | Its split had added failed connects to the bounds that may fail | No connect may fail. Five runs of five passed, and five more met every bound of the workload |
| `test_starved_workers...` | Any failed bound was the expected failure | A double binding, a misdelivery, a corrupted packet or a port's early reuse fails the test |
| The schedule | That test ran beside others, although its shards create arrays of 102 MiB | It runs alone |
| The README | It omitted what stays open of a late map after a restore, of a cut failure domain, and of a move from a stopped agent | It lists them. The first has no test |

| Weaker | Verdict |
|---|---|
| The overload test | CI measures no capacity, so it checks neither the factor of three, nor an admitted rate, nor the end of the refusals. Those could not fail it before either. Moved slices and lost packets at 4% of a CPU still fail nothing |
| Its expected failure | At 1.5% of a CPU the shards admit almost nothing. It shows the issue in every run, but would probably outlast a fix of the case at 4% |
| Leftover sessions in `shardnat load` | Sound, because the manual keeps them for the lease. But the checker trusts the gateway's count of retained ports, any fault of a shard without an end qualifies, and no load test sees a lease expire any more |
| The audit's bound on a charge, 10 s instead of 2 s | It follows the manual for the default lease. CI runs each lease on only one fabric |
| Small tables for the tests' hosts | No assertion changed, but this is no fix: a starting node still blocks a CPU. Few tests now start a host with the default table |
| Two more tests run alone | Their timing changed after a failure, and their checks did not. With the small tables they might not need it |
| `test_added_addresses_and_a_stopped_drained_shard` waits before it opens flows | Sound: it had assumed [what the design does not give](bug-drain-waits-for-early-dedicated-flows.md) |
| The seeds excuse a handshake's ACK before a stranded RST | Sound, because its copy opens a second connection. Slightly wide: the ACK itself need not have been stranded |
| A limited tenant's excuse begins 900 ms earlier | Sound, and far narrower than the former excuse of every first packet |
| Admission during a snapshot is off, and an expected failure again | Sound: P0 and P1 have the assumption of 0.7.0 again. The run that broke 575,483 flows is attributed to that setting without a trace |
| The known issues of `deleted_count` and of `events` are gone | The answers now say that they may be incomplete. They are no more complete than before |
| The guest of `test_down_removes_one_cluster...` has one process | Probably sound: a shell whose child is killed first exits with 137 instead of a signal. The test no longer has a child to kill |

| As strict, or stricter | Why |
|---|---|
| Six scenarios call `MakeSessionDormant()` | A partition alone no longer makes a session dormant. They assert the same afterwards, and a new scenario has the partition |
| The expected failures of dormant sessions | Their successors have the cases that remain. The end-to-end one has no control |
| `ShardWithoutRoomDoesNotBecomeTheBuddy`, `SessionStoreTest` | They follow the doubled index |
| `OneSendersFlood...`, and the reopening in `SeedTest` | Each had required a bug |
| Former expected failures | Each keeps its case and requires the right answer |
| The seeds repeat no restart after the healing | That was an error of the harness |
| Tests that notice their mutations again | Stricter. Three mutations name another test without a traced reason |

### The checks that were weaker than the promises in 0.7.0

| Check | State |
|---|---|
| The overload test | Partly restored. No expected failure is loose any more, but the calibrated test passed two of six runs, is outside CI, and keeps the easier limiter |
| The load's excuses | Partly. That of failed connects is narrow. Only 8 of 35 workloads bound stranded packets |
| The seeds' excuse of first packets | Restored. With tables of 16 sessions, a cap above 4 is not checked at the end |
| The default lease and buddies | Restored |
| Tests that outlast the lease | Restored |
| `whois` before a shard's removal | Restored |
| A restore of etcd with pinned tables | Restored |
| Waived bounds, and tests that passed without their rule | Partly. An invalid run still waives owner changes and duplicates |
| Mutations and the host's close rule | Partly. The fuzzer exists, but [two mutations are not caught and ten have not run](bug-mutations-that-were-not-caught.md). The two scenarios that depend on their seed or rate were not examined |
| Valid runs of the workloads | Partly. Two workloads have three valid runs each with the defaults, and the other figures are of earlier builds |
