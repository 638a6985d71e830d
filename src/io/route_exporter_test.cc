#include "io/route_exporter.h"

#include <gmock/gmock.h>

#include "os/testing/network_namespace_fixture.h"

namespace shardnat::io {
namespace {

using ::testing::ElementsAre;
using enum ExportLevel;

constexpr Ipv4Prefix kPrefixA = {Ipv4Address::FromOctets(198, 18, 0, 0), 28};
constexpr Ipv4Prefix kPrefixB = {Ipv4Address::FromOctets(198, 18, 1, 0), 28};

class RouteExporterTest : public os::NetworkNamespaceFixture {
 protected:
  static RouteExporter CreateDevice() {
    RunCommand("ip tuntap add uplink mode tun");
    RunCommand("ip link set uplink up");
    return RouteExporter::Open("uplink").value();
  }
  // Returns the destinations of the routes of `protocol`.
  static std::vector<std::string> ListRoutes(const std::string& protocol) {
    const std::string output =
        os::RunCommand({.arguments = {"ip", "route", "show", "proto", protocol}}).value();
    std::vector<std::string> destinations;
    for (const auto line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
      destinations.emplace_back(line.substr(0, line.find(' ')));
    }
    return destinations;
  }
};

TEST_F(RouteExporterTest, WithdrawalKeepsTheForwardingRouteAndForeignRoutes) {
  const RouteExporter exporter = CreateDevice();
  RunCommand("ip route add 198.18.2.0/28 dev uplink proto static metric 5");
  RunCommand("ip link set lo up");
  RunCommand("ip route add 198.18.3.0/28 dev lo proto static");
  ASSERT_EQ(exporter.SetRoutes({{kPrefixA, kPreferred}, {kPrefixB, kPreferred}}), absl::OkStatus());
  ASSERT_EQ(exporter.SetRoutes({{kPrefixA, kForwarded}, {kPrefixB, kLastResort}}),
            absl::OkStatus());
  EXPECT_THAT(ListRoutes("kernel"), ElementsAre("198.18.0.0/28", "198.18.1.0/28"));
  EXPECT_THAT(ListRoutes("static"), ElementsAre("198.18.1.0/28", "198.18.2.0/28", "198.18.3.0/28"));
  ASSERT_EQ(exporter.SetRoutes({}), absl::OkStatus());
  EXPECT_THAT(ListRoutes("kernel"), ElementsAre());
  EXPECT_THAT(ListRoutes("static"), ElementsAre("198.18.2.0/28", "198.18.3.0/28"));
}

TEST_F(RouteExporterTest, OtherTableHasOnlyTheLatestMetrics) {
  RunCommand("ip link set lo up");
  const RouteExporter exporter = RouteExporter::Open("lo", /*table=*/74).value();
  ASSERT_EQ(exporter.SetStaticRoutes({{kPrefixA, 9}, {kPrefixB, 9}}), absl::OkStatus());
  ASSERT_EQ(exporter.SetStaticRoutes({{kPrefixA, 7}}), absl::OkStatus());
  EXPECT_EQ(os::RunCommand({.arguments = {"ip", "route", "show", "table", "74"}}).value(),
            "198.18.0.0/28 dev lo proto static scope link metric 7 \n");
  EXPECT_THAT(ListRoutes("static"), ElementsAre());
}

TEST_F(RouteExporterTest, RestoresThousandsOfRoutesAfterTheDeviceWasDown) {
  const RouteExporter exporter = CreateDevice();
  std::map<Ipv4Prefix, ExportLevel> prefixes;
  for (uint32_t index = 0; index < 1'000; ++index) {
    prefixes[{{kPrefixA.base.value + index}}] = kPreferred;
  }
  ASSERT_EQ(exporter.SetRoutes(prefixes), absl::OkStatus());
  ASSERT_EQ(exporter.SetRoutes(prefixes), absl::OkStatus());
  RunCommand("ip link set uplink down");
  EXPECT_EQ(exporter.SetRoutes(prefixes).message(),
            "cannot add the route to 198.18.0.0/32 through device uplink: Network is down");
  RunCommand("ip link set uplink up");
  ASSERT_EQ(exporter.SetRoutes(prefixes), absl::OkStatus());
  EXPECT_EQ(ListRoutes("kernel").size(), prefixes.size());
  EXPECT_EQ(ListRoutes("static").size(), 2 * prefixes.size());
  ASSERT_EQ(exporter.RemovePreferredRoutes(), absl::OkStatus());
  EXPECT_EQ(ListRoutes("static").size(), prefixes.size());
}

}  // namespace
}  // namespace shardnat::io
