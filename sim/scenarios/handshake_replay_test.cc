// A server with SYN cookies accepts a connection from each segment with the handshake ACK's numbers
// for which it has no socket. See journal/bug-replayed-handshake-ack.md.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using Segments = std::vector<std::pair<Side, packet::PacketSpec>>;

constexpr uint8_t kFinAck = packet::tcp::kFin | packet::tcp::kAck;
constexpr uint8_t kRstAck = packet::tcp::kRst | packet::tcp::kAck;
const Segments::value_type kHandshakeAck{Side::kVm, {.sequence = 1, .ack = 1}};
const Segments::value_type kRequest{Side::kVm, {.sequence = 1, .ack = 1, .payload = "request"}};

// The owner translates `segments`, but confirms none. Returns the number of copies that the server
// gets with the handshake ACK's numbers.
int64_t CountHandshakeAckCopies(const Segments& segments) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(200ms);
  sim.network().DropMessages({.from = {kShardA}, .to = {kAllRouters}});
  for (const auto& [sender, segment] : segments) {
    flow.SendPacket(sender, flow.BuildPacket(sender, segment));
    sim.RunFor(500us);
  }
  EXPECT_EQ(sim.traffic().TakeRawPackets().size(), segments.size());
  sim.RunFor(500ms);
  return std::ranges::count_if(CollectRawPackets(sim), [](const RawPacket& received) {
    const packet::PacketView segment = packet::ParsePacket(received.bytes);
    return !received.vm && !segment.HasTcpFlag(packet::tcp::kRst) &&
           segment.GetTcpSequence() == 1 && segment.GetTcpAck() == 1;
  });
}

TEST(HandshakeReplayTest, ClosedConnectionIsNotOpenedAgain) {
  EXPECT_EQ(
      CountHandshakeAckCopies({kHandshakeAck,
                               kRequest,
                               {Side::kVm, {.tcp_flags = kFinAck, .sequence = 8, .ack = 1}},
                               {Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 9}},
                               {Side::kVm, {.sequence = 9, .ack = 2}}}),
      0);
}

TEST(HandshakeReplayTest, ClosedConnectionWithoutDataIsNotOpenedAgain) {
  EXPECT_EQ(
      CountHandshakeAckCopies({kHandshakeAck,
                               {Side::kVm, {.tcp_flags = kFinAck, .sequence = 1, .ack = 1}},
                               {Side::kServer, {.tcp_flags = kFinAck, .sequence = 1, .ack = 2}},
                               {Side::kVm, {.sequence = 2, .ack = 2}}}),
      0);
}

TEST(HandshakeReplayTest, ConnectionThatItsVmHasAbortedIsNotOpenedAgain) {
  EXPECT_EQ(CountHandshakeAckCopies(
                {kHandshakeAck, {Side::kVm, {.tcp_flags = kRstAck, .sequence = 1, .ack = 1}}}),
            0);
  EXPECT_EQ(
      CountHandshakeAckCopies(
          {kHandshakeAck, kRequest, {Side::kVm, {.tcp_flags = kRstAck, .sequence = 8, .ack = 1}}}),
      0);
}

// Without that ACK, the server would answer the FIN with a RST.
TEST(HandshakeReplayTest, AckIsReplayedUnlessTheServerHasAnswered) {
  EXPECT_EQ(
      CountHandshakeAckCopies(
          {kHandshakeAck, kRequest, {Side::kVm, {.tcp_flags = kFinAck, .sequence = 8, .ack = 1}}}),
      2);
}

// A known issue: the VM's segments show no trace of the server's RST.
TEST(HandshakeReplayTest, ConnectionThatItsServerHasResetIsNotOpenedAgain) {
  const int64_t copy_count = CountHandshakeAckCopies(
      {kRequest, {Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 1}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copy_count, 0), "copy_count");
}

}  // namespace
}  // namespace shardnat::sim
