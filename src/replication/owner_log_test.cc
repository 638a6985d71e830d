#include "replication/owner_log.h"

#include "base/random.h"
#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

class OwnerLogTest : public ReplicaFixture<4> {
 protected:
  // Makes A replace its healthy buddy B by C, and returns once C is a learner.
  void StartPlannedReplacement() {
    SetIntent(kShardB, store::Membership::kDraining);
    ASSERT_TRUE(RunUntil(1s, [&] { return GetState(kShardC).IsStaging(); }));
  }

  // Returns once A has submitted replace_buddy(C), which the store has not received.
  void DelayProposal() {
    StartPlannedReplacement();
    GetFaults(kShardA).is_cut_at_next_write = true;
    ASSERT_TRUE(RunUntil(1s, [&] { return !delayed_writes().empty(); }));
  }

  // The same for a buddy that has missed `ack_timeout`, and then acks again. Its substitute is D.
  void DelayProposalForFailedBuddy() {
    DropMessagesTo(kShardB);
    GetFaults(kShardA).is_cut_at_next_write = true;
    ASSERT_TRUE(RunUntil(1s, [&] { return !delayed_writes().empty(); }));
    SetMessageFilter(nullptr);
  }
};

TEST_F(OwnerLogTest, CommitsInOneRoundTrip) { EXPECT_TRUE(CommitKey(kShardA, 3 * kStep)); }

TEST_F(OwnerLogTest, CommitsNothingWithoutAnAck) {
  DropMessagesTo(kShardB);
  EXPECT_FALSE(CommitKey(kShardA, 200ms));
}

TEST_F(OwnerLogTest, BarrierSharesOnlyAnUnsentEntry) {
  Log& log = *GetState(kShardA).log();
  const LogIndex first = log.AppendBarrier();
  EXPECT_GT(first, log.GetCommitIndex());
  EXPECT_EQ(log.AppendBarrier(), first);
  RunFor(kStep);
  const LogIndex second = log.AppendBarrier();
  EXPECT_GT(second, first);
  EXPECT_TRUE(RunUntil(3 * kStep, [&] { return log.GetCommitIndex() == second; }));
}

TEST_F(OwnerLogTest, RetransmitsOnlyTheLostSegment) {
  const uint64_t initial_count = GetCount(Counter::kRetransmission);
  int segment_count = 0;
  DropMessages([&](int, int, const Message& message) {
    return std::holds_alternative<Segment>(message) && ++segment_count == 3;
  });
  InsertKeys(kShardA, 500);
  EXPECT_TRUE(CommitKey(kShardA, 5 * kStep));
  EXPECT_EQ(GetCount(Counter::kRetransmission), initial_count + 1);
}

TEST_F(OwnerLogTest, SnapshotUnderLoadSurvivesLossDuplicationAndReordering) {
  Random random(1);
  SetMessageFilter([&](int, int, const Message&) {
    std::vector<Duration> delays((random.DrawBelow(6) + 3) / 4);
    for (Duration& delay : delays) delay = kStep * random.DrawBelow(5);
    return delays;
  });
  InsertKeys(kShardA, 3000);
  SetLoad(true);
  StartPlannedReplacement();
  ASSERT_TRUE(RunUntilProtected(kShardA, kShardC));
  SetLoad(false);
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  EXPECT_EQ(GetState(kShardC).keys(), GetState(kShardA).keys());
  EXPECT_EQ(GetCount(Counter::kSnapshotStarted), 2);
}

TEST_F(OwnerLogTest, SnapshotAdvancesWhileRecordsAloneFillTheWindow) {
  InsertKeys(kShardA, 3000);
  SetLoad(true);
  SetMessageFilter([](int sender, int, const Message&) {
    return std::vector<Duration>{sender == kShardC ? 2 * kWindowSegmentCount * kStep : 0ms};
  });
  StartPlannedReplacement();
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC, 6s));
}

TEST_F(OwnerLogTest, SharedWindowOfUrgentSnapshotsGrowsWithTheRoundTrip) {
  InsertKeys(kShardA, 20'000);
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  GetContext(kShardA).outgoing_snapshot_count += 15;
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{7ms}; });
  CrashShard(kShardB);
  // With a sixteenth of the fixed window, the 1,000 chunks would take 2 s.
  EXPECT_TRUE(RunUntil(1s, [&] { return GetStoredRecord().buddy->shard != ShardId{kShardB}; }));
}

