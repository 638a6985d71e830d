#include "base/address.h"

#include <gtest/gtest.h>

namespace shardnat {
namespace {

TEST(AddressTest, FormatsWhatItParses) {
  EXPECT_EQ(*ParseIpv4Address("198.18.0.1"), Ipv4Address::FromOctets(198, 18, 0, 1));
  EXPECT_EQ(ToString(*ParseIpv4Prefix("198.18.0.16/28")), "198.18.0.16/28");
  EXPECT_EQ(ToString(*ParseEndpoint("198.18.0.1:65535")), "198.18.0.1:65535");
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text : {"", "198.18.0.0", "198.18.0.1/28", "198.18.0.0/33", "198.18.0/24"}) {
    EXPECT_FALSE(ParseIpv4Prefix(text).ok()) << text;
  }
  for (const char* text : {"198.18.0.1", "198.18.0.1:65536", "198.18.0.1:-1", "host:80"}) {
    EXPECT_FALSE(ParseEndpoint(text).ok()) << text;
  }
}

TEST(AddressTest, PrefixContainsExactlyItsAddresses) {
  const Ipv4Prefix prefix = *ParseIpv4Prefix("198.18.0.16/28");
  EXPECT_FALSE(prefix.Contains(*ParseIpv4Address("198.18.0.15")));
  EXPECT_TRUE(prefix.Contains(*ParseIpv4Address("198.18.0.31")));
  EXPECT_FALSE(prefix.Contains(*ParseIpv4Address("198.18.0.32")));
  EXPECT_TRUE(ParseIpv4Prefix("0.0.0.0/0")->Overlaps(prefix));
}

}  // namespace
}  // namespace shardnat
