// Late segments of a tuple's previous connection, which the fast path translates like any other.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;
using packet::tcp::kSyn;

using Segments = std::vector<std::pair<Side, packet::PacketSpec>>;

// Both sides of the first connection have the initial sequence number 0.
void ExpectSecondConnectionSurvives(uint32_t vm_start, const Segments& late_segments) {
  constexpr uint32_t kServerStart = 0x7000'0000;
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const packet::PacketSpec ack{.sequence = vm_start + 1, .ack = kServerStart + 1};
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, {.tcp_flags = kSyn, .sequence = vm_start}));
  ASSERT_TRUE(flow.IsTranslated(
      Side::kServer, {.tcp_flags = kSyn | kAck, .sequence = kServerStart, .ack = vm_start + 1}));
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, ack));

  for (const auto& [sender, segment] : late_segments) flow.ExchangePacket(sender, segment);
  const auto sessions = sim.cluster().ListSessions(sim.GetOwner(OwnershipScenario::kSlice),
                                                   OwnershipScenario::kSlice);
  ASSERT_EQ(sessions.size(), 1);
  EXPECT_EQ(sessions.front().state, "active");
}

TEST(ReusedTupleTest, LateCloseOfThePreviousConnectionClosesNoSession) {
  const std::pair<Side, packet::PacketSpec> ack{Side::kVm, {.sequence = 1, .ack = 1}};
  for (const uint32_t vm_start : {1'000'000U, 50'000'000U, 0xf000'0000U}) {
    SCOPED_TRACE(vm_start);
    for (const Side sender : {Side::kVm, Side::kServer}) {
      ExpectSecondConnectionSurvives(vm_start, {ack, {sender, {.tcp_flags = kRst, .sequence = 1}}});
    }
    ExpectSecondConnectionSurvives(
        vm_start, {ack,
                   {Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1}},
                   {Side::kServer, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 2}},
                   {Side::kVm, {.sequence = 2, .ack = 2}}});
  }
}

// A fast transfer outruns its endpoint's initial sequence numbers, so its late segments look like
// progress of the next connection. The parameters are that connection's initial sequence numbers,
// and the side that has aborted the transfer.
class AbortedTransferTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t, Side>> {};

INSTANTIATE_TEST_SUITE_P(, AbortedTransferTest,
                         testing::Combine(testing::Values(20'000U, 1'000'000U, -1'000'000U),
                                          testing::Values(1'000'000U, -1'000'000U, 0x7000'0000U,
                                                          0x9000'0000U),
                                          testing::Values(Side::kVm, Side::kServer)));

TEST_P(AbortedTransferTest, LateCopiesEndNoIdleSecondConnection) {
  const auto [vm_start, server_start, side] = GetParam();
  Options options;
  options.shard.slice.nat.timeouts.tcp_closed = 1s;
  OwnershipScenario sim(options);
  sim.RunFor(options.shard.replication.confirmation_timeout);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const packet::PacketSpec reset{.tcp_flags = kRst | kAck, .sequence = 1, .ack = 1};
  ASSERT_TRUE(flow.IsTranslated(side, reset));
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, {.tcp_flags = kSyn, .sequence = vm_start}));
  ASSERT_TRUE(flow.IsTranslated(
      Side::kServer, {.tcp_flags = kSyn | kAck, .sequence = server_start, .ack = vm_start + 1}));
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, {.sequence = vm_start + 1, .ack = server_start + 1}));

  const auto send_copy = [&](const packet::PacketSpec& segment) {
    SendCopyBehindHost(sim, Node::Host(0), spec.vm.id, flow.BuildPacket(Side::kVm, segment));
  };
  send_copy({.sequence = 1, .ack = 1});
  side == Side::kVm ? send_copy(reset) : flow.SendPacket(side, flow.BuildPacket(side, reset));
  sim.RunFor(2s);
  CollectRawPackets(sim);
  EXPECT_TRUE(
      flow.IsTranslated(Side::kServer, {.sequence = server_start + 1, .ack = vm_start + 1}));
}

// Copies repeat a whole connection after the handshake of the tuple's next one. The parameters are
// whether it has ended with a RST, and whether a copy of the next SYN follows.
class ReplayedConnectionTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(, ReplayedConnectionTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(ReplayedConnectionTest, EndsNoIdleSecondConnection) {
  constexpr uint32_t kStart = 1'000'000;
  const auto [is_reset, repeats_next_syn] = GetParam();
  Options options;
  options.shard.slice.nat.timeouts.tcp_opening = 2s;
  options.shard.slice.nat.timeouts.tcp_closed = 1s;
  OwnershipScenario sim(options);
  sim.RunFor(options.shard.replication.confirmation_timeout);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const packet::PacketSpec fin{.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1};
  const packet::PacketSpec last_ack{.sequence = 2, .ack = 2};
  const Segments close =
      is_reset ? Segments{{Side::kVm, {.tcp_flags = kRst | kAck, .sequence = 1, .ack = 1}}}
               : Segments{{Side::kVm, fin},
                          {Side::kServer, fin},
                          {Side::kVm, last_ack},
                          {Side::kServer, last_ack}};
  for (const auto& [sender, segment] : close) ASSERT_TRUE(flow.IsTranslated(sender, segment));
  const packet::PacketSpec next_syn{.tcp_flags = kSyn, .sequence = kStart};
  const packet::PacketSpec next_ack{.sequence = kStart + 1, .ack = kStart + 1};
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, next_syn));
  ASSERT_TRUE(flow.IsTranslated(Side::kServer,
                                {.tcp_flags = kSyn | kAck, .sequence = kStart, .ack = kStart + 1}));
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, next_ack));

  Segments copies{{Side::kVm, {.tcp_flags = kSyn}},
                  {Side::kServer, {.tcp_flags = kSyn | kAck, .ack = 1}}};
  copies.insert(copies.end(), close.begin(), close.end());
  if (repeats_next_syn) copies.emplace_back(Side::kVm, next_syn);
  const auto mark_as_copy = [](const Message& message) {
    if (!GetTunneledPacket(message.datagram).empty()) {
      message.datagram[offsetof(tunnel::HopHeader, flags)] |= tunnel::HopHeader::kCopyFlag;
    }
    return false;
  };
  sim.network().DropMessages({.from = {kAllRouters}, .to = {kAllShards}, .filter = mark_as_copy});
  for (const auto& [sender, segment] : copies) {
    const packet::PacketBuffer copy = flow.BuildPacket(sender, segment);
    sender == Side::kVm ? SendCopyBehindHost(sim, Node::Host(0), spec.vm.id, copy)
                        : flow.SendPacket(sender, copy);
    CollectRawPackets(sim);
  }
  sim.network().RemoveAllRules();
  sim.RunFor(4s);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, next_ack));
}

}  // namespace
}  // namespace shardnat::sim
