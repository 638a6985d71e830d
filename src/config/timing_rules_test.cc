#include "config/timing_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::config {
namespace {

using store::PortTiming;
using ::testing::HasSubstr;

constexpr ShardId kPeer{1};
constexpr PortTiming kShortTiming{900ms, 3s};
constexpr PortTiming kLongTiming{3s, 70s};

class AdaptTimingTest : public testing::Test {
 protected:
  absl::StatusOr<std::string> AdaptTiming(PortTiming own, PortTiming peer) {
    config_.link.max_packet_age = own.max_packet_age;
    config_.slice.nat.port_quarantine = own.port_quarantine;
    state_.registrations.Put({{.id = config_.id, .timing = own}, {.id = kPeer, .timing = peer}});
    return AdaptTimingToPeers(state_, config_);
  }

  store::ClusterState state_;
  shard::ShardConfig config_;
};

TEST_F(AdaptTimingTest, LengthensQuarantineThatPeersPacketsOutlast) {
  EXPECT_THAT(AdaptTiming(kShortTiming, kLongTiming).value(), HasSubstr("shard-1"));
  EXPECT_EQ(GetPortTiming(config_), (PortTiming{900ms, 70s}));
  EXPECT_EQ(config_.slice.nat.port_quarantine_same_remote, 70s);
}

TEST_F(AdaptTimingTest, KeepsDifferentButCompatibleTimers) {
  EXPECT_EQ(AdaptTiming(kLongTiming, {900ms, 70s}).value(), "");
  EXPECT_EQ(GetPortTiming(config_), kLongTiming);
}

TEST_F(AdaptTimingTest, IgnoresPeerOfEarlierRelease) {
  EXPECT_EQ(AdaptTiming(kLongTiming, {}).value(), "");
}

TEST_F(AdaptTimingTest, IgnoresRemovedPeer) {
  state_.intents.Put({{.id = kPeer, .membership = store::Membership::kRemoved}});
  EXPECT_EQ(AdaptTiming(kLongTiming, kShortTiming).value(), "");
}

TEST_F(AdaptTimingTest, RefusesPacketAgeThatOutlastsPeersQuarantine) {
  EXPECT_THAT(AdaptTiming({3s, 15s}, kShortTiming).status().message(),
              HasSubstr("first restart shard-1 with a longer quarantine"));
}

}  // namespace
}  // namespace shardnat::config
