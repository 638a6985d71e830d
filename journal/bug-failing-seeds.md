# Seven seeds that failed on 0.7.0

**Found by** runs of many thousand seeds. A seed stops repeating when the source changes, so each was traced on 47c36822 and became a test.

| Seed | Cause | Wrong | Test |
|---|---|---|---|
| 2002000328, 5002000648 | The usage checker forgot that a reply's original had reached a replica other than the owner | The checker | `UsageCheckerTest.CopyOfAReplyThatABuddyRelaysLateIsNotRequired` |
| 2517301929 | An owner relayed a reply in a handoff, a cut lost it, and the owner took the slice back and delivered its copy | The checker | `UsageCheckerTest.CopyOfAReplyWhoseRelayIsLostInAHandoffIsNotRequired` |
| 7517301025 | A datagram was lost 0.27 s after its flow had opened a new session | The checker | `CheckersTest.CopyNeedsARetryOnlyAtTheStartOfASessionWithTheSameEndpoint` |
| 4517301155 | After a restore, a restarted owner recorded a buddy that had discarded its table | The gateway | `RestoredRecordTest.RestartedOwnerRecordsNoBuddyThatHasDiscardedItsTable` |
| 4002000539 | [Owners swap while five cuts last](amplified-seeds.md#failures-among-the-20000-seeds-of-070) | The gateway, open | `OpenFaultIssuesTest.BuddyWithoutStoreRepliesLeavesTheSliceToALiveOwner` |
| 4000002015 | [Replicas that reboot while etcd is empty keep their leases](bug-lease-of-a-lost-registration.md) | The gateway | `OpenFaultIssuesTest.ReplicasThatRebootWhileTheStoreIsEmptyReturnTheirLeases` |

The first four seeds pass with the corrected checkers on the otherwise unchanged source, and both `UsageCheckerTest` cases fail with the old one.

## Usage

A copy is not billed. The checker therefore requires a count only for a packet that no shard can have delivered as a copy, and it missed two such paths.
It erased a marked packet before its delivery, so the late original looked like a new packet. And it watched only arrivals, which a lost relay lacks.
It now keeps the mark until the delivery, and also marks a packet that is lost between two shards.

Excusing every packet that is *delivered* as a copy would be simpler. It would also pass a shard that marks originals as copies, so it was rejected.

## The lost datagram

The flow had been idle for twice its timeout, and its next datagram was admitted again, with the same public endpoint. A flow without a reply
[loses its copies at the start of a session](copies-start-nothing.md). The checker measured that start from the last change of the endpoint, 3 s earlier.
It now measures it from the last packet that was sent while the flow was not live.

**Wrong guess.** The packet was in a lookup between two slices when the holder paused, which suggested a gap in the replay. The trace shows its copy at the holder's buddy.

## The restored record

1. Owner A proposes C as its buddy. etcd applies that, but only the old buddy B hears of it, and discards its table.
2. A's process restarts. It knows that a proposal is pending, and rewrites the record to end that doubt.
3. etcd is restored to the state before the proposal while the shards run, against the manual. A reaches it first, and writes B under the proposal's generation.

B knows another record of that generation, so it writes nothing back. Until A has replaced B, the recorded buddy has no session. That took 3 ms in the scenario and 264 ms in the seed.
No flow broke in either. A crash of A meanwhile was not tried, and would leave no recorded replica with a table.
Without the restart, A repeats its proposal and the scenario passes.

**Fix.** While that doubt lasts, the new process sends its record to the old buddy, which answers with the later one if it has been replaced.

**What stays.** If B is unreachable too, A cannot know. Adopting the pending proposal would not be enough, because a failed learner also makes an owner rewrite the record.
