#include "replication/failure_detector.h"

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

using TakeoverTest = ReplicaFixture<4>;
using TwoShardTakeoverTest = ReplicaFixture<2>;

TEST_F(TakeoverTest, BuddyTakesOverFromACrashedOwnerAndGetsANewBuddy) {
  SetLoad(true);
  RunFor(100ms);
  CrashShard(kShardA);
  ASSERT_TRUE(RunUntil(kTakeoverTime + 2 * kStep, [&] { return IsTranslating(kShardB); }));
  EXPECT_EQ(GetState(kShardB).last_ownership().cause, OwnershipCause::kTakeover);
  EXPECT_FALSE(GetState(kShardB).log()->CanAdmit());
  EXPECT_LT(GetState(kShardB).log()->GetInheritedLag(), kTakeoverTime + 10ms);
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC, 20ms));
}

TEST_F(TakeoverTest, InheritedLagIncludesThePauseOfTheBuddy) {
  CrashShard(kShardC);
  CrashShard(kShardD);
  GetFaults(kShardB).is_paused = true;
  RunFor(2s);
  CrashShard(kShardA);
  GetFaults(kShardB) = {};
  ASSERT_TRUE(RunUntil(kMaxLivenessProofTimeout + 1s, [&] { return IsTranslating(kShardB); }));
  EXPECT_GT(GetState(kShardB).log()->GetInheritedLag(), 2s);
}

TEST_F(TakeoverTest, LongIterationsOfTheBuddyDoNotMultiplyItsWait) {
  CrashShard(kShardA);
  RunFor(kDetectionTime);
  for (int iteration = 0; iteration < 4; ++iteration) {
    GetFaults(kShardB).is_paused = true;
    RunFor(kHeartbeatInterval);
    GetFaults(kShardB) = {};
    RunFor(kStep);
  }
  EXPECT_EQ(GetStoredRecord().owner, GetReplicaId(kShardB));
}

TEST_F(TakeoverTest, RestartOfTheOwnerNeedsNoDetectionTime) {
  StartShard(kShardA);
  EXPECT_TRUE(RunUntil(5 * kStep, [&] { return IsTranslating(kShardB); }));
  EXPECT_EQ(GetState(kShardA).last_ownership().epoch, 0);
}

TEST_F(TakeoverTest, CutLinkToTheBuddyCausesNoTakeover) {
  GetFaults(kShardB).unreachable_shards = {kShardA};
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  RunFor(20s);
  EXPECT_EQ(GetStoredRecord().epoch, 1);
  EXPECT_EQ(FindReplica(kShardB), nullptr);
  EXPECT_TRUE(GetState(kShardB).keys().empty());
}

TEST_F(TakeoverTest, BuddyRelaysButDoesNotTranslateWithoutASwap) {
  GetFaults(kShardA) = {.health = Health::kUnusable, .is_cut_from_store = true};
  GetFaults(kShardB).is_cut_from_store = true;
  RunFor(1s);
  EXPECT_EQ(FindReplica(kShardB)->GetDisposition(now()), Disposition::kRelay);
  CrashShard(kShardA);
  RunFor(1s);
  EXPECT_EQ(FindReplica(kShardB)->GetDisposition(now()), Disposition::kRelay);
  GetFaults(kShardB) = {};
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC));
}

TEST_F(TakeoverTest, BuddyAcksUntilItKnowsThatItsSwapApplied) {
  GetFaults(kShardA) = {.is_paused = true, .is_cut_from_store = true};
  GetFaults(kShardB).loses_store_replies = true;
  ASSERT_TRUE(RunUntil(1s, [&] { return GetCount(Counter::kUnknownOutcome) > 0; }));
  ASSERT_EQ(GetStoredRecord().epoch, 2);
  GetFaults(kShardA).is_paused = false;
  EXPECT_TRUE(CommitKey(kShardA));

  DropMessages([](int, int receiver, const Message& message) {
    return receiver == kShardA && !std::holds_alternative<Ack>(message);
  });
  GetFaults(kShardB) = {};
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardB); }));
  EXPECT_FALSE(CommitKey(kShardA, 1s));
}

