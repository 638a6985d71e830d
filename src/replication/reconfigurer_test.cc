#include "replication/reconfigurer.h"

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

using BuddyReplacementTest = ReplicaFixture<4>;

TEST_F(BuddyReplacementTest, CrashedBuddyIsReplacedAndReturnsAfterItsHoldDown) {
  CrashShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD, 80ms));
  StartShard(kShardB);
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, kSettings.hold_down));
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardB));
}

TEST_F(BuddyReplacementTest, AddedShardTakesItsPositionInTheRingAtOnce) {
  SetIntent(kShardB, store::Membership::kRemoved);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC));
  SetIntent(kShardB, store::Membership::kActive);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardB, 20ms));
}

TEST_F(BuddyReplacementTest, SlowBuddyIsReplaced) {
  SetMessageFilter([](int sender, int, const Message&) {
    return std::vector<Duration>{sender == kShardB ? 400ms : 0ms};
  });
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD));
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, 20s));
}

TEST_F(BuddyReplacementTest, BuddyThatRejectsEverySnapshotIsReplacedByASlowLearner) {
  InsertKeys(kShardA, 2'000);
  RunFor(1s);
  SetMessageFilter([](int sender, int, const Message&) {
    return std::vector<Duration>{sender > kShardB ? 100ms : 0ms};
  });
  GetState(kShardB).RejectSnapshots();
  GetState(kShardB).RejectNextRecord();
  InsertKey(kShardA);
  EXPECT_TRUE(RunUntil(3s, [&] { return GetStoredRecord().buddy != GetReplicaId(kShardB); }));
}

TEST_F(BuddyReplacementTest, DegradedBuddyIsReplaced) {
  GetFaults(kShardB).is_degraded = true;
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD));
}

TEST_F(BuddyReplacementTest, DegradedOwnerKeepsItsBuddy) {
  GetFaults(kShardA).is_degraded = true;
  RunFor(10s);
  EXPECT_EQ(GetCount(Counter::kSnapshotStarted), 1);
  CrashShard(kShardB);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD));
}

TEST_F(BuddyReplacementTest, UnusableBuddyIsReplacedAndDoesNotReturn) {
  GetFaults(kShardB).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD));
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, 20s));
}

TEST_F(BuddyReplacementTest, DrainingShardIsBuddyOnlyAsALastResort) {
  SetIntent(kShardC, store::Membership::kDraining);
  CrashShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  CrashShard(kShardD);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC));
}

TEST_F(BuddyReplacementTest, UnusablePairHandsOverToADrainingShard) {
  SetIntent(kShardC, store::Membership::kDraining);
  for (const int shard : {kShardA, kShardB, kShardD}) GetFaults(shard).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardC, kShardA, 2s));
  EXPECT_FALSE(RunUntil(20s, [&] { return !IsTranslating(kShardC); }));
}

TEST_F(BuddyReplacementTest, DrainingShardReplacesAnUnusableBuddy) {
  SetIntent(kShardC, store::Membership::kDraining);
  for (const int shard : {kShardB, kShardD}) GetFaults(shard).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC));
}

TEST_F(BuddyReplacementTest, UnusablePairHandsOverJustAfterAReplacement) {
  GetFaults(kShardB).health = Health::kUnusable;
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  for (const int shard : {kShardA, kShardD}) GetFaults(shard).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardC, kShardA));
}

TEST_F(BuddyReplacementTest, OwnerWithoutABgpSessionKeepsItsOnlyUsableBuddy) {
  GetFaults(kShardB).health = Health::kUnusable;
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  GetFaults(kShardA).health = Health::kUnusable;
  GetFaults(kShardA).uplink = {.flags = UplinkReport::kNoBgpSessionFlag, .bgp_change_age = 0};
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, 20s));
}

TEST_F(BuddyReplacementTest, PairWithoutBgpSessionsMovesAtTheLearnersNextKeepalive) {
  for (const auto shard : {kShardA, kShardB}) {
    GetFaults(shard).health = Health::kUnusable;
    GetFaults(shard).uplink = {.flags = UplinkReport::kNoBgpSessionFlag, .bgp_change_age = 10};
  }
  RunFor(1s);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardB, 10ms));
  GetFaults(kShardC).uplink.bgp_data_age = 0;
  GetFaults(kShardD).uplink.bgp_data_age = 0;
  EXPECT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardC) || IsTranslating(kShardD); }));
}

