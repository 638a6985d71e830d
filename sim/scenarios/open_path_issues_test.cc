// Known issues. Each test with an expected failure fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

// Whether the server gets a copy of the request of a connection that has ended with two FINs, or
// with the server's RST. With SYN cookies it would accept the connection again from that copy.
bool IsRequestReplayed(bool is_reset_by_server) {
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
  if (is_reset_by_server) {
    send_segment(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 1});
  } else {
    send_segment(Side::kVm, {.tcp_flags = kFinAck, .sequence = 8, .ack = 1});
    send_segment(Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 9});
    send_segment(Side::kVm, {.sequence = 9, .ack = 2});
  }
  EXPECT_EQ(sim.traffic().TakeRawPackets().size(), is_reset_by_server ? 2 : 4);

  sim.RunFor(500ms);
  return std::ranges::any_of(CollectRawPackets(sim), [](const auto& copy) {
    return !copy.vm && packet::ParsePacket(copy.bytes).GetTcpSequenceEnd() == 8;
  });
}

TEST(OpenPathIssuesTest, RouterReplaysNoRequestOfAClosedConnection) {
  EXPECT_FALSE(IsRequestReplayed(/*is_reset_by_server=*/false));
}

TEST(OpenPathIssuesTest, RouterReplaysNoRequestThatTheServerHasReset) {
  const bool repeats_request = IsRequestReplayed(/*is_reset_by_server=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(repeats_request), "repeats_request");
}

}  // namespace
}  // namespace shardnat::sim
