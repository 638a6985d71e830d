// Each test that names a counterexample follows the shortest execution in which a bounded model
// breaks a promise without that rule.

#include <gtest/gtest.h>

#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;
using replication::OwnershipCause;

class LookupTest : public testing::Test {
 protected:
  LookupTest() {
    for (ScriptedReplica* replica : {&a_, &b_, &c_}) replica->StartOwning();
    a_.CommitLog(&buddy_of_a_);
  }

  static void OpenFlow(ScriptedReplica& home) {
    home.ReceiveFromVm(MakeSegment(kSyn));
    home.CommitLog();
    ASSERT_EQ(home.egress.size(), 1);
  }

  // Under version 2, which A learns of only through the lookup.
  void OpenFlowOnB() {
    b_.slice.SetMap(version_2_);
    b_.ReceiveFromVm(MakeSegment(kSyn));
    a_.ReceiveLookup(b_);
    a_.CommitLog(&buddy_of_a_);
    b_.ReceiveLookup(a_);
    b_.CommitLog();
    ASSERT_EQ(b_.egress.size(), 1);
  }

  void ExpectPacketReachesBAfterMapArrives(ScriptedReplica& stale_home) {
    stale_home.ReceiveFromVm(MakeSegment(kAck));
    stale_home.CommitLog();
    ASSERT_TRUE(stale_home.deliveries.empty());
    EXPECT_EQ(stale_home.requested_version, 2);

    stale_home.slice.SetMap(version_2_);
    stale_home.RunFor();
    b_.ReceiveLookup(stale_home);
    EXPECT_EQ(b_.egress.size(), 2);
  }

  const placement::MapPointer version_2_ = MakeUniformMap(2, kSliceB, {kSliceA});
  ScriptedReplica a_{kSliceA};
  ScriptedReplica buddy_of_a_{kSliceA};
  ScriptedReplica b_{kSliceB};
  ScriptedReplica c_{kSliceC};
};

TEST_F(LookupTest, PreviousHolderTranslatesAndRedirectsTheHost) {
  OpenFlow(a_);
  b_.slice.SetMap(version_2_);
  b_.ReceiveFromVm(MakeSegment(kAck));
  a_.ReceiveLookup(b_);
  ASSERT_EQ(a_.egress.size(), 2);
  ASSERT_EQ(a_.redirects.size(), 1);
  EXPECT_EQ(a_.redirects[0].slice, kSliceA);
  EXPECT_EQ(a_.redirects[0].inside_port, kInside.port);
}

TEST_F(LookupTest, HostThatSentToTheHomeIsNotRedirected) {
  OpenFlowOnB();
  EXPECT_TRUE(b_.redirects.empty());
}

// Counterexample no_version_floor.
TEST_F(LookupTest, FormerHomeConcludesNothingBelowItsVersionFloor) {
  OpenFlowOnB();
  ExpectPacketReachesBAfterMapArrives(a_);
}

// Counterexample no_logged_version.
TEST_F(LookupTest, VersionFloorSurvivesTakeover) {
  OpenFlowOnB();
  buddy_of_a_.StartOwning(OwnershipCause::kTakeover);
  ExpectPacketReachesBAfterMapArrives(buddy_of_a_);
}

TEST_F(LookupTest, SnapshotCarriesVersionFloor) {
  OpenFlowOnB();
  ScriptedReplica learner(kSliceA);
  learner.InstallSnapshot(a_);
  learner.StartOwning(OwnershipCause::kTakeover);
  ExpectPacketReachesBAfterMapArrives(learner);
}

// A became the home by the forced removal of version 2, and knows neither that nor version 3.
TEST_F(LookupTest, HolderWithAnOldMapConfirmsNoMissAfterAForcedRemoval) {
  placement::PlacementMap::Contents contents = MakeUniformMap(3, kSliceB, {kSliceA})->contents();
  contents.removal_versions.assign(contents.homes.size(), 2);
  b_.slice.SetMap(placement::PlacementMap::Create(contents).value());
  b_.ReceiveFromVm(MakeSegment(kSyn));
  a_.ReceiveLookup(b_);
  a_.CommitLog();
  EXPECT_TRUE(a_.lookups.empty());
  EXPECT_EQ(a_.requested_version, 3);
}

// Counterexample no_miss_barrier.
TEST_F(LookupTest, DeposedHolderCannotConfirmAMiss) {
  buddy_of_a_.StartOwning(OwnershipCause::kTakeover);
  OpenFlow(buddy_of_a_);
  b_.slice.SetMap(version_2_);
  for (const packet::PacketSpec& spec : {MakeSegment(kAck), MakeSegment(kSyn), MakeDatagram()}) {
    b_.ReceiveFromVm(spec);
    while (!b_.lookups.empty()) {
      a_.ReceiveLookup(b_);
      a_.RunFor(1s);
      if (!a_.lookups.empty()) b_.ReceiveLookup(a_);
      b_.CommitLog();
    }
  }
  EXPECT_TRUE(b_.deliveries.empty());
  EXPECT_EQ(b_.slice.GetSessionCount(), 0);
  EXPECT_EQ(a_.GetRefusalCount(Refusal::kBuddyUnreachable), 2);
}

