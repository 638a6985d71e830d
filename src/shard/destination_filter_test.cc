#include "shard/destination_filter.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

TEST(DestinationFilterTest, BlocksTheUnionOfUnsortedAndNestedPrefixes) {
  const std::vector<Ipv4Prefix> prefixes = {{{200}, 32}, {{80}, 30}, {{64}, 32}, {{64}, 26},
                                            {{128}, 29}, {{0}, 31},  {{80}, 30}, {{UINT32_MAX}}};
  DestinationFilter filter;
  EXPECT_FALSE(filter.IsBlocked({0}));
  filter.SetPrefixes(prefixes);
  for (uint32_t value = UINT32_MAX - 1; value != 256; ++value) {
    const bool is_listed =
        std::ranges::any_of(prefixes, [&](Ipv4Prefix prefix) { return prefix.Contains({value}); });
    EXPECT_EQ(filter.IsBlocked({value}), is_listed) << value;
  }
  EXPECT_TRUE(filter.TakeChange());
  filter.SetPrefixes(prefixes);
  EXPECT_FALSE(filter.TakeChange());
}

// A worker checks all its sessions in one iteration. With a linear search this takes many minutes.
TEST(DestinationFilterTest, ChecksTwoMillionAddressesAgainstAMillionPrefixes) {
  constexpr uint32_t kAddressCount = 1 << 21;
  std::vector<Ipv4Prefix> prefixes;
  for (uint32_t value = 0; value < kAddressCount; value += 2) prefixes.push_back({{value}});
  DestinationFilter filter;
  filter.SetPrefixes(prefixes);
  for (uint32_t value = 0; value < kAddressCount; ++value) {
    ASSERT_EQ(filter.IsBlocked({value}), value % 2 == 0) << value;
  }
}

}  // namespace
}  // namespace shardnat::shard