TEST_F(TakeoverTest, DeposedOwnerKeepsItsTableUntilItsResyncHasFinished) {
  DropMessages([](int sender, int, const Message& message) {
    return sender == kShardB && std::holds_alternative<Segment>(message);
  });
  ApplySwap();
  ASSERT_TRUE(RunUntil(1s, [&] { return GetState(kShardA).IsStaging(); }));
  CrashShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  EXPECT_EQ(GetState(kShardD).keys().size(), 10);
  EXPECT_EQ(GetState(kShardA).log()->GetInheritedLag(), Duration::max());
}

TEST_F(TwoShardTakeoverTest, ShardsThatPauseInTurnDoNotKeepSwapping) {
  for (int count = 0; count < 10; ++count) {
    GetFaults(count % 2).is_paused = true;
    RunFor(200ms);
    GetFaults(count % 2) = {};
    RunFor(200ms);
  }
  EXPECT_EQ(GetStoredRecord().epoch, 2);
}

TEST_F(TakeoverTest, RecentlyDeposedBuddyTakesOverFromACrashedOwner) {
  CrashShard(kShardC);
  CrashShard(kShardD);
  ApplySwap();
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardA));
  CrashShard(kShardB);
  EXPECT_TRUE(RunUntil(kDetectionTime + 250ms + 3 * kStep, [&] { return IsTranslating(kShardA); }));
}

TEST_F(TakeoverTest, HandoffLongAfterALostSwapIsNoTakeover) {
  GetFaults(kShardA).is_paused = true;
  GetFaults(kShardB).is_cut_from_store = true;
  ASSERT_TRUE(RunUntil(200ms, [&] { return !delayed_writes().empty(); }));
  GetFaults(kShardA) = {};
  RunFor(3s);
  GetFaults(kShardB) = {};
  SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardB); }));
  EXPECT_EQ(GetState(kShardB).last_ownership().cause, OwnershipCause::kHandoff);
}

TEST_F(TakeoverTest, WitnessThatHearsTheOwnerDelaysTheTakeover) {
  GetFaults(kShardA) = {.is_cut_from_store = true, .unreachable_shards = {kShardB}};
  EXPECT_FALSE(RunUntil(kMaxLivenessProofTimeout, [&] { return IsTranslating(kShardB); }));
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC, 100ms));
}

TEST_F(TakeoverTest, WitnessThatHasFailedSinceItHeardTheOwnerCausesNoDelay) {
  GetFaults(kShardA) = {.is_cut_from_store = true, .unreachable_shards = {kShardB}};
  ASSERT_FALSE(RunUntil(200ms, [&] { return IsTranslating(kShardB); }));
  CrashShard(kShardA);
  CrashShard(kShardC);
  EXPECT_TRUE(RunUntil(2 * kTakeoverTime, [&] { return IsTranslating(kShardB); }));
}

TEST_F(TakeoverTest, OwnerCutFromEveryShardKeepsTheSliceUntilItIsUnusable) {
  CutFromOtherShards(kShardA);
  EXPECT_FALSE(RunUntil(20s, [&] { return IsTranslating(kShardB); }));
  GetFaults(kShardA).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC, kMaxLivenessProofTimeout + 100ms));
}

TEST_F(TakeoverTest, OwnerThatNoticesTheLossOfItsFabricLastIsReplacedQuickly) {
  const uint64_t generation = GetStoredRecord().generation;
  CutFromOtherShards(kShardA);
  ASSERT_TRUE(RunUntil(kTakeoverTime, [&] { return GetStoredRecord().generation > generation; }));
  GetFaults(kShardA).health = Health::kUnusable;
  EXPECT_TRUE(RunUntilProtected(kShardB, kShardC, 200ms));
}

TEST_F(TakeoverTest, IsolatedBuddyDoesNotTakeOverDuringALongSnapshot) {
  InsertKeys(kShardA, 60'000);
  RunFor(1s);
  GetContext(kShardA).outgoing_snapshot_count += 31;  // They leave it 64 chunks in transit.
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{30ms}; });
  CutFromOtherShards(kShardB);
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardD, 1s));
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD, 20s));
  EXPECT_EQ(GetStoredRecord().epoch, 1);
}

