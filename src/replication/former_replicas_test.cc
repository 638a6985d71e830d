// How long an owner waits for the leases of former replicas.

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

class FormerReplicasTest : public ReplicaFixture<4> {
 protected:
  bool IsWaiting(int owner) { return GetState(owner).stale_lease().end_time > now(); }
  size_t CountListed() const { return GetStoredRecord().former_replicas.size(); }
  void ReplaceSilentBuddy() {
    GetFaults(kShardB).is_paused = true;
    ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
    ASSERT_TRUE(IsWaiting(kShardA));
    ASSERT_EQ(CountListed(), 1);
  }
  // An evacuating shard does not become the buddy again.
  void RestartShardB(const std::string& machine_id) {
    CrashShard(kShardB);
    GetFaults(kShardB).is_paused = false;
    StartShard(kShardB, machine_id);
    SetIntent(kShardB, store::Membership::kActive, /*is_evacuating=*/true);
  }
};

TEST_F(FormerReplicasTest, SilentReplicaIsListedUntilItsLeaseHasExpired) {
  ReplaceSilentBuddy();
  ASSERT_TRUE(RunUntil(kSettings.lease, [&] { return !IsWaiting(kShardA); }));
  EXPECT_LT(FindReplica(kShardB)->GetTranslationEndTime(), now());
  EXPECT_TRUE(RunUntil(kSettings.max_hold_down + 1s, [&] { return CountListed() == 0; }));
}

TEST_F(FormerReplicasTest, DeposedOwnerWithoutTheStoreReturnsItsLeaseWhenAsked) {
  GetFaults(kShardA).is_paused = GetFaults(kShardA).is_cut_from_store = true;
  ASSERT_TRUE(RunUntil(1s, [&] { return CountListed() == 1 && IsWaiting(kShardB); }));
  RunFor(100ms);
  GetFaults(kShardA).is_paused = false;
  ASSERT_TRUE(RunUntil(500ms, [&] { return !IsWaiting(kShardB); }));
  EXPECT_LT(FindReplica(kShardA)->GetTranslationEndTime(), now());
}

TEST_F(FormerReplicasTest, LostReturnIsRepeated) {
  DropMessages([](int, int, const Message& message) {
    return std::holds_alternative<LeaseReturn>(message);
  });
  SetIntent(kShardB, store::Membership::kDraining);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC));
  RunFor(kSettings.relay_period + 100ms);
  ASSERT_TRUE(IsWaiting(kShardA));
  SetMessageFilter(nullptr);
  EXPECT_TRUE(RunUntil(300ms, [&] { return !IsWaiting(kShardA); }));
}

TEST_F(FormerReplicasTest, ReturnFromBeforeTheReplacementDoesNotCount) {
  ReplaceSilentBuddy();
  FormerReplicas replicas(GetContext(kShardA));
  const store::SliceRecord record = GetStoredRecord();
  const store::FormerReplica& entry = record.former_replicas.front();
  replicas.HandleRecord(now(), record);
  replicas.HandleLeaseReturn(now(), entry.replica, {kSlice, entry.generation - 1});
  EXPECT_FALSE(replicas.HasEnded(now(), entry));
  replicas.HandleLeaseReturn(now(), entry.replica, {kSlice, entry.generation});
  EXPECT_TRUE(replicas.HasEnded(now(), entry));
}

TEST_F(FormerReplicasTest, NextProcessOnTheSameMachineReturnsTheLease) {
  ReplaceSilentBuddy();
  RestartShardB("original");
  EXPECT_TRUE(RunUntil(300ms, [&] { return !IsWaiting(kShardA); }));
  EXPECT_TRUE(RunUntil(500ms, [&] {
    return std::ranges::none_of(GetStoredRecord().former_replicas, [](const auto& entry) {
      return ToNumber(entry.replica.shard) == kShardB;
    });
  }));
}

TEST_F(FormerReplicasTest, NoProcessAfterAMoveToAnotherMachineReturnsTheLease) {
  ReplaceSilentBuddy();
  for (int count = 0; count < 2; ++count) {
    RestartShardB("other");
    EXPECT_FALSE(RunUntil(300ms, [&] { return !IsWaiting(kShardA); }));
  }
}

// Its registration then covers no earlier process, as after a loss of the store's data.
TEST_F(FormerReplicasTest, ProcessThatIsBackOnTheFirstMachineReturnsTheLease) {
  ReplaceSilentBuddy();
  CrashShard(kShardB);
  StartShard(kShardB, "other");
  RestartShardB("original");
  EXPECT_TRUE(RunUntil(300ms, [&] { return !IsWaiting(kShardA); }));
}

