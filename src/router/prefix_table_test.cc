#include "router/prefix_table.h"

#include <gtest/gtest.h>

namespace shardnat::router {
namespace {

TEST(PrefixTableTest, FallsBackToShorterPrefixesAsLongerOnesAreErased) {
  const Ipv4Address address = *ParseIpv4Address("10.1.2.3");
  const std::array prefixes = {*ParseIpv4Prefix("10.1.2.3/32"), *ParseIpv4Prefix("10.1.0.0/16"),
                               *ParseIpv4Prefix("0.0.0.0/1"), *ParseIpv4Prefix("0.0.0.0/0")};
  PrefixTable<int> table;
  table.Insert(*ParseIpv4Prefix("10.2.0.0/16"), -1);
  for (const Ipv4Prefix prefix : prefixes) table.Insert(prefix, prefix.length);
  for (const Ipv4Prefix prefix : prefixes) {
    EXPECT_EQ(*table.FindLongestMatch(address), prefix.length);
    table.Erase(prefix);
  }
  EXPECT_EQ(table.FindLongestMatch(address), nullptr);
  EXPECT_EQ(*table.FindLongestMatch(*ParseIpv4Address("10.2.0.1")), -1);
}

}  // namespace
}  // namespace shardnat::router
