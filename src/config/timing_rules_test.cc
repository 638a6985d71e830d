#include "config/timing_rules.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::config {
namespace {

using store::PortTiming;
using ::testing::HasSubstr;

constexpr ShardId kPeer{1};
constexpr PortTiming kDefaultTiming{10s, 900ms, 15s};
constexpr PortTiming kLongTiming{60s, 900ms, 70s};

class AdaptTimingTest : public testing::Test {
 protected:
  absl::StatusOr<std::string> AdaptTiming(PortTiming own, PortTiming peer) {
    config_.replication.lease = own.lease;
    config_.link.max_packet_age = own.max_packet_age;
    config_.slice.nat.port_quarantine = own.port_quarantine;
    state_.registrations.Put({{.id = config_.id, .timing = own}, {.id = kPeer, .timing = peer}});
    return AdaptTimingToPeers(state_, config_);
  }

  store::ClusterState state_;
  shard::ShardConfig config_;
};

TEST_F(AdaptTimingTest, ShortensLeaseThatOutlastsPeersQuarantine) {
  EXPECT_THAT(AdaptTiming(kLongTiming, kDefaultTiming).value(), HasSubstr("shard-1"));
  EXPECT_EQ(GetPortTiming(config_), (PortTiming{10s, 900ms, 70s}));
}

TEST_F(AdaptTimingTest, LengthensQuarantineThatPeersLeaseOutlasts) {
  EXPECT_THAT(AdaptTiming(kDefaultTiming, kLongTiming).value(), HasSubstr("shard-1"));
  EXPECT_EQ(GetPortTiming(config_), (PortTiming{10s, 900ms, 70s}));
  EXPECT_EQ(config_.slice.nat.port_quarantine_same_remote, 70s);
}

TEST_F(AdaptTimingTest, KeepsDifferentButCompatibleTimers) {
  EXPECT_EQ(AdaptTiming(kLongTiming, {10s, 900ms, 70s}).value(), "");
  EXPECT_EQ(GetPortTiming(config_), kLongTiming);
}

TEST_F(AdaptTimingTest, IgnoresPeerOfEarlierRelease) {
  EXPECT_EQ(AdaptTiming(kLongTiming, {}).value(), "");
}

TEST_F(AdaptTimingTest, IgnoresRemovedPeer) {
  state_.intents.Put({{.id = kPeer, .membership = store::Membership::kRemoved}});
  EXPECT_EQ(AdaptTiming(kLongTiming, kDefaultTiming).value(), "");
}

TEST_F(AdaptTimingTest, RefusesPacketAgeThatOutlastsPeersQuarantine) {
  EXPECT_THAT(AdaptTiming({10s, 3s, 15s}, {1s, 900ms, 3s}).status().message(),
              HasSubstr("first restart shard-1 with a longer quarantine"));
}

}  // namespace
}  // namespace shardnat::config
