# A refusal was counted although a copy had another result

**Found by** the simulator, in 13 of its first 100,000 seeds on 0.5.0 and 4 of 20,000 others. Seven were analyzed. All have overlapping faults.

| Seeds | Cause | Fix |
|---|---|---|
| 2732, 11138 | The packet waited on a referral's target, which revoked the referral meanwhile. The home then admitted or refused a copy, and the target counted the original's timeout | A timeout under a revoked referral counts as `wait_timeout` |
| 13180 | The slice that had refused the packet lost both replicas. After its reset it passed a copy on to a new home | A reset slice drops copies of first packets that are older than the reset |
| 227784503, 227784568, 227796790 | The packet waited on a previous holder without a buddy, while its copy skipped that holder | A slice counts no timeout of a flow that it has declared absent |

With these fixes applied to 0.5.0, those seeds pass, and so does 227782109.

**The third case.**

| Option | Result |
|---|---|
| Count every timeout on a holder as `wait_timeout` | All seeds pass. But a holder without a buddy then refuses flows without counting them, after a single fault |
| Copies never use a summary | Not built. A released bucket, or a session that another packet has opened, lets a copy skip too |
| The home confirms each of a holder's refusals | Not built. It needs a new message, which 0.5.0 would never answer |
| The holder asks itself whether it has permitted a skip | Chosen |

I first thought that only the home could know. But a copy skips a slice only on that slice's own word, of which there are four kinds: a summary
without the flow, the release of its bucket, the confirmed miss of another packet of the flow, and a revocation. The first fix had missed a packet
that arrives after the revocation and waits for its return. A summary counts only if a page of it was sent at most 900 ms before the packet's arrival, or later.
Otherwise a holder whose old summary is void would count nothing.

**What remains.** A new owner does not know its predecessor's summaries and misses, or a release that its map does not show yet. One of those would have to reach
the home after the takeover, between a packet and its copy. No seed has shown that.

**Two more from [amplified seeds](amplified-seeds.md).**

- A session was committed too late for its first packet, during a handoff, so the fingerprint was not logged. The owner counted the packet because copies were too old for
  admission, but the successor translated one with that session. The count now waits until they are too old for that.
- The message with a flow's fingerprints did not take effect on a referral's target, most likely because of the seed's random loss. A retransmission opened a session there, which translated a copy. See below.

**Tests.** `LookupTest.LateCommitIsNoRefusalWhileASuccessorCouldTranslateACopy`, `SummaryTest.HolderCounts*`, `OverflowTest.TimeoutIsARefusalOnlyWhileCopiesStillFollowTheReferral`,
`OverflowTest.TimeoutOfAPacketThatAwaitsItsReturnIsNoRefusal` and `OverflowTest.ResetSlicePassesOnNoCopyOfAnOlderFirstPacket`.

## Four more in 28,500 seeds

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 27154, 42423 | The message with a flow's fingerprints was lost or late, and its lookup arrived. The first guess for 42423, that the target never reports an ended session, was wrong | The fingerprints also follow the packet in the lookup's datagram. 0.5.0 ignores such bytes | `SummaryTest.RefusedCopyIsDroppedAlthoughTheMessageWithItsFingerprintIsLost` |
| 33257 | The buddy had a session whose ack the owner never got. After its takeover it translated a copy of 847 ms, and the old owner counted the original | The count waits for the longer time with any session, not only a live one | `LookupTest.TimeoutIsNoRefusalWhileTheBuddyCouldTranslateACopyWithItsUncommittedSession` |
| 40335 | A copy overtook its original and was admitted. Both replicas crashed, and the reset slice passed the original on | It drops older originals too | `OverflowTest.ResetSlicePassesOnNoOlderFirstPacketThatItsCopyMayHaveOvertaken` |

A later seed paused a holder for 800 ms. Meanwhile a copy had a whole connection on another slice, and the next home then refused the original, whose copy it had never seen.
Any packet that is older than the shortest session now counts as possibly copied (`SliceTest.OldOriginalIsNotRefusedIfItsCopyMayHaveHadASessionOnAnotherSlice`).

**Open.** A packet near the tunnel's MTU has no room for fingerprints, so they still depend on the message. The lookup's header is full, an acknowledgment is a message
that 0.5.0 never sends, and a packet that is split for this hop would leave the gateway in fragments.
`SummaryTest.RefusedCopyIsDroppedAlthoughTheNextPacketHasNoRoomForItsFingerprint` is expected to fail.

## A packet that waited through a drain

**Found by** the simulator, in seeds 30352 and 32723.

**Cause.** A first packet waited for admission on its home when a drain began. The scan omits waiting packets, so the slice released the bucket at once, and the new home refused a copy.
After an undrain the original timed out. The check for a skip looked only at the current map, and only at relayed packets.

**Fix.** A timeout counts as `wait_timeout` if the packet is older than a map under which the slice has published a summary or a release.

**Test.** `SummaryTest.HomeCountsNoRefusalOfAPacketThatHasWaitedThroughADrain`.

## Open: a copy that a new buddy translated

**Found by** the simulator (seed 92507 at d6d0689; the seed passes at b595a8c, although no change was aimed at it).

A first UDP packet waited through overlapping partitions. A new buddy translated its copy at an age of 898 ms, and 3 ms later the owner counted the original as refused.

**Cause,** in a scenario with the same symptom. The new buddy's ack commits the session too late for the original. The buddy gets the commit and a lease a round trip before the fingerprint.
It announces its route, the router replays the copy, and the buddy's fast path translates it. The owner never learns of that.

**Wrong guesses.** A buddy translates no uncommitted session, so holding or losing its acks for good shows nothing. And the scenario needs a second packet, because otherwise a Delete precedes the lease.

No fix was tried. One would order the fingerprint before the commit notice and the lease.

**Test.** `RefusedCopyTest.NewBuddyTranslatesACopyBeforeTheRefusalArrives` is expected to fail.