// Counterexample no_pending_hit.
TEST_F(LookupTest, PendingSessionIsAHit) {
  a_.ReceiveFromVm(MakeSegment(kSyn));
  a_.slice.SetMap(version_2_);
  a_.ReceiveFromVm(MakeSegment(kSyn));
  a_.CommitLog();
  EXPECT_TRUE(a_.lookups.empty());
  EXPECT_EQ(a_.egress.size(), 2);
}

// Counterexample no_removal_barrier.
TEST_F(LookupTest, HolderReleasesBucketsOnlyAfterABarrier) {
  a_.slice.SetMap(version_2_);
  a_.RunFor(5s);
  EXPECT_TRUE(a_.released_buckets.empty());
  a_.CommitLog();
  EXPECT_EQ(a_.released_buckets.size(), version_2_->bucket_count());
}

TEST_F(LookupTest, HolderKeepsABucketUntilItsLastSessionEnds) {
  OpenFlow(a_);
  a_.slice.SetMap(version_2_);
  a_.RunFor();
  a_.CommitLog();
  EXPECT_EQ(a_.released_buckets.size(), version_2_->bucket_count() - 1);

  a_.ReceiveCloseNotice();
  a_.RunAndCommit(3s);
  EXPECT_EQ(a_.released_buckets.size(), version_2_->bucket_count());
}

// Counterexample no_rst_barrier.
TEST_F(LookupTest, ResetIsSentOnlyAfterABarrier) {
  a_.ReceiveFromVm(MakeSegment(kAck));
  a_.RunFor(100ms);
  EXPECT_TRUE(a_.deliveries.empty());
  a_.CommitLog();
  ASSERT_EQ(a_.deliveries.size(), 1);
  EXPECT_TRUE(a_.deliveries[0].GetView().HasTcpFlag(packet::tcp::kRst));
}

// Counterexample check_stall.
TEST_F(LookupTest, EstablishedPacketPassesAHolderWithoutMapOrBuddy) {
  OpenFlowOnB();
  a_.log.has_buddy = false;
  c_.slice.SetMap(version_2_);
  c_.ReceiveFromVm(MakeSegment(kAck));
  a_.ReceiveLookup(c_);
  ASSERT_EQ(a_.lookups.size(), 1);
  b_.ReceiveLookup(a_);
  EXPECT_EQ(b_.egress.size(), 2);
  EXPECT_EQ(b_.redirects.size(), 1);
}

// Counterexample no_restart.
TEST_F(LookupTest, HomeWithNewerMapRestartsTheLookup) {
  b_.slice.SetMap(version_2_);
  b_.ReceiveFromVm(MakeSegment(kSyn));
  a_.ReceiveLookup(b_);
  a_.CommitLog();
  const auto delayed_lookups = std::exchange(a_.lookups, {});

  a_.slice.SetMap(MakeUniformMap(3, kSliceA, {kSliceB}));
  a_.ReceiveFromVm(MakeSegment(kSyn));
  b_.ReceiveLookup(a_);
  b_.CommitLog();
  a_.ReceiveLookup(b_);
  a_.CommitLog();

  b_.slice.SetMap(MakeUniformMap(4, kSliceB, {kSliceA}));
  a_.lookups = delayed_lookups;
  b_.ReceiveLookup(a_);
  ASSERT_EQ(b_.slice.GetSessionCount(), 0);
  a_.ReceiveLookup(b_);
  EXPECT_EQ(a_.egress.size(), 2);
}

TEST_F(LookupTest, FirstDatagramSurvivesAHolderWithASlowBuddy) {
  b_.slice.SetMap(version_2_);
  b_.ReceiveFromVm(MakeDatagram());
  a_.ReceiveLookup(b_);
  b_.ReceiveLookup(a_);
  EXPECT_EQ(b_.slice.GetSessionCount(), 0);

  a_.ReceiveLookup(b_);
  a_.RunFor(500ms);
  a_.CommitLog();
  b_.ReceiveLookup(a_);
  b_.CommitLog();
  EXPECT_EQ(b_.egress.size(), 1);
}

TEST_F(LookupTest, VersionThatAHostClaimsDoesNotStopAdmission) {
  a_.ReceiveFromVm(MakeSegment(kSyn), {.vm = kVm, .tenant = kTenant, .map_version = 1000});
  a_.CommitLog();
  EXPECT_EQ(a_.egress.size(), 1);
  a_.ReceiveFromVm(MakeSegment(kSyn, kInside.port + 1));
  a_.CommitLog();
  EXPECT_EQ(a_.egress.size(), 2);
}