TEST_F(BuddyReplacementTest, SearchDuringAnEarlierOutageDelaysNoLaterOne) {
  for (const auto shard : {kShardA, kShardB, kShardC, kShardD})
    GetFaults(shard).health = Health::kUnusable;
  RunFor(1s);
  for (const auto shard : {kShardA, kShardB, kShardC, kShardD})
    GetFaults(shard).health = Health::kHealthy;
  RunFor(500ms);
  for (const auto shard : {kShardA, kShardB}) GetFaults(shard).health = Health::kUnusable;
  EXPECT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardC) || IsTranslating(kShardD); }));
}

using LargeClusterTest = ReplicaFixture<12>;

TEST(HealthSearchTest, UnusablePairFindsAnyUsableShard) {
  constexpr int kShardCount = 8;
  for (int usable_shard = 2; usable_shard < kShardCount; ++usable_shard) {
    ReplicaCluster cluster(kShardCount);
    ASSERT_TRUE(cluster.RunUntilProtected(0, 1));
    for (int shard = 0; shard < kShardCount; ++shard) {
      if (shard != usable_shard) cluster.GetFaults(shard).health = Health::kUnusable;
    }
    EXPECT_TRUE(cluster.RunUntilProtected(usable_shard, 0, 2500ms)) << usable_shard;
  }
}

TEST_F(LargeClusterTest, ManyDeadCandidatesAreSkippedQuickly) {
  for (int shard = 1; shard < 12; ++shard) {
    if (shard != kShardC) CrashShard(shard);
  }
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC, 250ms));
}

class OnlyCandidateTest : public ReplicaFixture<3> {
 protected:
  // Returns the time from the end of the learner's outage to two copies.
  Duration MeasureRecovery(Duration outage_duration) {
    DropMessages(
        [](int, int, const Message& message) { return std::holds_alternative<Offer>(message); });
    CrashShard(kShardB);
    RunFor(kDetectionTime + 5ms);
    GetFaults(kShardC).unreachable_shards = {kShardA};
    RunFor(outage_duration);
    GetFaults(kShardC).unreachable_shards = {};
    DropMessages([](int, int, const Message&) { return false; });
    const Time start = now();
    EXPECT_TRUE(RunUntilProtected(kShardA, kShardC));
    return now() - start;
  }
};

TEST_F(OnlyCandidateTest, ContinuesAfterAShortOutage) {
  EXPECT_LT(MeasureRecovery(kDetectionTime + 10ms) / 1ms, 80);
}

TEST_F(OnlyCandidateTest, StartsAgainAtTheEndOfALongOutage) {
  EXPECT_LT(MeasureRecovery(1100ms) / 1ms, 80);
}

using TwoShardTest = ReplicaFixture<2>;

TEST_F(TwoShardTest, RestartedOwnerBecomesBuddyAtOnceAndOwnerAfterItsHoldDown) {
  StartShard(kShardA);
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardA, 20ms));
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardB, kSettings.hold_down + 1s));
  EXPECT_EQ(GetState(kShardA).keys().size(), 10);
}

TEST_F(TwoShardTest, StatusNamesAVersionMismatch) {
  GetFaults(kShardB).has_other_version = true;
  StartShard(kShardB);
  RunFor(1s);
  EXPECT_EQ(GetProtection(kShardA), Protection::kBuddyVersionMismatch);
}

class HandoffTest : public ReplicaFixture<4> {
 protected:
  void EvacuateShard(int shard) {
    SetIntent(shard, store::Membership::kActive, /*is_evacuating=*/true);
  }

  // Pauses A until it is deposed, and returns how long it then takes to get the slice back.
  Duration MeasureFailback() {
    GetFaults(kShardA).is_paused = true;
    RunFor(200ms);
    GetFaults(kShardA) = {};
    const Time start = now();
    EXPECT_TRUE(RunUntilProtected(kShardA, kShardB, 70s));
    return std::chrono::floor<std::chrono::seconds>(now() - start);
  }
};