TEST_F(OwnerLogTest, UrgentSnapshotFillsTheWholeWindowOfAPathWithoutAQueue) {
  InsertKeys(kShardA, 60'000);
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{7ms}; });
  CrashShard(kShardB);
  // With half of the window, the 3,000 chunks would take 1.5 s.
  EXPECT_TRUE(RunUntil(1200ms, [&] { return GetStoredRecord().buddy->shard != ShardId{kShardB}; }));
}

TEST_F(OwnerLogTest, LongBacklogStopsAdmissionUntilItIsAcked) {
  InsertKeys(kShardA, 10'000);
  EXPECT_FALSE(GetState(kShardA).log()->CanAdmit());
  ASSERT_TRUE(CommitKey(kShardA, 100ms));
  EXPECT_TRUE(GetState(kShardA).log()->CanAdmit());
}

TEST_F(OwnerLogTest, LearnerIsProposedOnlyOnceItHasTheCommittedLog) {
  StartPlannedReplacement();
  ASSERT_TRUE(RunUntil(1s, [&] { return GetCount(Counter::kSnapshotStarted) == 2; }));
  // C installs the snapshot, but gets no later segment, and its ack arrives after B's.
  SetMessageFilter([](int sender, int receiver, const Message&) {
    if (receiver == kShardC) return std::vector<Duration>{};
    return std::vector<Duration>{sender == kShardC ? 20ms : 0ms};
  });
  ASSERT_TRUE(CommitKey(kShardA, 10ms));
  RunFor(100ms);
  EXPECT_EQ(GetStoredRecord().buddy, GetReplicaId(kShardB));
  SetMessageFilter(nullptr);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC));
}

TEST_F(OwnerLogTest, PendingProposalNeedsTheAckOfTheLearner) {
  DelayProposal();
  DropMessagesTo(kShardC);
  EXPECT_FALSE(CommitKey(kShardA, 1s));
  EXPECT_FALSE(GetState(kShardA).log()->CanAdmit());
}

TEST_F(OwnerLogTest, PendingProposalNeedsTheAckOfTheOldBuddy) {
  DelayProposal();
  DropMessagesTo(kShardB);
  EXPECT_FALSE(CommitKey(kShardA, 1s));
}

TEST_F(OwnerLogTest, AbandonedProposalCannotApplyLater) {
  DelayProposal();
  CutFromOtherShards(kShardC);
  CutFromOtherShards(kShardD);
  RunFor(200ms);
  GetFaults(kShardA).is_cut_from_store = false;
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  EXPECT_EQ(store().Execute(delayed_writes().front()).outcome, store::Outcome::kRejected);
}

TEST_F(OwnerLogTest, LearnerKeepsItsTableWhileTheProposalCanApply) {
  DelayProposalForFailedBuddy();
  CrashShard(kShardB);
  CrashShard(kShardA);
  RunFor(30s);
  ASSERT_EQ(store().Execute(delayed_writes().front()).outcome, store::Outcome::kApplied);
  ASSERT_TRUE(RunUntilProtected(kShardD, kShardC));
  EXPECT_EQ(GetState(kShardC).keys().size(), 10);
}

TEST_F(OwnerLogTest, FailedBuddyAloneDoesNotRenewTheLease) {
  DelayProposalForFailedBuddy();
  GetFaults(kShardB).is_cut_from_store = true;
  GetFaults(kShardD).unreachable_shards = {kShardA, kShardB};
  store().Execute(delayed_writes().front());
  GetFaults(kShardA).unreachable_shards = {kShardC};
  ASSERT_TRUE(RunUntilProtected(kShardD, kShardC));
  RunFor(kSettings.lease);
  EXPECT_EQ(FindReplica(kShardA)->GetRole(), Role::kOwner);
  EXPECT_FALSE(IsTranslating(kShardA));
}

TEST_F(OwnerLogTest, OutgoingBuddyRenewsTheLeaseUntilItsSuccessorReachesIt) {
  DelayProposal();
  GetFaults(kShardB).is_cut_from_store = true;
  GetFaults(kShardC).unreachable_shards = {kShardA, kShardB};
  store().Execute(delayed_writes().front());
  GetFaults(kShardA).unreachable_shards = {kShardC, kShardD};
  RunFor(2 * kSettings.lease);
  EXPECT_TRUE(IsTranslating(kShardA));
  EXPECT_EQ(FindReplica(kShardC)->GetRole(), Role::kBuddy);

  GetFaults(kShardB).unreachable_shards = {kShardA};
  GetFaults(kShardC).unreachable_shards = {kShardA};
  ASSERT_TRUE(RunUntilProtected(kShardC, kShardD));
  RunFor(kSettings.lease);
  EXPECT_FALSE(IsTranslating(kShardA));
}