TEST_F(TakeoverTest, UnusableOwnerThatIsCutFromItsBuddyHandsOverToAnotherShard) {
  GetFaults(kShardA) = {.health = Health::kUnusable, .unreachable_shards = {kShardB}};
  EXPECT_TRUE(RunUntil(500ms, [&] { return IsTranslating(kShardD); }));
  EXPECT_EQ(GetCount(Counter::kTakeover), 0);
}

TEST_F(TakeoverTest, SliceLeavesTwoUnusableReplicas) {
  for (const int shard : {kShardA, kShardB, kShardD}) GetFaults(shard).health = Health::kUnusable;
  EXPECT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardC); }));
}

TEST_F(TakeoverTest, OutageThatAllShardsNoticeInTurnMovesNoRole) {
  const store::SliceRecord record = GetStoredRecord();
  for (const Health health : {Health::kUnusable, Health::kHealthy}) {
    for (const int shard : {kShardA, kShardB, kShardC, kShardD}) {
      GetFaults(shard).health = health;
      RunFor(90ms);
    }
  }
  EXPECT_EQ(GetStoredRecord(), record);
}

TEST_F(TwoShardTakeoverTest, CrashedOwnerIsReplacedWithoutAWitness) {
  CrashShard(kShardA);
  EXPECT_TRUE(RunUntil(kTakeoverTime + 2 * kStep, [&] { return IsTranslating(kShardB); }));
}

TEST_F(TwoShardTakeoverTest, CutLinkCausesATakeoverOnlyFromAnUnusableOwner) {
  CutFromOtherShards(kShardA);
  EXPECT_FALSE(RunUntil(20s, [&] { return IsTranslating(kShardB); }));
  GetFaults(kShardA) = {};
  ASSERT_TRUE(CommitKey(kShardA, 100ms));
  GetFaults(kShardA) = {.health = Health::kUnusable, .unreachable_shards = {kShardB}};
  EXPECT_TRUE(RunUntil(kTakeoverTime + 2 * kStep, [&] { return IsTranslating(kShardB); }));
}

TEST_F(TwoShardTakeoverTest, StallOfTheBuddyDoesNotCountAsSilenceOfTheOwner) {
  GetFaults(kShardA).is_paused = true;
  RunFor(kDetectionTime + 5ms);
  GetFaults(kShardB).is_paused = true;
  RunFor(5s);
  GetFaults(kShardB) = {};
  RunFor(10ms);
  GetFaults(kShardA) = {};
  EXPECT_FALSE(RunUntil(5s, [&] { return IsTranslating(kShardB); }));
}

using LeaseTest = ReplicaFixture<3>;

TEST_F(LeaseTest, AcksRenewItWithoutTheStore) {
  for (const int shard : {kShardA, kShardB, kShardC}) GetFaults(shard).is_cut_from_store = true;
  EXPECT_FALSE(RunUntil(3 * kSettings.lease, [&] { return !IsTranslating(kShardA); }));
  EXPECT_TRUE(CommitKey(kShardA));
}

TEST_F(LeaseTest, StoreRenewsItWithoutABuddy) {
  CutFromOtherShards(kShardA);
  EXPECT_FALSE(RunUntil(3 * kSettings.lease, [&] { return !IsTranslating(kShardA); }));
  EXPECT_EQ(GetProtection(kShardA), Protection::kBuddyUnreachable);
  EXPECT_FALSE(GetState(kShardA).log()->CanAdmit());
}

TEST_F(LeaseTest, IsolatedOwnerWithdrawsItsRouteWhenItEnds) {
  CutFromOtherShards(kShardA);
  GetFaults(kShardB).unreachable_shards = {kShardA};
  GetFaults(kShardA).is_cut_from_store = true;
  ASSERT_TRUE(RunUntil(kSettings.lease, [&] { return !IsTranslating(kShardA); }));
  EXPECT_TRUE(IsTranslating(kShardB));
  EXPECT_EQ(GetCount(Counter::kLeaseExpiry), 1);
  EXPECT_EQ(FindReplica(kShardA)->GetRoute(now()), std::nullopt);
}