TEST_F(HandoffTest, EvacuationUnderLoadNeedsNoResyncAndBarelyStalls) {
  SetLoad(true);
  RunFor(10ms);
  EvacuateShard(kShardA);
  Duration stall{};
  for (int step = 0; step < 1000; ++step) {
    RunFor(kStep);
    const int owner = IsTranslating(kShardA) ? kShardA : kShardB;
    if (!IsTranslating(owner) || !GetState(owner).log()->CanAdmit()) stall += kStep;
  }
  EXPECT_LE(stall, 5 * kStep);
  EXPECT_EQ(GetState(kShardB).last_ownership().cause, OwnershipCause::kHandoff);
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC));
  EXPECT_EQ(GetCount(Counter::kSnapshotStarted), 2);
  EXPECT_EQ(FindReplica(kShardA), nullptr);
}

TEST_F(HandoffTest, EvacuatedShardGetsItsSliceBackOnlyAfterARestart) {
  EvacuateShard(kShardA);
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardC));
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, 20s));
  StartShard(kShardA);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardB, kSettings.hold_down + 1s));
  EXPECT_EQ(GetCount(Counter::kTakeover), 0);
}

TEST_F(HandoffTest, OwnerWithAStaleWatchDoesNotHandTheSliceBack) {
  GetFaults(kShardB).has_stopped_watch = true;
  EvacuateShard(kShardA);
  RunFor(20s);
  EXPECT_EQ(GetStoredRecord().epoch, 2);
}

TEST_F(HandoffTest, AbandonedHandoffDoesNotShortenTheNextPreparation) {
  GetState(kShardA).DeferRecordsForever();
  EvacuateShard(kShardA);
  RunFor(1s);
  SetIntent(kShardA, store::Membership::kActive);
  RunFor(5s);
  EvacuateShard(kShardA);
  const auto has_swapped = [&] { return GetStoredRecord().epoch == 2; };
  EXPECT_FALSE(RunUntil(2900ms, has_swapped));
  EXPECT_TRUE(RunUntil(200ms, has_swapped));
}

TEST_F(HandoffTest, OwnerServesWhileTheStoreDoesNotAnswer) {
  SetIntent(kShardB, store::Membership::kDraining);
  SetIntent(kShardA, store::Membership::kDraining);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetStoredRecord().buddy == GetReplicaId(kShardC); }));
  GetFaults(kShardA).is_cut_from_store = true;
  EXPECT_FALSE(RunUntil(2s, [&] { return !IsTranslating(kShardA); }));
  EXPECT_TRUE(CommitKey(kShardA));
  store().Execute(delayed_writes().at(0));
  ASSERT_TRUE(RunUntilProtected(kShardC, kShardD));
  EXPECT_EQ(GetState(kShardC).last_ownership().cause, OwnershipCause::kHandoff);
}

TEST_F(HandoffTest, NextOwnerTakesOverIfThePreviousOneCrashes) {
  EvacuateShard(kShardA);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetStoredRecord().epoch == 2; }));
  CrashShard(kShardA);
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC, 100ms));
}

TEST_F(HandoffTest, PreviousOwnerTakesOverIfTheNextOneCrashes) {
  EvacuateShard(kShardA);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetStoredRecord().epoch == 2; }));
  CrashShard(kShardB);
  InsertKey(kShardA);
  EXPECT_TRUE(RunUntil(100ms, [&] { return GetState(kShardA).last_ownership().epoch == 3; }));
  EXPECT_TRUE(RunUntilProtected(kShardD, kShardC));
}

TEST_F(HandoffTest, HoldDownDoublesWithEachFailureAndIsForgotten) {
  for (const Duration expected : {5s, 10s, 20s, 40s, 60s}) EXPECT_EQ(MeasureFailback(), expected);
  RunFor(kSettings.max_hold_down);
  EXPECT_EQ(MeasureFailback(), 5s);
}

TEST_F(HandoffTest, HoldDownDoublesForAShardThatIsUnhealthyOnlyAsOwner) {
  for (const Duration hold_down : {5s, 10s, 20s}) {
    GetFaults(kShardA).health = Health::kUnusable;
    ASSERT_TRUE(RunUntilProtected(kShardB, kShardA));
    RunFor(100ms);
    GetFaults(kShardA) = {};
    EXPECT_FALSE(RunUntilProtected(kShardA, kShardB, hold_down - 200ms));
    EXPECT_TRUE(RunUntilProtected(kShardA, kShardB));
  }
}

