// When a buddy may translate, and what.

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

class BuddyLeaseTest : public ReplicaFixture<4> {
 protected:
  Time GetEndTime(int shard) const {
    const Replica* replica = FindReplica(shard);
    return replica != nullptr ? replica->GetTranslationEndTime() : Time::min();
  }
  bool MayUseKey(int shard, KeySetState::Key key) {
    return now() < GetEndTime(shard) && GetState(shard).IsUsable(key);
  }
  StaleLease GetStaleLease(int shard) { return GetState(shard).stale_lease(); }
  // Leaves A and B alone and without the store, so that only their messages change anything.
  void FreezeRecord() {
    for (const int shard : {kShardC, kShardD}) CrashShard(shard);
    for (const int shard : {kShardA, kShardB}) GetFaults(shard).is_cut_from_store = true;
  }
  template <typename Body>
  void DropAll() {
    DropMessages(
        [](int, int, const Message& message) { return std::holds_alternative<Body>(message); });
  }
};

TEST_F(BuddyLeaseTest, BuddyKeepsMostOfALeaseAhead) {
  SetLoad(true);
  EXPECT_FALSE(RunUntil(2 * kSettings.lease,
                        [&] { return GetEndTime(kShardB) < now() + kSettings.lease * 85 / 100; }));
}

TEST_F(BuddyLeaseTest, BuddyLearnsOfACommitInOneMoreMessageDelay) {
  const KeySetState::Key key = InsertKey(kShardA);
  ASSERT_TRUE(RunUntil(10ms, [&] { return IsCommitted(key); }));
  RunFor(kStep);
  EXPECT_TRUE(MayUseKey(kShardB, key));
}

TEST_F(BuddyLeaseTest, KeepaliveRepeatsALostCommitNotice) {
  DropAll<CommitNotice>();
  const KeySetState::Key key = InsertKey(kShardA);
  RunFor(10ms);
  ASSERT_FALSE(MayUseKey(kShardB, key));
  SetMessageFilter(nullptr);
  RunFor(kSettings.keepalive_interval + 2 * kStep);
  EXPECT_TRUE(MayUseKey(kShardB, key));
}

TEST_F(BuddyLeaseTest, AckedRecordIsUnusableWhileAProposedLearnerLacksIt) {
  SetIntent(kShardB, store::Membership::kDraining);
  RunFor(kStep);
  GetFaults(kShardA).is_cut_at_next_write = true;
  ASSERT_TRUE(RunUntil(1s, [&] { return !delayed_writes().empty(); }));
  DropMessages([](int, int receiver, const Message&) { return receiver > kShardB; });
  const KeySetState::Key key = InsertKey(kShardA);
  EXPECT_FALSE(RunUntil(1s, [&] { return MayUseKey(kShardB, key); }));
  EXPECT_TRUE(GetState(kShardB).keys().contains(key));
  EXPECT_GT(GetEndTime(kShardB), now());
  EXPECT_FALSE(IsCommitted(key));
}

TEST_F(BuddyLeaseTest, SnapshotSuspendsTheLeaseUntilItIsCommitted) {
  FreezeRecord();
  GetState(kShardB).RejectNextRecord();
  const KeySetState::Key key = InsertKey(kShardA);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetState(kShardB).keys().contains(key); }));
  ASSERT_FALSE(IsCommitted(key));
  EXPECT_FALSE(MayUseKey(kShardB, key));
  RunFor(3 * kStep);
  EXPECT_TRUE(MayUseKey(kShardB, key));
}

TEST_F(BuddyLeaseTest, GrantWaitsForTheRecordsBeforeIt) {
  CrashShard(kShardC);
  CrashShard(kShardD);
  DropAll<Segment>();
  RunFor(2 * kStep);
  const Time end_time = GetEndTime(kShardB);
  InsertKey(kShardA);
  // The store renews the owner's lease, and the buddy's repeated acks keep asking for one.
  RunFor(kSettings.lease);
  ASSERT_TRUE(IsTranslating(kShardA));
  EXPECT_EQ(GetEndTime(kShardB), end_time);
}

