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
constexpr uint8_t kSynAck = packet::tcp::kSyn | packet::tcp::kAck;
const Segments::value_type kServerSynAck{Side::kServer, {.tcp_flags = kSynAck, .ack = 1}};
const Segments::value_type kHandshakeAck{Side::kVm, {.sequence = 1, .ack = 1}};
const Segments::value_type kRequest{Side::kVm, {.sequence = 1, .ack = 1, .payload = "request"}};

RawFlow OpenConnection(OwnershipScenario& sim) {
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(200ms);
  return flow;
}

void SendSegments(OwnershipScenario& sim, RawFlow& flow, const Segments& segments) {
  for (const auto& [sender, segment] : segments) {
    flow.SendPacket(sender, flow.BuildPacket(sender, segment));
    sim.RunFor(500us);
  }
}

// The owner translates `segments`, but confirms none. Returns the copies that the endpoints get.
std::vector<RawPacket> CollectCopies(const Segments& segments) {
  OwnershipScenario sim;
  RawFlow flow = OpenConnection(sim);
  sim.network().DropMessages({.from = {kShardA}, .to = {kAllRouters}});
  SendSegments(sim, flow, segments);
  EXPECT_EQ(sim.traffic().TakeRawPackets().size(), segments.size());
  sim.RunFor(500ms);
  return CollectRawPackets(sim);
}

// Whether the server gets `received` with the handshake ACK's numbers.
bool IsHandshakeAck(const RawPacket& received) {
  const packet::PacketView segment = packet::ParsePacket(received.bytes);
  return !received.vm && !segment.HasTcpFlag(packet::tcp::kRst) && segment.GetTcpSequence() == 1 &&
         segment.GetTcpAck() == 1;
}

int64_t CountHandshakeAckCopies(const Segments& segments) {
  return std::ranges::count_if(CollectCopies(segments), IsHandshakeAck);
}

int64_t CountSynAckCopies(const Segments& segments) {
  return std::ranges::count_if(CollectCopies(segments), [](const RawPacket& received) {
    return packet::ParsePacket(received.bytes).HasTcpFlag(packet::tcp::kSyn);
  });
}

// The handshake's ACK and the request do not reach the owner. The VM sends `next_segment` after the
// router has changed the route, and before the copies arrive. Returns what the server gets.
std::vector<RawPacket> SendDuringReplay(const packet::PacketSpec& next_segment) {
  OwnershipScenario sim({.router_count = 1});
  RawFlow flow = OpenConnection(sim);
  const auto is_copy = [](const Message& message) {
    return !GetTunneledPacket(message.datagram).empty() &&
           tunnel::ReadHeader<tunnel::HopHeader>(message.datagram).value().IsCopy();
  };
  const auto copies = sim.network().HoldMessages({.from = {kAllRouters}, .filter = is_copy});
  sim.network().DropMessages({.from = {kAllRouters}, .to = {kShardA}});
  SendSegments(sim, flow, {kHandshakeAck, kRequest});
  EXPECT_TRUE(sim.WaitForMatch(copies));
  SendSegments(sim, flow, {{Side::kVm, next_segment}});
  sim.network().RemoveRule(copies);
  sim.RunFor(500ms);
  return CollectRawPackets(sim);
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

// The VM would answer with its next sequence number, which no cookie matches.
TEST(HandshakeReplayTest, SynAckIsNotReplayedAfterTheVmsDataOrFin) {
  EXPECT_EQ(CountSynAckCopies({kServerSynAck, kHandshakeAck, kRequest}), 0);
  EXPECT_EQ(CountSynAckCopies({kServerSynAck,
                               kHandshakeAck,
                               {Side::kVm, {.tcp_flags = kFinAck, .sequence = 1, .ack = 1}}}),
            0);
}

// The VM retransmits no empty ACK by itself, and its answer has the handshake ACK's numbers.
TEST(HandshakeReplayTest, SynAckIsReplayedToAVmThatHasSentNoData) {
  EXPECT_EQ(CountSynAckCopies({kServerSynAck, kHandshakeAck}), 1);
}

// A known issue: the server answers a first segment that matches no cookie with a RST.
TEST(HandshakeReplayTest, SecondDataSegmentDoesNotOvertakeTheHandshakeAck) {
  const std::vector<RawPacket> received =
      SendDuringReplay({.sequence = 8, .ack = 1, .payload = "body"});
  ASSERT_EQ(received.size(), 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsHandshakeAck(received.front())), "IsHandshakeAck");
}

// A known issue: the router has selected the copies before it sees the RST.
TEST(HandshakeReplayTest, ConnectionThatItsVmAbortsDuringTheReplayIsNotOpenedAgain) {
  const std::vector<RawPacket> received =
      SendDuringReplay({.tcp_flags = kRstAck, .sequence = 8, .ack = 1});
  ASSERT_FALSE(received.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsHandshakeAck(received.back())), "IsHandshakeAck");
}

// A known issue: the VM's segments show no trace of the server's RST.
TEST(HandshakeReplayTest, ConnectionThatItsServerHasResetIsNotOpenedAgain) {
  const int64_t copy_count = CountHandshakeAckCopies(
      {kRequest, {Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 1}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copy_count, 0), "copy_count");
}

}  // namespace
}  // namespace shardnat::sim
