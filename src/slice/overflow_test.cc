// The rules of referrals, each in the one order of events that needs it.

#include <gmock/gmock.h>

#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {
namespace {

using packet::tcp::kAck;
using packet::tcp::kSyn;
using replication::OwnershipCause;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// A slice has 4 addresses.
constexpr uint16_t kPortCount = 4;

Settings GetSettings() {
  Settings settings;
  settings.nat.last_port = settings.nat.first_port;
  return settings;
}

// A is the home of the test's flows, and B of the other buckets.
placement::MapPointer MakeMap(MapVersion version) {
  const placement::MapPointer uniform = MakeUniformMap(version, kSliceB);
  placement::PlacementMap::Contents contents = uniform->contents();
  contents.slices.pop_back();
  contents.homes[uniform->GetBucket(kTenant, kInside.address, kRemote.address)] = kSliceA;
  return placement::PlacementMap::Create(std::move(contents)).value();
}

// The home has no free port.
class OverflowTest : public ::testing::Test {
 protected:
  OverflowTest() {
    for (ScriptedReplica* replica : {&home_, &home_buddy_, &target_, &target_buddy_}) {
      replica->slice.SetMap(MakeMap(1));
    }
    home_.StartOwning();
    target_.StartOwning();
    for (uint16_t port = 1; port <= kPortCount; ++port)
      home_.ReceiveFromVm(MakeSegment(kSyn, port));
    home_.CommitLog(&home_buddy_);
  }

  // Returns a copy of the referred SYN, which stays in `home_.lookups`.
  ScriptedReplica::Lookup ReferFlow() {
    home_.ReceiveFromVm(MakeSegment(kSyn));
    home_.CommitLog(&home_buddy_);
    return home_.lookups.at(0);
  }

  void DeliverLookup(const ScriptedReplica::Lookup& lookup, ScriptedReplica& receiver) {
    home_.lookups.push_front(lookup);
    receiver.ReceiveLookup(home_);
  }

  // Loses the referred SYN, and lets the sweep list its referral to the target.
  ScriptedReplica::Lookup SweepUnusedReferral() {
    ScriptedReplica::Lookup syn = ReferFlow();
    home_.lookups.clear();
    home_.RunFor(3s);
    target_.ReceiveMessages(home_);
    return syn;
  }

  static size_t GetReferralCount(const ScriptedReplica& replica) {
    return replica.slice.GetStatus().referral_count;
  }