TEST_F(BuddyLeaseTest, DelayedGrantRunsFromTheRequest) {
  FreezeRecord();
  constexpr Duration kDelay = 3s;
  SetMessageFilter([&](int, int, const Message& message) {
    return std::vector<Duration>{std::holds_alternative<CommitNotice>(message) ? kDelay : 0s};
  });
  RunFor(2 * kDelay);
  EXPECT_GT(GetEndTime(kShardB), now());
  EXPECT_LT(GetEndTime(kShardB), now() - kDelay + kSettings.lease);
}

TEST_F(BuddyLeaseTest, ReadOfTheStoreRenewsNoLeaseOfABuddy) {
  GetFaults(kShardA).is_cut_from_store = true;
  DropAll<CommitNotice>();
  RunFor(kSettings.lease);
  WriteRecord(GetStoredRecord());  // A new revision of the same record makes the buddy read it.
  RunFor(10ms);
  ASSERT_EQ(FindReplica(kShardB)->GetRole(), Role::kBuddy);
  EXPECT_LT(GetEndTime(kShardB), now());
}

// The buddy's acks renew no lease of the owner while a silent learner may be the recorded buddy.
TEST_F(BuddyLeaseTest, GrantEndsWithTheLeaseThatASilentLearnerLimits) {
  DropMessagesTo(kShardB);  // The proposal then names no outgoing buddy.
  GetFaults(kShardA).is_cut_at_next_write = GetFaults(kShardB).is_cut_from_store = true;
  ASSERT_TRUE(RunUntil(1s, [&] { return !delayed_writes().empty(); }));
  DropMessages([](int, int receiver, const Message&) { return receiver > kShardB; });
  ASSERT_TRUE(RunUntil(kSettings.lease, [&] { return !IsTranslating(kShardA); }));
  EXPECT_LE(GetEndTime(kShardB), now());
}

// Acks request grants, but renew no lease of the owner while the buddy lacks its record.
TEST_F(BuddyLeaseTest, GrantEndsWithTheLeaseOfTheOwner) {
  DropAll<Offer>();
  store::SliceRecord record = GetStoredRecord();
  ++record.generation;
  WriteRecord(record);
  RunFor(10 * kStep);
  FreezeRecord();
  ASSERT_TRUE(RunUntil(kSettings.lease, [&] { return !IsTranslating(kShardA); }));
  EXPECT_LE(GetEndTime(kShardB), now());
}

TEST_F(BuddyLeaseTest, BothReplicasMayTranslateThroughoutAHandoff) {
  const KeySetState::Key key = InsertKey(kShardA);
  RunFor(10ms);
  SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
  ASSERT_TRUE(RunUntil(1s, [&] {
    EXPECT_TRUE(MayUseKey(kShardA, key) && MayUseKey(kShardB, key));
    return IsTranslating(kShardB);
  }));
}

TEST_F(BuddyLeaseTest, DeposedOwnerUsesTheCommitsOfTheNextOwner) {
  CrashShard(kShardC);
  CrashShard(kShardD);
  InsertKeys(kShardA, 50'000);
  RunFor(1s);
  ApplySwap();
  ASSERT_TRUE(RunUntilProtected(kShardB, kShardA));
  const KeySetState::Key key = InsertKey(kShardB);
  EXPECT_TRUE(RunUntil(10ms, [&] { return MayUseKey(kShardA, key); }));
}

TEST_F(BuddyLeaseTest, StaleLeaseCoversASilentReplacedBuddyAcrossAHandoff) {
  GetFaults(kShardB).is_paused = true;
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardD));
  ASSERT_GT(GetEndTime(kShardB), now());
  EXPECT_GE(GetStaleLease(kShardA).end_time, GetEndTime(kShardB));
  SetIntent(kShardA, store::Membership::kActive, /*is_evacuating=*/true);
  ASSERT_TRUE(RunUntil(1s, [&] { return IsTranslating(kShardD); }));
  EXPECT_GE(GetStaleLease(kShardD).end_time, GetEndTime(kShardB));
}

TEST_F(BuddyLeaseTest, BuddyThatLearnsOfItsReplacementReturnsItsLease) {
  SetIntent(kShardB, store::Membership::kDraining);
  ASSERT_TRUE(RunUntil(1s, [&] { return GetEndTime(kShardB) < now(); }));
  RunFor(2 * kStep);
  EXPECT_NE(GetStoredRecord().buddy, GetReplicaId(kShardB));
  EXPECT_LT(GetStaleLease(kShardA).end_time, now());
}

}  // namespace
}  // namespace shardnat::replication