TEST_F(LeaseTest, ReplacedBuddyRanksLastAndWithdrawsItsRouteWhenItEnds) {
  CutFromOtherShards(kShardB);
  GetFaults(kShardB).is_cut_from_store = true;
  RunFor(1s);
  const auto get_route = [&](int shard) { return FindReplica(shard)->GetRoute(now()); };
  EXPECT_LT(get_route(kShardB).value().generation, get_route(kShardC).value().generation);
  RunFor(kSettings.lease);
  EXPECT_EQ(get_route(kShardB), std::nullopt);
}

TEST_F(LeaseTest, BuddyThatLearnsOfAWriteFirstDoesNotOutrankTheOwner) {
  CutFromOtherShards(kShardA);
  GetFaults(kShardA).loses_store_replies = true;
  RunFor(200ms);
  const Replica& buddy = *FindReplica(kShardB);
  const Route owner_route = FindReplica(kShardA)->GetRoute(now()).value();
  ASSERT_GT(buddy.GetRecord().generation, owner_route.generation);
  EXPECT_EQ(buddy.GetRoute(now()), (Route{owner_route.epoch, owner_route.generation}));
}

TEST_F(LeaseTest, AckThatWaitedThroughAPauseCommitsNothing) {
  const KeySetState::Key key = InsertKey(kShardA);
  RunFor(2 * kStep);
  GetFaults(kShardA) = {.is_paused = true, .is_cut_from_store = true};
  DropMessagesTo(kShardA);
  RunFor(2 * kSettings.lease);
  GetFaults(kShardA).is_paused = false;
  RunFor(10ms);
  EXPECT_FALSE(IsTranslating(kShardA));
  EXPECT_FALSE(IsCommitted(key));
}

using ResetTest = ReplicaFixture<4>;

TEST_F(ResetTest, FollowsTheRestartOfBothReplicas) {
  StartShard(kShardA);
  StartShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardB, 3s));
  EXPECT_EQ(GetState(kShardA).last_ownership().cause, OwnershipCause::kReset);
  EXPECT_EQ(GetStoredRecord().epoch, 2);
  EXPECT_EQ(GetCount(Counter::kReset), 1);
}

TEST_F(ResetTest, FollowsTheRemovalOfOneReplicaAndTheRestartOfTheOther) {
  CrashShard(kShardB);
  StartShard(kShardA);
  RunFor(10s);
  ASSERT_EQ(GetStoredRecord().epoch, 1);
  SetIntent(kShardB, store::Membership::kRemoved);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC, 3s));
  EXPECT_EQ(GetState(kShardA).last_ownership().cause, OwnershipCause::kReset);
}

TEST_F(ResetTest, RemovedBuddyThatStillRunsTakesOverWithItsSessions) {
  SetIntent(kShardB, store::Membership::kRemoved);
  StartShard(kShardA);
  RunFor(10s);
  EXPECT_EQ(GetCount(Counter::kReset), 0);
}

TEST_F(ResetTest, NeverFollowsSilence) {
  GetFaults(kShardB).is_paused = true;
  StartShard(kShardA);
  RunFor(60s);
  EXPECT_EQ(GetStoredRecord().epoch, 1);
  GetFaults(kShardB) = {};
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardB, 10s));
  EXPECT_EQ(GetState(kShardA).keys().size(), 10);
}

TEST_F(ResetTest, OperatorCanNameAnyShard) {
  CrashShard(kShardA);
  CrashShard(kShardB);
  WriteRecord(store::MakeResetRecord(GetStoredRecord(), GetReplicaId(kShardC)));
  ASSERT_TRUE(RunUntilProtected(kShardC, kShardD));
  EXPECT_EQ(GetState(kShardC).last_ownership().cause, OwnershipCause::kReset);
}

}  // namespace
}  // namespace shardnat::replication
