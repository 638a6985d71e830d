// Known issues. Each test fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "packet/fragmenter.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

TEST(OpenPathIssuesTest, PlannedHandoffKeepsAnIncompleteFragmentedPacket) {
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kUdp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const auto is_delivered = [&](uint16_t ip_id, const std::function<void()>& between_fragments) {
    std::vector<packet::PacketBuffer> fragments;
    packet::SplitIntoFragments(
        flow.BuildPacket(
            Side::kServer,
            {.payload = std::string(2000, 'x'), .ip_id = ip_id, .dont_fragment = false}),
        1400, [&](Bytes bytes) { fragments.emplace_back(bytes.begin(), bytes.end()); });
    flow.SendPacket(Side::kServer, fragments.at(0));
    sim.RunFor(10ms);
    between_fragments();
    sim.RunFor(500ms);
    flow.SendPacket(Side::kServer, fragments.at(1));
    return !CollectRawPackets(sim).empty();
  };
  ASSERT_TRUE(is_delivered(1, [] {}));
  const Node owner = sim.GetOwner(kSlice);
  const bool survives_handoff =
      is_delivered(2, [&] { ASSERT_TRUE(sim.administrator().EvacuateShard(owner).ok()); });
  ASSERT_NE(sim.GetOwner(kSlice), owner);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(survives_handoff), "survives_handoff");
}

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
