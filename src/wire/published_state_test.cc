#include "wire/published_state.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

constexpr Ipv4Address kBase = Ipv4Address::FromOctets(198, 18, 0, 4);

TEST(PublishedStateTest, ShardStateKeepsEveryField) {
  const ShardState state{
      7,
      {{SliceId{3}, {kBase, 30}, 5, RouteRole::kBackup, 9},
       {.slice = SliceId{4}, .prefix = {kBase, 32}, .epoch = 1, .is_partial = true}}};
  const ShardState decoded = DecodeShardState(AsBytes(EncodeState(state))).value();
  EXPECT_EQ(decoded.map_version, 7);
  EXPECT_EQ(decoded.announcements, state.announcements);
}

TEST(PublishedStateTest, RejectsInvalidPrefixOrSlice) {
  for (const Announcement& announcement :
       {Announcement{SliceId{1}, {kBase, 33}}, Announcement{SliceId{1}, {kBase, 24}},
        Announcement{SliceId{0xffff}, {kBase, 30}}}) {
    EXPECT_FALSE(DecodeShardState(AsBytes(EncodeState(ShardState{1, {announcement}}))));
  }
}

}  // namespace
}  // namespace shardnat::wire
