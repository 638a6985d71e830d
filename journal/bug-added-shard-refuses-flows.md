# An added shard refused first packets

**Found by** runs of `peak-dedicated.toml` ([home-groups.md](home-groups.md)): about 2,000 refusals as `overload` 2 s after `add_shard`, with no fault. One run on an overloaded machine also had 41,905 as `quota_unavailable`.

## The trace

Temporary counters recorded each worker's time and input for every 10 ms, in a copy of the workload with 4 shards, half its load, and only the add and the drain.
The added worker received 10,900 quota messages and sent 9,800 within about a second. For 300 ms that took all its time, in iterations of 5 ms.

1. **Every tenant of a load run has a cap**, also those that the file gives none: 5,440, not the 340 that earlier scenarios had. That wrong guess is why they reproduced nothing.
2. Each added slice needs an account for every tenant, which costs six entries. Each of its ledgers cost about eight for every slice. The other slices' ledgers sent their grants at once, and the new ledgers asked everyone at once.
   The paced reports went in the order of the tenants, so nearly each had a datagram of its own, and so had its five followers.
3. Stale hosts' lookups waited in the same queue. It was never drained, so an iteration returned only 8 credits, although it admitted about 25 flows.
4. After 100 ms of that, the worker took 2,600 flows/s for its capacity and cut the credits to 800. It refused 467 flows, whose admission would have taken it a few milliseconds.

So both earlier [candidates](admission-credits.md#refusals-by-a-worker-that-had-time) were true, and the quota protocol was behind them.

The same traffic explains `quota_unavailable`. A scenario had 3,000 capped tenants, 4 shards with slow iterations, and 2,000 flows/s, each of another tenant:

| Iteration | Event | Refused as `quota_unavailable`, before; after | Longest wait in ms, before; after |
|---|---|---|---|
| 10 ms | An add | 0; 0 | 407; 89 |
| 10 ms | A crash | 0; 0 | 879; 535 |
| 10 ms | A crash and a drain | 31; 0 | 880; 533 |
| 30 ms | An add | 21; 0 | 849; 321 |
| 30 ms | A crash | 1,451; 0 | 879; 878 |

The run with 41,905 was not repeated, so this shows a cause and does not prove that it was the only one.

## The fix

| Cause | Rule |
|---|---|
| All ledgers started at once, 16 in a poll | A ledger asks the slices when a flow waits for it. The others start 20 at a time, at 1,000 entries/s |
| Every ledger granted to an added slice, and every account reported to a moved ledger | The new slice starts both exchanges, at its own pace |
| Paced reports had a datagram each | They go in the order of their ledgers' slices |
| A new ledger chose a new block size, which cost each slice three more entries | It keeps the size that the slices report, if that is in range |
| Waiting flows came after the limits of all tenants, which took 65 ms | A tenant's limits apply when a packet or a message needs them |
| A waiting flow's lost report shared its pace with all background entries, so a drain had waits of 320 ms | Those reports have their own pace, with a burst of 1,024 |
| A ledger proceeded without a silent slice after 8 of its paced retransmissions, which is seconds among many ledgers | After 200 ms. Waiting flows get at once what the silent slices cannot hold |
| Credits followed the rate of a backlog's first 100 ms | They are limited only once a packet has waited 400 ms |
| A slice retried 8 or 64 waiting packets in a poll, so its backlog could outlast its obstacle | It retries twice as many as have joined it |

No message changed, and the bound on the sum of the limits is the same, so 0.7.0 nodes run beside these.

| The shortened workload, one run each on a busy machine | Refused | The added worker's longest wait, ms | Quota messages that it received in about a second |
|---|---|---|---|
| Before | 467 | 294 | 10,900 |
| The credits' rule, sorted reports, and faster announcements | 0 | 651 | 12,100 |
| Paced ledgers, limits on demand, and announcements as slow as before | 0 | 107 | 5,900 |
| No grants for a slice that has not reported | 0 | 57 | 3,500 |

One run of the whole `peak-dedicated.toml` lost no packet from before the add to the end of its traffic, by the progress lines. It was stopped before its report.

## What failed

- **Announcing faster**, the second row. I expected full datagrams to make the work small, but 300,000 entries are half a second of CPU time however they are packed. The work has to be spread, and what flows need has to come first.
- **The credits' rule alone made a real overload settle late.** The queue is longer when the limit starts, and the limit fell too slowly, so `TenantsShareTheCapacityAndTheExcessIsCountedExactly` failed.
  The limit now falls at once to 9/8 of the queue, and a borrowed credit that is 400 ms old is dropped.
- **Accepting a new account's first report without the ledger's term** would save a round trip. Two ledgers could then accept the same report, so it was not built.

## Cost

- At the start of a real overload, the busiest tenants' flows wait up to 400 ms instead of 150 to 300, and the worker refuses that excess itself: 3,552 packets at three times its capacity in the unit test.
  That is no wrong answer: XDP refused those packets before, they count as `overload` in the same way, and the test asserts that every batch stays full, so only the excess is refused.
- A new owner's ledgers take 1 ms for each capped tenant until all have started. A flow that comes sooner starts its ledger alone, with a datagram to every slice. When each flow had another tenant, an add took 27,000 datagrams instead of 6,000 on idle workers.

**Tests.** `NewHomeTest.ShortBacklogRefusesNoFlow`, `AdmissionRecoveryTest.BusyWorkersRefuseNoFlowOfThousandsOfCappedTenants`, `SliceTest.BacklogShrinksWhileEachPollFollowsManyNewFlows`,
and the tests of many tenants in `quota_manager_test.cc`.

## Three whole runs

`peak-dedicated.toml` on a 32-vCPU VM with nothing else running, but 1.2 to 2.2 vCPUs of steal time, so each run was invalid because of late probes. Seed 1 ran on 39d36b9a, and seeds 2 and 3 on cb3976ba's source.
**No first packet was refused or lost at the add or the drain.** All losses fell into the seconds of the crash and the pause. Release 0.7.0 did not run beside them.

| Seed | Refused, all as `buddy_unreachable` | Longest wait, ms | Lost; stranded packets | Steady p99, ms |
|---|---|---|---|---|
| 1 | 2 | 153 | 0; 436 | 3.1 |
| 2 | 2 | 151 | 0; 354 | 3.4 |
| 3 | 3 | 175 | 0; 469 | 3.0 |

All failed the bound of 1 ms on the p99. Seeds 1 and 3 also failed those on stranded packets (400) and on unaffected flows' stalls. No flow broke or had a wrong address.
