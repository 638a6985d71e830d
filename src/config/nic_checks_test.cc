#include "config/nic_checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string GetNicError(size_t mtu, const io::NicSettings& settings, const NicUsage& usage = {}) {
  return std::string(CheckNic({.name = "eth0", .mtu = mtu}, settings, usage).status().message());
}

Warnings ListNicWarnings(const io::NicSettings& settings, const NicUsage& usage) {
  return CheckNic({.name = "eth0", .mtu = 1500}, settings, usage).value();
}

TEST(NicChecksTest, MtuLimitDependsOnTheDriver) {
  EXPECT_THAT(GetNicError(3046, {.driver = "igb"}), IsEmpty());
  EXPECT_THAT(GetNicError(3400, {.driver = "igb"}), HasSubstr("at most 3046"));
  EXPECT_THAT(GetNicError(3400, {.driver = "mlx5_core"}), IsEmpty());
  EXPECT_THAT(GetNicError(9000, {.driver = "mlx5_core"}), HasSubstr("MTU of 9000"));
  EXPECT_THAT(GetNicError(9000, {.driver = "e1000e"}), IsEmpty());  // In generic mode.
}

TEST(NicChecksTest, RefusalNamesTheCommandThatCorrectsIt) {
  EXPECT_THAT(GetNicError(1500, {.driver = "mlx5_core", .active_features = {"rx-lro"}}),
              HasSubstr("ethtool -K eth0 rx-lro off"));
  EXPECT_THAT(GetNicError(1500, {.driver = "bnxt_en", .active_features = {"rx-lro"}}), IsEmpty());
  EXPECT_THAT(GetNicError(1500, {.driver = "ena", .channel_count = 5, .max_channel_count = 8}),
              HasSubstr("ethtool -L eth0 combined 4"));
  EXPECT_THAT(GetNicError(1500, {.driver = "ena", .channel_count = 4, .max_channel_count = 8}),
              IsEmpty());
}

TEST(NicChecksTest, VlanNeedsItsTags) {
  io::NicSettings settings{.active_features = {std::string(io::kVlanStrippingFeature)}};
  EXPECT_THAT(GetNicError(1500, settings), IsEmpty());
  EXPECT_THAT(GetNicError(1500, settings, {.has_vlan = true}), HasSubstr("strips VLAN tags"));
  settings.changeable_features = settings.active_features;
  EXPECT_THAT(GetNicError(1500, settings, {.has_vlan = true}), IsEmpty());
}

TEST(NicChecksTest, WarnsOnlyAboutWhatTheNodeUses) {
  const io::NicSettings settings{.driver = "i40e", .channel_count = 8, .hashes_udp_ports = false};
  EXPECT_THAT(ListNicWarnings(settings, {.cpu_count = 64}), IsEmpty());
  EXPECT_THAT(ListNicWarnings(settings, {.receives_redirects = true, .cpu_count = 8}), IsEmpty());
  EXPECT_THAT(ListNicWarnings(settings, {.receives_redirects = true, .cpu_count = 9}),
              ElementsAre(HasSubstr("8 channels for 9 CPUs")));
  EXPECT_THAT(ListNicWarnings(settings, {.carries_tunnel = true}),
              ElementsAre(HasSubstr("rx-flow-hash udp4 sdfn")));
  EXPECT_THAT(ListNicWarnings({.driver = "nfp"}, {.receives_redirects = true}),
              ElementsAre(HasSubstr("cannot send")));
}

TEST(NicChecksTest, BondNeedsAModeWithXdp) {
  constexpr uint8_t kActiveBackup = 1;
  constexpr uint8_t kLacp = 4;
  constexpr uint8_t kAlb = 6;
  constexpr uint8_t kVlanAndSourceMac = 5;
  EXPECT_TRUE(CheckBond({.bond_mode = kActiveBackup}).ok());
  EXPECT_TRUE(CheckBond({.bond_mode = kLacp}).ok());
  EXPECT_FALSE(CheckBond({.bond_mode = kLacp, .bond_hash_policy = kVlanAndSourceMac}).ok());
  EXPECT_FALSE(CheckBond({.bond_mode = kAlb}).ok());
}

}  // namespace
}  // namespace shardnat::config