TEST_F(FormerReplicasTest, RegistrationReturnsNothingBeforeTheProcessRuns) {
  ReplaceSilentBuddy();
  RestartShardB("original");
  GetFaults(kShardB).is_paused = true;
  EXPECT_FALSE(RunUntil(600ms, [&] { return !IsWaiting(kShardA); }));
}

TEST_F(FormerReplicasTest, FormerReplicaThatResetsTheSliceDoesNotWaitForItself) {
  ReplaceSilentBuddy();
  for (const int shard : {kShardA, kShardD}) {
    CrashShard(shard);
    StartShard(shard);
  }
  WriteRecord(store::MakeResetRecord(GetStoredRecord(), GetReplicaId(kShardB)));
  GetFaults(kShardB).is_paused = false;
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardB); }));
  EXPECT_TRUE(RunUntil(500ms, [&] { return !IsWaiting(kShardB); }));
}

TEST_F(FormerReplicasTest, ReturnSurvivesAHandoffAfterTheShardHasStopped) {
  SetIntent(kShardB, store::Membership::kDraining);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC));
  ASSERT_TRUE(RunUntil(10ms, [&] { return !IsWaiting(kShardA); }));
  CrashShard(kShardB);
  SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardC); }));
  EXPECT_FALSE(IsWaiting(kShardC));
}

TEST_F(FormerReplicasTest, TakeoverContinuesTheWaitForAnEarlierReplica) {
  ReplaceSilentBuddy();
  const Time end_time = GetState(kShardA).stale_lease().end_time;
  RunFor(300ms);
  ApplySwap();
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardD); }));
  EXPECT_GE(GetState(kShardD).stale_lease().end_time, end_time);
  EXPECT_LE(GetState(kShardD).stale_lease().end_time, end_time + 10ms);
}

TEST_F(FormerReplicasTest, OwnerWithAShortSettingWaitsForALongerLease) {
  CrashShard(kShardB);
  GetFaults(kShardB).lease = kSettings.lease / 4;
  StartShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardB, 30s));
  GetFaults(kShardA).is_paused = true;
  ASSERT_TRUE(RunUntil(1s, [&] { return CountListed() == 1 && IsWaiting(kShardB); }));
  EXPECT_GE(GetState(kShardB).stale_lease().end_time,
            FindReplica(kShardA)->GetTranslationEndTime());
}

TEST_F(FormerReplicasTest, OwnerWithALongSettingUsesItOnlyOnceItIsRecorded) {
  CrashShard(kShardB);
  GetFaults(kShardB).lease = 4 * kSettings.lease;
  StartShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardB, 30s));
  ApplySwap();
  EXPECT_TRUE(RunUntil(2s, [&] {
    const Time end_time = FindReplica(kShardB)->GetTranslationEndTime();
    EXPECT_LE(end_time, now() + GetStoredRecord().lease);
    return end_time > now() + kSettings.lease;
  }));
}

// The flow log takes the table for complete up to that time.
TEST(ConfirmationTimeTest, IsRecentAndNeverInTheFutureWithALongLease) {
  ReplicaCluster cluster(/*shard_count=*/2, {.lease = 1h});
  ASSERT_TRUE(cluster.RunUntilProtected(kShardA, kShardB));
  cluster.RunFor(200ms);
  cluster.SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
  ASSERT_TRUE(cluster.RunUntilProtected(kShardB, kShardA));
  cluster.RunFor(200ms);
  for (const int shard : {kShardA, kShardB}) {
    const Duration age = cluster.now() - cluster.FindReplica(shard)->GetConfirmationTime();
    EXPECT_GE(age, 0s);
    EXPECT_LT(age, 300ms);
  }
}

TEST_F(FormerReplicasTest, FullListStillFitsAMessageAndKeepsTheLongestLease) {
  store::SliceRecord record = GetStoredRecord();
  for (uint64_t index = 0; index < 2 * store::kMaxFormerReplicaCount; ++index) {
    store::AddFormerReplica(record, {SliceId{0xfffe},
                                     {ShardId{0xfffe}, UINT64_MAX - index},
                                     UINT64_MAX - index,
                                     index == 0 ? 24h : 1h});
  }
  EXPECT_EQ(record.former_replicas.size(), store::kMaxFormerReplicaCount);
  const auto longest = std::ranges::max(record.former_replicas, {}, &store::FormerReplica::lease);
  EXPECT_EQ(longest.lease, 24h);
  EXPECT_EQ(longest.replica.incarnation, 0);
  EncodeMessage(kSlice, Offer{.record = record}, [&](Bytes bytes) {
    EXPECT_EQ(std::get<Offer>(ParseMessage(bytes).value()).record, record);
  });
}

}  // namespace
}  // namespace shardnat::replication
