#include "placement/maglev.h"

#include <gmock/gmock.h>

#include <map>

#include "placement/testing/maps.h"

namespace shardnat::placement {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::map<SliceId, int> CountHomes(const PlacementMap& map) {
  std::map<SliceId, int> counts;
  for (const SliceId home : map.contents().homes) ++counts[home];
  return counts;
}

TEST(MaglevTest, SharesFollowWeightsToWithinOneBucket) {
  std::vector<SliceEntry> slices = MakeSlices(10);
  slices[3].weight = 7;
  slices[4].weight = 0;
  auto counts = CountHomes(**CreateFirstMap(slices, {}));
  for (const SliceEntry& slice : slices) {
    EXPECT_NEAR(counts[slice.id], kDefaultBucketCount * slice.weight / 15.0, 0.999);
  }
}

TEST(MaglevTest, AdditionMovesBucketsOnlyToNewSlices) {
  for (const int old_count : {4, 252, 1020}) {
    const MapPointer before = *CreateFirstMap(MakeSlices(old_count), {});
    const MapPointer after = *CreateNextMap(*before, MakeSlices(old_count + 4));
    size_t moved_count = 0;
    for (Bucket bucket = 0; bucket < kDefaultBucketCount; ++bucket) {
      if (before->GetHome(bucket) == after->GetHome(bucket)) continue;
      ++moved_count;
      ASSERT_GE(ToNumber(after->GetHome(bucket)), old_count);
      ASSERT_THAT(after->GetPreviousHolders(bucket), ElementsAre(before->GetHome(bucket)));
    }
    EXPECT_NEAR(moved_count, kDefaultBucketCount * 4.0 / (old_count + 4), 4);
    EXPECT_EQ(after->contents().holdings.size(), moved_count);
  }
}

TEST(MaglevTest, OverlappingChangesKeepEveryEarlierHomeReachable) {
  std::vector<MapPointer> maps = {*CreateFirstMap(MakeSlices(8), {}, 1009)};
  for (int step = 0; step < 10; ++step) {
    std::vector<SliceEntry> slices = MakeSlices(9 + step);
    slices[step].weight = 0;
    maps.push_back(*CreateNextMap(*maps.back(), slices));
    EXPECT_FALSE(CountHomes(*maps.back()).contains(slices[step].id));
  }
  for (Bucket bucket = 0; bucket < 1009; ++bucket) {
    HolderList route = maps.back()->GetPreviousHolders(bucket);
    route.push_back(maps.back()->GetHome(bucket));
    for (const MapPointer& map : maps) ASSERT_THAT(route, Contains(map->GetHome(bucket)));
  }
}

TEST(MaglevTest, UndrainRestoresTheBucketsThatTheSliceStillHolds) {
  std::vector<SliceEntry> slices = MakeSlices(16);
  const MapPointer original = *CreateFirstMap(slices, {});
  slices[3].weight = 0;
  const MapPointer drained = *CreateNextMap(*original, slices);
  const MapPointer undrained = *CreateNextMap(*drained, MakeSlices(16));
  EXPECT_EQ(undrained->contents().homes, original->contents().homes);
  EXPECT_EQ(undrained->contents().holdings.size(), drained->contents().holdings.size());
}

TEST(MaglevTest, RefusesChangeThatExceedsHolderLimit) {
  MapPointer map = *CreateFirstMap(MakeSlices(1), {}, 31);
  const auto move_all_buckets = [&] {
    std::vector<SliceEntry> slices = MakeSlices(map->slices().size() + 1);
    for (SliceEntry& slice : slices) slice.weight = slice.id == slices.back().id;
    return CreateNextMap(*map, slices);
  };
  for (size_t count = 0; count < kMaxPreviousHolderCount; ++count) map = move_all_buckets().value();
  EXPECT_THAT(move_all_buckets().status().ToString(), HasSubstr("more than 8 previous holders"));
}

TEST(MaglevTest, RejectsInvalidArguments) {
  EXPECT_THAT(CreateFirstMap({}, {}).status().ToString(), HasSubstr("no active shard"));
  EXPECT_THAT(CreateFirstMap(MakeSlices(2), {}, 32).status().ToString(), HasSubstr("not prime"));
}

}  // namespace
}  // namespace shardnat::placement