class SummaryTest : public LookupTest {
 protected:
  // B pulls the summary of A, which commits its log unless it `is_deposed`.
  void TransferSummary(bool is_deposed = false) {
    a_.RunFor();
    if (!is_deposed) a_.CommitLog();
    b_.RunFor(100ms);
    for (int page_index = 0; page_index < 10; ++page_index) {
      a_.ReceiveMessages(b_);
      b_.ReceiveMessages(a_);
    }
  }

  void SetMaps(const placement::MapPointer& map) {
    a_.slice.SetMap(map);
    b_.slice.SetMap(map);
  }

  bool IsSynRelayedByB(uint16_t inside_port = kInside.port) {
    b_.ReceiveFromVm(MakeSegment(kSyn, inside_port));
    return !std::exchange(b_.lookups, {}).empty();
  }
};

TEST_F(SummaryTest, OnlyTheFlowsOfTheHolderVisitIt) {
  constexpr int kFlowCount = 1000;  // Several pages.
  for (int port = 1; port <= kFlowCount; ++port) a_.ReceiveFromVm(MakeSegment(kSyn, port));
  SetMaps(version_2_);
  TransferSummary();
  for (int port = 1; port <= 2 * kFlowCount; ++port) {
    ASSERT_EQ(IsSynRelayedByB(port), port <= kFlowCount) << port;
  }
  EXPECT_EQ(b_.slice.GetSessionCount(), kFlowCount);
}

TEST_F(SummaryTest, SynFromAStaleHostWaitsForNoBarrier) {
  SetMaps(version_2_);
  TransferSummary();
  a_.ReceiveFromVm(MakeSegment(kSyn));
  b_.ReceiveLookup(a_);
  b_.CommitLog();
  EXPECT_EQ(b_.egress.size(), 1);
}

TEST_F(SummaryTest, HolderRefusesAPacketWhoseCopySkipsIt) {
  SetMaps(version_2_);
  a_.RunFor();
  a_.CommitLog();
  b_.ReceiveFromVm(MakeDatagram());
  a_.ReceiveLookup(b_);
  b_.ReceiveLookup(a_);
  a_.ReceiveLookup(b_);  // It waits for a barrier.
  TransferSummary(/*is_deposed=*/true);
  b_.ReceiveFromVm(MakeDatagram(), {.vm = kVm, .tenant = kTenant, .history = {.is_copy = true}});
  b_.CommitLog();
  a_.RunFor(1s);
  EXPECT_TRUE(b_.egress.empty());
  EXPECT_EQ(a_.GetRefusalCount(Refusal::kBuddyUnreachable), 1);
}

TEST_F(SummaryTest, DeposedHolderPublishesNoSummary) {
  SetMaps(version_2_);
  TransferSummary(/*is_deposed=*/true);
  EXPECT_TRUE(IsSynRelayedByB());
}

TEST_F(SummaryTest, SummarySurvivesOnlyConsecutiveVersions) {
  SetMaps(version_2_);
  TransferSummary();
  b_.slice.SetMap(MakeUniformMap(3, kSliceB, {kSliceA}));
  EXPECT_FALSE(IsSynRelayedByB(1));
  b_.slice.SetMap(MakeUniformMap(5, kSliceB, {kSliceA}));
  EXPECT_TRUE(IsSynRelayedByB(2));
}

TEST_F(SummaryTest, GainedBucketNeedsANewerSummary) {
  SetMaps(version_2_);
  TransferSummary();
  b_.slice.SetMap(MakeUniformMap(3, kSliceA, {kSliceB}));
  b_.slice.SetMap(MakeUniformMap(4, kSliceB, {kSliceA}));
  TransferSummary();
  EXPECT_TRUE(IsSynRelayedByB());
}

TEST_F(SummaryTest, SummaryDoesNotCoverABucketThatMovesLater) {
  OpenFlow(a_);
  placement::PlacementMap::Contents contents = version_2_->contents();
  const placement::Bucket bucket = version_2_->GetBucket(kTenant, kInside.address, kRemote.address);
  contents.homes[bucket] = kSliceA;
  std::erase(contents.holdings, placement::Holding{bucket, kSliceA});
  SetMaps(placement::PlacementMap::Create(contents).value());
  TransferSummary();
  b_.slice.SetMap(MakeUniformMap(3, kSliceB, {kSliceA}));
  EXPECT_TRUE(IsSynRelayedByB());
}

TEST_F(SummaryTest, SummaryOfANewerMapIsIgnored) {
  OpenFlow(a_);
  a_.slice.SetMap(MakeUniformMap(3, kSliceC, {kSliceA, kSliceB}));
  b_.slice.SetMap(version_2_);
  TransferSummary();
  EXPECT_TRUE(IsSynRelayedByB());
}

}  // namespace
}  // namespace shardnat::slice
