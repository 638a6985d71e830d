# A translated flow still needed a buddy

**Found by** the simulator (seed 15031000036, one of 4,000): a ping flow failed the final audit.

**How it showed.** A UDP or ping flow got replies, and then stalled for as long as its slice had no buddy, which breaks P4. The seed's flow used a dedicated address that had been drained
and undrained, which was my first guess and had nothing to do with it.

**Cause.** The flow continued the session of an earlier one on its tuple, with a [new tag](flow-tags.md). An owner without a buddy does not log that tag, because a change that cannot be committed
would stall the earlier flow. The packet only waited for a barrier. A packet that has passed a barrier never changes a tag, or two flows would replace each other's without end.
So it was translated when the next buddy arrived, and its session kept the old tag. The flow's next packet needed another commit, and in the seed the owner had restarted meanwhile.

**Fix.** A packet that could not log its tag tries once more after its barrier. It costs that packet one more round trip to the buddy, only after an outage.

**Rejected.** Logging the tag while the packet leaves keeps the fault for one round trip. Waiting until the tag is logged, however often, would append barriers to a log that is closing for a handoff.
So a packet whose owner has no buddy at either of two commits still passes with the old tag.

**Test.** `LongWaitTest.FlowWhoseNewTagHasWaitedNeedsNoBuddyOnceItIsTranslated`.

**The seeds had a fault too.** That restart came during the final audit: the scheduled end of a fault ran again after the cluster was healed, and the end of a restart is a restart.
It could also fail the check of admission, which allows one second. Nothing is now scheduled beyond the healing.