TEST_F(HandoffTest, RepeatedPausesCauseOneTakeover) {
  for (Duration pause = kTakeoverTime - 5ms; pause < kTakeoverTime + 15ms; pause += kStep) {
    GetFaults(kShardA).is_paused = true;
    RunFor(pause);
    GetFaults(kShardA) = {};
    RunFor(1s);
  }
  EXPECT_EQ(GetStoredRecord().epoch, 2);
}

// The learner closes its stream at the swap, and so acks no further record.
TEST_F(HandoffTest, YieldDoesNotWaitForALearner) {
  DropMessages([](int, int receiver, const Message& message) {
    return receiver == kShardC && std::holds_alternative<Segment>(message);
  });
  SetIntent(kShardB, store::Membership::kDraining);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetState(kShardC).IsStaging(); }));
  GetFaults(kShardA) = {.health = Health::kUnusable, .is_cut_at_next_write = true};
  ASSERT_TRUE(RunUntil(1s, [&] { return !delayed_writes().empty(); }));
  DropMessages([](int, int, const Message&) { return false; });
  ASSERT_TRUE(RunUntil(100ms, [&] { return !GetState(kShardC).IsStaging(); }));
  SetLoad(true);
  RunFor(10ms);
  ApplySwap();
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardB); }));
  EXPECT_EQ(GetCount(Counter::kTakeover), 0);
}

TEST_F(HandoffTest, RemovedSliceLeavesNoReplica) {
  store::SliceRecord record = GetStoredRecord();
  ++record.generation;
  record.removed = true;
  WriteRecord(record);
  RunFor(1s);
  for (const int shard : {kShardA, kShardB}) {
    EXPECT_EQ(FindReplica(shard), nullptr);
    EXPECT_TRUE(GetState(shard).keys().empty());
  }
}

using SlowSnapshotTest = ReplicaFixture<3>;

TEST_F(SlowSnapshotTest, LearnerKeepsItsSnapshotWhileTheOwnerRewritesTheRecord) {
  InsertKeys(kShardA, 60'000);
  RunFor(1s);
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{30ms}; });
  CrashShard(kShardA);
  const uint64_t generation = GetStoredRecord().generation;
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardC, 20s));
  EXPECT_GE(GetStoredRecord().generation, generation + 4);  // The swap, rewrites, the replacement.
  EXPECT_EQ(GetContext(kShardB).counters.Get(Counter::kSnapshotStarted), 1);
}

class AdmissionDuringSnapshotTest : public ReplicaFixture<3> {
 protected:
  AdmissionDuringSnapshotTest()
      : ReplicaFixture({.lease = kSettings.lease, .admit_during_snapshot = true}) {}
};

TEST_F(AdmissionDuringSnapshotTest, LearnerOfAnEarlierReleaseIsRecordedOnlyOnceWhole) {
  GetFaults(kShardC).cannot_be_partial = true;
  InsertKeys(kShardA, 60'000);
  RunFor(1s);
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{30ms}; });
  CrashShard(kShardA);
  ASSERT_TRUE(RunUntil(20s, [&] { return GetStoredRecord().buddy->shard == ShardId{kShardC}; }));
  EXPECT_FALSE(GetStoredRecord().is_buddy_partial);
}

TEST_F(AdmissionDuringSnapshotTest, CommitsResumeTwoRoundTripsAfterATakeover) {
  constexpr Duration kRoundTripTime = 2 * (30ms + kStep);
  InsertKeys(kShardA, 60'000);
  RunFor(1s);
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{30ms}; });
  CrashShard(kShardA);
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardB); }));
  const KeySetState::Key key = InsertKey(kShardB);
  EXPECT_TRUE(RunUntil(5 * kRoundTripTime / 2, [&] { return IsCommitted(key); }));
  EXPECT_TRUE(GetStoredRecord().is_buddy_partial);
  EXPECT_EQ(GetProtection(kShardB), Protection::kBuddySynchronizing);
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardC, 20s));
  EXPECT_FALSE(GetStoredRecord().is_buddy_partial);
}

}  // namespace
}  // namespace shardnat::replication
