#include "host/delivery_history.h"

#include <gtest/gtest-spi.h>

#include "packet/testing/packet_builder.h"

namespace shardnat::host {
namespace {

using packet::PacketSpec;
namespace tcp = packet::tcp;

constexpr Time kStart{1000s};
constexpr Duration kReplayDelay = 7ms;

class DeliveryHistoryTest : public testing::Test {
 protected:
  bool IsDelivered(const PacketSpec& spec, Duration arrival_offset = {}, Duration age = {},
                   AttachmentKey attachment = {}) {
    return history_.RecordDelivery(kStart + arrival_offset, age, attachment,
                                   packet::ParsePacket(packet::BuildPacket(spec)));
  }
  bool IsCopyDelivered(const PacketSpec& spec) {
    return IsDelivered(spec, kReplayDelay, kReplayDelay);
  }

  // Its IP ID is 0, and it has no timestamps.
  const PacketSpec data_{.sequence = UINT32_MAX, .payload = "reply"};
  DeliveryHistory history_{4096, /*hash_seed=*/1};
};

TEST_F(DeliveryHistoryTest, WithholdsEveryCopyOfADeliveredSegment) {
  EXPECT_TRUE(IsDelivered(data_));
  EXPECT_FALSE(IsCopyDelivered(data_));
  EXPECT_FALSE(IsDelivered(data_, kReplayDelay + 3ms, kReplayDelay));  // On a longer path.
  EXPECT_FALSE(IsDelivered(data_, 800ms, 800ms));
}

TEST_F(DeliveryHistoryTest, DeliversTheCopyOfALateOriginalAndWithholdsThat) {
  EXPECT_TRUE(IsCopyDelivered(data_));
  EXPECT_FALSE(IsDelivered(data_, 100ms, 100ms));
}

// A known issue: a shard that pauses just before it sends has not counted the pause in the age.
TEST_F(DeliveryHistoryTest, WithholdsALateOriginalWhoseAgeOmitsAPause) {
  EXPECT_TRUE(IsCopyDelivered(data_));
  const bool is_delivered = IsDelivered(data_, 40ms, 100us);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_delivered), "is_delivered");
}

TEST_F(DeliveryHistoryTest, DeliversRetransmissionsWithTheSameHeaders) {
  EXPECT_TRUE(IsDelivered(data_));
  EXPECT_TRUE(IsDelivered(data_, 100us));
  EXPECT_TRUE(IsDelivered(data_, 1ms, 200us));
  EXPECT_TRUE(IsDelivered(data_, 1ms + 40ms, 30ms));  // After a queue in the gateway.
  // Only as a copy.
  EXPECT_TRUE(IsDelivered(data_, 200ms + kReplayDelay, kReplayDelay));
}

// A known issue: a round trip of 1 ms outside the gateway is within the margin for the underlay.
TEST_F(DeliveryHistoryTest, DeliversTheQueuedRetransmissionOfANearbyServer) {
  EXPECT_TRUE(IsDelivered(data_));
  const bool is_delivered = IsDelivered(data_, 1ms + 30ms, 30ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered), "is_delivered");
}

TEST_F(DeliveryHistoryTest, DeliversCopiesOfOtherSegments) {
  std::vector<PacketSpec> others(9, data_);
  others[0].ip_id = 1;
  others[1].sequence = 0;
  others[2].ack = 1;
  others[3].window = 1;
  others[4].tcp_flags |= tcp::kFin;
  others[5].payload = "other";
  others[6].source.address.value = 1;
  others[7].destination.port = 1;
  others[8].tcp_options = {1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 1};
  EXPECT_TRUE(IsDelivered(data_));
  for (const PacketSpec& other : others) EXPECT_TRUE(IsCopyDelivered(other));
  ++others[8].tcp_options[7];  // The next timestamp.
  EXPECT_TRUE(IsCopyDelivered(others[8]));
  EXPECT_TRUE(IsDelivered(data_, kReplayDelay, kReplayDelay, MakeAttachmentKey({}, 1)));
}

TEST_F(DeliveryHistoryTest, DeliversEveryPacketWithoutTcpData) {
  for (const PacketSpec& spec :
       std::vector<PacketSpec>{{.tcp_flags = tcp::kAck},
                               {.tcp_flags = tcp::kSyn | tcp::kAck},
                               {.tcp_flags = tcp::kFin | tcp::kAck},
                               {.tcp_flags = tcp::kRst},
                               {.protocol = packet::Protocol::kUdp, .payload = "reply"}}) {
    EXPECT_TRUE(IsDelivered(spec));
    EXPECT_TRUE(IsCopyDelivered(spec));
  }
}

TEST_F(DeliveryHistoryTest, KeepsTheSegmentsOfABurst) {
  constexpr uint32_t kSegmentCount = 200;
  for (uint32_t sequence = 0; sequence < kSegmentCount; ++sequence) {
    EXPECT_TRUE(IsDelivered({.sequence = sequence, .payload = "x"}));
  }
  for (uint32_t sequence = 0; sequence < kSegmentCount; ++sequence) {
    EXPECT_FALSE(IsCopyDelivered({.sequence = sequence, .payload = "x"}));
  }
}

}  // namespace
}  // namespace shardnat::host
