// Cuts of some of the ECMP paths from a shard to a host. The source port selects the path.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};
constexpr Node kShard = Node::Shard(0);
// A TCP sender with the minimum timeout retransmits after 0.2, 0.6, 1.4 and just over 3 s.
constexpr Duration kLastTimelyRetransmission = 1400ms;

// Cuts `cut_count` of 16 ECMP paths from a shard to a host. Returns the longest time until the last
// lost reply, over the positions of those paths.
Duration MeasureEcmpOutage(int cut_count) {
  constexpr int kPathCount = 16;
  constexpr Duration kReplyInterval = 50ms;
  Duration max_outage{};
  for (int offset = 0; offset < kPathCount; ++offset) {
    Scenario sim({.host_count = 3});
    for (int index = 0; index < 4 * kPathCount; ++index) {
      sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1, 0), packet::Protocol::kUdp}, kSlice));
    }
    const auto send_replies = [&](Duration duration) {
      for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(kReplyInterval)) {
        for (const Flow& flow : sim.traffic().flows())
          sim.traffic().SendPacket(flow, Side::kServer);
      }
    };
    const auto is_cut = [&](const Message& message) {
      return (message.source_port + offset) % kPathCount < cut_count;
    };
    send_replies(500ms);
    const Time cut_time = sim.now();
    sim.network().DropMessages({.from = {kShard}, .to = {Node::Host(0)}, .filter = is_cut});
    send_replies(5s);
    for (const SentPacket& packet : sim.traffic().packets()) {
      if (packet.delivery_time != kNever) continue;
      max_outage = std::max(max_outage, packet.send_time + kReplyInterval - cut_time);
    }
  }
  EXPECT_GT(max_outage, 0s);
  testing::Test::RecordProperty("outage", FormatDuration(max_outage));
  return max_outage;
}

TEST(EcmpPathTest, TcpRepliesResumeInTimeIfThreeQuartersOfThePathsAreCut) {
  EXPECT_LT(MeasureEcmpOutage(/*cut_count=*/12), kLastTimelyRetransmission);
}

TEST(EcmpPathTest, TcpRepliesResumeInTimeIfOnePathIsCut) {
  EXPECT_LT(MeasureEcmpOutage(/*cut_count=*/1), kLastTimelyRetransmission);
}

}  // namespace
}  // namespace shardnat::sim
