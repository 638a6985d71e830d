// Known issues. Each test fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

// A server with SYN cookies would accept the connection again from that copy.
TEST(OpenPathIssuesTest, RouterReplaysNoRequestOfAClosedConnection) {
  constexpr uint8_t kFinAck = packet::tcp::kFin | packet::tcp::kAck;
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const auto send_segment = [&](Side sender, const packet::PacketSpec& segment) {
    flow.SendPacket(sender, flow.BuildPacket(sender, segment));
    sim.RunFor(500us);
  };
  // The owner translates every segment, but confirms none.
  sim.network().DropMessages({.from = {sim.GetOwner(kSlice)}, .to = {kAllRouters}});
  send_segment(Side::kVm, {.sequence = 1, .ack = 1, .payload = "request"});
  send_segment(Side::kVm, {.tcp_flags = kFinAck, .sequence = 8, .ack = 1});
  send_segment(Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 9});
  send_segment(Side::kVm, {.sequence = 9, .ack = 2});
  ASSERT_EQ(sim.traffic().TakeRawPackets().size(), 4);

  sim.RunFor(500ms);
  const bool repeats_request = std::ranges::any_of(CollectRawPackets(sim), [](const auto& copy) {
    return !copy.vm && packet::ParsePacket(copy.bytes).GetTcpSequenceEnd() == 8;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(repeats_request), "repeats_request");
}

}  // namespace
}  // namespace shardnat::sim