  ScriptedReplica home_{kSliceA, GetSettings()};
  ScriptedReplica home_buddy_{kSliceA, GetSettings()};
  ScriptedReplica target_{kSliceB, GetSettings()};
  ScriptedReplica target_buddy_{kSliceB, GetSettings()};
};

TEST_F(OverflowTest, FirstPacketWaitsForTheCommitsOfTheReferralAndTheSession) {
  home_.ReceiveFromVm(MakeSegment(kSyn));
  EXPECT_THAT(home_.lookups, IsEmpty());
  home_.CommitLog(&home_buddy_);
  EXPECT_EQ(GetReferralCount(home_buddy_), 1);
  target_.ReceiveLookup(home_);
  EXPECT_THAT(target_.egress, IsEmpty());
  target_.CommitLog();
  EXPECT_THAT(target_.egress, SizeIs(1));
  EXPECT_THAT(target_.redirects, SizeIs(1));
  home_.ReceiveFromVm(MakeSegment(kAck));
  EXPECT_THAT(home_.lookups, SizeIs(1));
}

TEST_F(OverflowTest, RemovedReferrerThatStillRunsGetsNoSession) {
  ReferFlow();
  placement::PlacementMap::Contents contents = MakeUniformMap(2, kSliceB)->contents();
  contents.slices.erase(contents.slices.begin());
  target_.slice.SetMap(placement::PlacementMap::Create(contents).value());
  target_.ReceiveLookup(home_);
  target_.CommitLog();
  EXPECT_EQ(target_.slice.GetSessionCount(), 0);
}

TEST_F(OverflowTest, TimeoutOfAPacketThatAwaitsItsReturnIsARefusal) {
  const ScriptedReplica::Lookup syn = SweepUnusedReferral();
  target_.CommitLog();
  home_.ReceiveMessages(target_);
  ASSERT_EQ(GetReferralCount(home_), 0);
  DeliverLookup(syn, target_);
  target_.RunFor(2s);
  EXPECT_EQ(target_.GetRefusalCount(Refusal::kBuddyUnreachable), 1);
}

TEST_F(OverflowTest, CopyOfAReferredDatagramNeitherUsesNorRevokesTheReferral) {
  home_.ReceiveFromVm(MakeDatagram());
  home_.CommitLog();
  ScriptedReplica::Lookup copy = home_.lookups.at(0);
  copy.header.history.is_copy = true;
  DeliverLookup(copy, target_);
  target_.CommitLog();
  EXPECT_EQ(target_.slice.GetSessionCount(), 0);
  target_.ReceiveLookup(home_);
  target_.CommitLog();
  EXPECT_THAT(target_.egress, SizeIs(1));
}

TEST_F(OverflowTest, InheritedReferralFindsASessionButCreatesNone) {
  const ScriptedReplica::Lookup syn = ReferFlow();
  home_buddy_.StartOwning(OwnershipCause::kTakeover);
  home_buddy_.ReceiveFromVm(MakeSegment(kSyn));
  target_buddy_.StartOwning();
  target_buddy_.ReceiveLookup(home_buddy_);
  EXPECT_EQ(target_buddy_.slice.GetSessionCount(), 0);

  DeliverLookup(syn, target_);
  target_.CommitLog();
  home_buddy_.ReceiveFromVm(MakeSegment(kAck));
  target_.ReceiveLookup(home_buddy_);
  EXPECT_THAT(target_.egress, SizeIs(2));
}

TEST_F(OverflowTest, ReturnedPacketWaitsForABarrierAndRevokesTheReferral) {
  const ScriptedReplica::Lookup syn = ReferFlow();
  home_.lookups.clear();
  home_.ReceiveFromVm(MakeSegment(kAck));
  target_.ReceiveLookup(home_);
  EXPECT_THAT(target_.lookups, IsEmpty());
  target_.CommitLog(&target_buddy_);
  home_.ReceiveLookup(target_);
  EXPECT_EQ(GetReferralCount(home_), 0);

  ScriptedReplica learner(kSliceB, GetSettings());
  learner.slice.SetMap(MakeMap(1));
  learner.InstallSnapshot(target_);
  target_buddy_.StartOwning(OwnershipCause::kTakeover);
  learner.StartOwning(OwnershipCause::kTakeover);
  for (ScriptedReplica* owner : {&target_, &target_buddy_, &learner}) {
    DeliverLookup(syn, *owner);
    EXPECT_EQ(owner->slice.GetSessionCount(), 0);
  }
}

TEST_F(OverflowTest, LateReturnDoesNotRemoveALaterReferral) {
  const ScriptedReplica::Lookup syn = SweepUnusedReferral();
  DeliverLookup(syn, target_);
  target_.CommitLog();
  home_.ReceiveMessages(target_);
  ReferFlow();
  home_.lookups.clear();
  home_.ReceiveLookup(target_);
  EXPECT_EQ(home_.slice.GetStatus().activity.Get(Activity::kFlowReferred), 2);
}

TEST_F(OverflowTest, SweepRemovesAReferralOnlyAfterItsRevocationIsCommitted) {
  const ScriptedReplica::Lookup syn = SweepUnusedReferral();
  home_.ReceiveMessages(target_);
  EXPECT_EQ(GetReferralCount(home_), 1);
  target_.CommitLog();
  home_.ReceiveMessages(target_);
  EXPECT_EQ(GetReferralCount(home_), 0);
  DeliverLookup(syn, target_);
  EXPECT_EQ(target_.slice.GetSessionCount(), 0);
}

TEST_F(OverflowTest, RecoveryRevokesTheReferralsThatTheResetHasLost) {
  const ScriptedReplica::Lookup syn = ReferFlow();
  ScriptedReplica reset_home(kSliceA, GetSettings());
  reset_home.slice.SetMap(MakeMap(1));
  reset_home.StartOwning(OwnershipCause::kReset);
  reset_home.RunFor();
  target_.ReceiveMessages(reset_home);
  DeliverLookup(syn, target_);
  EXPECT_EQ(target_.slice.GetSessionCount(), 0);
}

TEST_F(OverflowTest, ResetSliceWaitsForTheNewestMapThatAnotherSliceHasSeen) {
  target_.slice.SetMap(MakeMap(2));
  ScriptedReplica reset_home(kSliceA, GetSettings());
  reset_home.slice.SetMap(MakeMap(1));
  reset_home.StartOwning(OwnershipCause::kReset);
  reset_home.ReceiveFromVm(MakeSegment(kAck));
  reset_home.RunFor();
  target_.ReceiveMessages(reset_home);
  target_.CommitLog();
  reset_home.ReceiveMessages(target_);
  reset_home.CommitLog();
  EXPECT_THAT(reset_home.deliveries, IsEmpty());
  reset_home.slice.SetMap(MakeMap(2));
  reset_home.RunFor();
  reset_home.CommitLog();
  EXPECT_THAT(reset_home.deliveries, SizeIs(1));
}

TEST_F(OverflowTest, LateSegmentCausesNoResetOfAFlowThatWasReferredMeanwhile) {
  home_.ReceiveFromVm(MakeSegment(kAck));
  ReferFlow();
  EXPECT_THAT(home_.deliveries, IsEmpty());
}

TEST_F(OverflowTest, RefusalIsDroppedIfTheFlowWasReferredMeanwhile) {
  const placement::MapPointer map = MakeMap(2);
  placement::PlacementMap::Contents contents = map->contents();
  contents.slices.back().weight = 0;
  home_.slice.SetMap(placement::PlacementMap::Create(std::move(contents)).value());
  home_.ReceiveFromVm(MakeDatagram("refused"));
  home_.slice.SetMap(MakeMap(3));
  home_.ReceiveFromVm(MakeDatagram("referred"));
  home_.CommitLog();
  EXPECT_THAT(home_.deliveries, IsEmpty());
  EXPECT_THAT(home_.lookups, SizeIs(2));
}

}  // namespace
}  // namespace shardnat::slice
