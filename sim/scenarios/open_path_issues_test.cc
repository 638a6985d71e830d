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

// The greatest number of copies of five delivered segments that a server gets after a router's
// crash. After its third duplicate ACK, a VM's conntrack shortens the connection's timeout to 300
// s.
int64_t CountCopiesOfDeliveredSegments(bool are_acknowledged) {
  int64_t max_copy_count = 0;
  for (const Node router : {Node::Router(0), Node::Router(1)}) {
    Scenario sim;
    FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kTcp}, kSlice);
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    sim.RunFor(200ms);
    sim.network().DropMessages({.from = {router}, .to = {kAllHosts}});  // It confirms nothing.
    for (uint32_t sequence = 1; sequence <= 5; ++sequence) {
      flow.SendPacket(
          Side::kVm, flow.BuildPacket(Side::kVm, {.sequence = sequence, .ack = 1, .payload = "x"}));
    }
    sim.RunFor(500us);
    if (are_acknowledged) {
      flow.SendPacket(Side::kServer, flow.BuildPacket(Side::kServer, {.sequence = 1, .ack = 6}));
      sim.RunFor(500us);
    }
    EXPECT_EQ(sim.traffic().TakeRawPackets().size(), are_acknowledged ? 6 : 5);
    sim.cluster().CrashNode(router);
    sim.RunFor(500ms);
    max_copy_count = std::max(
        max_copy_count,
        std::ranges::count_if(CollectRawPackets(sim), [](const auto& copy) { return !copy.vm; }));
  }
  return max_copy_count;
}

TEST(OpenPathIssuesTest, HostReplaysNoAcknowledgedData) {
  EXPECT_EQ(CountCopiesOfDeliveredSegments(/*are_acknowledged=*/true), 0);
}

TEST(OpenPathIssuesTest, HostReplayCausesFewerThanThreeDuplicateAcks) {
  const int64_t copy_count = CountCopiesOfDeliveredSegments(/*are_acknowledged=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copy_count, 3), "copy_count");
}

}  // namespace
}  // namespace shardnat::sim