TEST_F(OwnerLogTest, OutgoingBuddyDelaysNoTakeover) {
  DelayProposal();
  CrashShard(kShardA);
  store().Execute(delayed_writes().front());
  EXPECT_TRUE(RunUntil(kTakeoverTime + kHeartbeatInterval, [&] { return IsTranslating(kShardC); }));
}

TEST_F(OwnerLogTest, SuccessorOfAnOutgoingBuddyTakesOverOnceEitherOldReplicaRestarts) {
  DelayProposal();
  CrashShard(kShardB);
  CrashShard(kShardA);
  RunFor(30s);
  ASSERT_EQ(store().Execute(delayed_writes().front()).outcome, store::Outcome::kApplied);
  StartShard(kShardB);
  ASSERT_TRUE(RunUntilProtected(kShardC, kShardD));
  EXPECT_EQ(GetState(kShardD).keys().size(), 10);
}

TEST_F(OwnerLogTest, AbandonedLearnerIsReleasedEvenIfTheFirstReleaseIsLost) {
  StartPlannedReplacement();
  DropMessagesTo(kShardC);
  SetIntent(kShardB, store::Membership::kActive);
  RunFor(100ms);
  SetMessageFilter(nullptr);
  EXPECT_TRUE(RunUntil(1s, [&] { return FindReplica(kShardC) == nullptr; }));
  EXPECT_FALSE(GetState(kShardC).IsStaging());
}

using TwoShardLogTest = ReplicaFixture<2>;

TEST_F(TwoShardLogTest, BuddyThatCannotApplyARecordGetsASnapshot) {
  GetState(kShardB).RejectNextRecord();
  EXPECT_TRUE(CommitKey(kShardA));
  EXPECT_EQ(GetCount(Counter::kSnapshotInstalled), 2);
}

TEST_F(TwoShardLogTest, RestartedBuddyIgnoresOffersToItsPreviousIncarnation) {
  GetFaults(kShardA).is_cut_from_store = true;
  GetState(kShardB).RejectNextRecord();
  InsertKey(kShardA);
  RunFor(2 * kStep);
  const Incarnation previous_incarnation = GetReplicaId(kShardB).incarnation;
  DropMessages([&](int, int, const Message& message) {
    const auto* offer = std::get_if<Offer>(&message);
    return offer != nullptr && offer->follower_incarnation != previous_incarnation;
  });
  StartShard(kShardB);
  EXPECT_FALSE(RunUntil(1s, [&] { return GetState(kShardB).IsStaging(); }));
}

TEST_F(TwoShardLogTest, DeposedOwnerDiscardsItsUncommittedRecords) {
  CutFromOtherShards(kShardA);
  InsertKeys(kShardA, 160'000);
  RunFor(100ms);
  ApplySwap();
  RunFor(100ms);
  GetFaults(kShardA) = {};
  EXPECT_TRUE(CommitKey(kShardB, 200ms));
  EXPECT_EQ(GetCount(Counter::kInvalidMessage), 0);
  EXPECT_EQ(GetState(kShardA).keys(), GetState(kShardB).keys());
}

TEST_F(TwoShardLogTest, ShortOutageNeedsNoSnapshot) {
  CutFromOtherShards(kShardA);
  EXPECT_FALSE(CommitKey(kShardA, 5s));
  GetFaults(kShardA) = {};
  EXPECT_TRUE(CommitKey(kShardA, 100ms));
  EXPECT_EQ(GetCount(Counter::kSnapshotInstalled), 1);
}

TEST_F(TwoShardLogTest, OverflowingBacklogIsReplacedByASnapshot) {
  CutFromOtherShards(kShardA);
  InsertKeys(kShardA, 160'000);
  RunFor(100ms);
  GetFaults(kShardA) = {};
  EXPECT_TRUE(CommitKey(kShardA, 2s));
  EXPECT_EQ(GetCount(Counter::kSnapshotInstalled), 2);
}

}  // namespace
}  // namespace shardnat::replication
