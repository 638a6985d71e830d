#include "store/actions.h"

#include <gmock/gmock.h>

#include "store/queries.h"
#include "store/testing/test_store.h"

namespace shardnat::store {
namespace {

using ::testing::HasSubstr;

class ActionsTest : public ::testing::Test, protected TestStore {
 protected:
  ActionsTest() {
    for (uint8_t number = 0; number < 3; ++number) AddShard(number);
  }

  Transaction PlanFullRelease(SliceId slice) const {
    return PlanRelease(state(), slice, state().map->GetHeldBuckets(slice));
  }
};

TEST_F(ActionsTest, SplitsPrefixIntoSlicesOnce) {
  const std::vector<SliceRecord> slices = GetNativeSlices(state(), ShardId{1});
  ASSERT_EQ(slices.size(), 4);
  EXPECT_EQ(ToString(slices[3].prefix), "198.18.1.12/30");
  EXPECT_EQ(slices[3].id, SliceId{7});
  EXPECT_TRUE(PlanSliceCreation(state(), ShardId{1})->writes.empty());
}

TEST_F(ActionsTest, RefusesOverlappingOrChangedPrefix) {
  ShardRegistration registration = MakeRegistration(0);
  registration.id = ShardId{9};
  Apply(PlanRegistration(state(), registration));
  EXPECT_THAT(PlanSliceCreation(state(), ShardId{9}).status().ToString(), HasSubstr("overlaps"));
  registration.id = ShardId{1};
  EXPECT_THAT(PlanRegistration(state(), registration).status().ToString(),
              HasSubstr("198.18.1.0/28"));
}

TEST_F(ActionsTest, IncarnationIncreasesWhenClockStepsBack) {
  ShardRegistration registration = MakeRegistration(0);
  registration.incarnation = 5;
  Apply(PlanRegistration(state(), registration));
  EXPECT_EQ(state().registrations.Find(ShardId{0})->incarnation, 101);
}

TEST_F(ActionsTest, ShardIsDrainedAfterReleasesAndHandoffs) {
  Apply(PlanDrain(state(), ShardId{0}));
  for (const SliceRecord& slice : GetNativeSlices(state(), ShardId{0})) {
    EXPECT_TRUE(IsPrefixInUse(state(), ShardId{0}));
    Apply(PlanFullRelease(slice.id));
  }
  EXPECT_FALSE(IsPrefixInUse(state(), ShardId{0}));
  for (SliceRecord slice : GetNativeSlices(state(), ShardId{0})) {
    EXPECT_THAT(PlanRemoval(state(), ShardId{0}).status().ToString(), HasSubstr("not drained"));
    slice.owner.shard = ShardId{1};
    Apply(Transaction{.writes = {EncodeRecord(slice)}});
  }
  EXPECT_EQ(state().map->version(), 4);
  Apply(PlanRemoval(state(), ShardId{0}));
  EXPECT_EQ(state().map->slices().size(), 8);
}

TEST_F(ActionsTest, DelayedReleaseDoesNotApplyToLaterMap) {
  Apply(PlanDrain(state(), ShardId{0}));
  const Transaction release = PlanFullRelease(SliceId{0});
  Apply(PlanUndrain(state(), ShardId{0}));
  Apply(PlanDrain(state(), ShardId{0}));
  const auto held_buckets = state().map->GetHeldBuckets(SliceId{0});
  EXPECT_EQ(Execute(release), Outcome::kRejected);
  Apply(Transaction{.writes = release.writes});
  EXPECT_EQ(state().map->GetHeldBuckets(SliceId{0}), held_buckets);
}

TEST_F(ActionsTest, KeepsTwoShardsAgainstConcurrentEvacuations) {
  const auto second = PlanEvacuation(state(), ShardId{1});
  Apply(PlanEvacuation(state(), ShardId{0}));
  EXPECT_EQ(Execute(second), Outcome::kRejected);
  EXPECT_THAT(PlanEvacuation(state(), ShardId{1}).status().ToString(), HasSubstr("a buddy"));
}

TEST_F(ActionsTest, ReusedPrefixGetsHigherEpoch) {
  Apply(PlanSliceReset(state(), SliceId{0}, ShardId{1}));
  EXPECT_TRUE(PlanSliceReset(state(), SliceId{0}, ShardId{1})->writes.empty());
  Apply(PlanRemoval(state(), ShardId{0}, /*discard_sessions=*/true));
  AddShard(0);
  EXPECT_EQ(GetNativeSlices(state(), ShardId{0}).at(0).initial_epoch, 3);
}

TEST_F(ActionsTest, PrefixStartsClosedOnlyIfTheStoreLacksASliceOfItThatANodeHasSeen) {
  const auto starts_closed = [&](uint8_t number, const SeenSlices& seen_slices) {
    ShardRegistration registration = MakeRegistration(number);
    Apply(PlanRegistration(state(), registration));
    Apply(PlanSliceCreation(state(), registration.id, kDefaultSliceCount, seen_slices));
    return MayHaveLostFlows(state(), GetNativeSlices(state(), registration.id).at(0));
  };
  EXPECT_TRUE(starts_closed(3, {{MakeRegistration(3).prefix, SliceId{99}}}));
  EXPECT_TRUE(starts_closed(4, {{MakeRegistration(4).prefix, SliceId{0}}}));  // A reused id.
  EXPECT_FALSE(starts_closed(5, {{MakeRegistration(6).prefix, SliceId{99}}}));

  const SliceRecord unused = GetNativeSlices(state(), ShardId{5}).at(0);
  Apply(PlanRemoval(state(), ShardId{5}, /*discard_sessions=*/true));
  EXPECT_FALSE(starts_closed(5, {{unused.prefix, unused.id}}));
}

TEST_F(ActionsTest, ReusedPrefixGetsHigherGeneration) {
  Apply(PlanRemoval(state(), ShardId{0}, /*discard_sessions=*/true));
  AddShard(0);
  EXPECT_GT(GetNativeSlices(state(), ShardId{0}).at(0).generation,
            state().slices.Find(SliceId{0})->generation);
}

TEST_F(ActionsTest, ForcedRemovalLeavesLostFlowsUntilTheOperatorReopensTheSlice) {
  EXPECT_FALSE(MayHaveLostFlows(state(), GetNativeSlices(state(), ShardId{0}).at(0)));
  Apply(PlanRemoval(state(), ShardId{0}, /*discard_sessions=*/true));
  AddShard(0);
  const std::vector<SliceRecord> slices = GetNativeSlices(state(), ShardId{0});
  EXPECT_TRUE(MayHaveLostFlows(state(), slices[0]));
  Apply(PlanSliceReopening(state(), slices[0].id, slices[0].initial_epoch));
  EXPECT_FALSE(MayHaveLostFlows(state(), slices[0]));
  EXPECT_TRUE(MayHaveLostFlows(state(), slices[1]));
  EXPECT_TRUE(MayHaveLostFlows(state(), MakeResetRecord(slices[0], slices[0].owner)));
}

}  // namespace
}  // namespace shardnat::store
