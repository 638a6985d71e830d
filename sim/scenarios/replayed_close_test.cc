// The close of a tuple's previous connection reaches the owner after the next connection's SYN,
// as it does when a router replays what the buddy has translated.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kSyn;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

TEST(ReplayedCloseTest, CopyOfTheNextSynDeletesNoSession) {
  const packet::PacketSpec syn{.tcp_flags = kSyn, .sequence = 50'000'000};
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(12s);
  ASSERT_TRUE(flow.IsTranslated(Side::kVm, syn));
  flow.ExchangePacket(Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 2});
  flow.ExchangePacket(Side::kVm, {.sequence = 2, .ack = 2});

  // A new session would be on another slice, so the server would see a second endpoint.
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(100ms);
  const std::vector<RawPacket> received = flow.ExchangePacket(Side::kVm, syn);
  ASSERT_EQ(received.size(), 1);
  EXPECT_EQ(packet::ParsePacket(received[0].bytes).flow_source, flow.GetPublicEndpoint());
  for (const Node shard : {kShardA, kShardB}) {
    EXPECT_EQ(sim.cluster().ListSessions(shard, kSlice).size(), 1);
  }
  EXPECT_TRUE(
      flow.IsTranslated(Side::kServer, {.tcp_flags = kSyn | kAck, .ack = syn.sequence + 1}));
}

// Repeats a connection that the server has reset and the handshake of the next one as two routers
// would: first all outbound segments and then all inbound ones. `cut` outlasts the closed timeout.
bool HasSessionAfterReplay(bool includes_reset, const std::optional<Selector>& cut) {
  constexpr uint32_t kVmSequence = 50'000'000;
  constexpr uint32_t kServerSequence = 900'000'000;
  using Spec = packet::PacketSpec;
  const Spec reset{.tcp_flags = packet::tcp::kRst | kAck, .sequence = 1, .ack = 1};
  const Spec syn{.tcp_flags = kSyn, .sequence = kVmSequence};
  const Spec syn_ack{.tcp_flags = kSyn | kAck, .sequence = kServerSequence, .ack = kVmSequence + 1};
  const Spec ack{.sequence = kVmSequence + 1, .ack = kServerSequence + 1};
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, reset));
  const std::vector<RawPacket> received = flow.ExchangePacket(Side::kVm, syn);
  EXPECT_EQ(packet::ParsePacket(received.at(0).bytes).flow_source, flow.GetPublicEndpoint());
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, syn_ack));
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, ack));

  for (const Spec& copy : {Spec{.tcp_flags = kSyn}, Spec{.sequence = 1, .ack = 1}, syn, ack}) {
    SendCopyBehindHost(sim, Node::Host(0), spec.vm.id, flow.BuildPacket(Side::kVm, copy));
  }
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kSyn | kAck, .ack = 1});
  if (includes_reset) flow.ExchangePacket(Side::kServer, reset);
  flow.ExchangePacket(Side::kServer, syn_ack);
  if (cut) sim.network().DropMessages(*cut);
  sim.RunFor(sim.cluster().options().shard.slice.nat.timeouts.tcp_closed + 3s);
  sim.network().RemoveAllRules();
  sim.RunFor(5s);
  return !sim.cluster().ListSessions(sim.GetOwner(kSlice), kSlice).empty();
}

TEST(ReplayedCloseTest, ReplayedResetDeletesNoSessionDuringAPartition) {
  EXPECT_TRUE(HasSessionAfterReplay(/*includes_reset=*/true, /*cut=*/std::nullopt));
  const Selector host_cut{.from = {kAllHosts}, .to = {kAllShards, kAllRouters}, .both_ways = true};
  const Selector shard_cut{.from = {kAllShards}, .to = {kAllShards, kStore}, .both_ways = true};
  for (const Selector& cut : {host_cut, shard_cut}) {
    EXPECT_TRUE(HasSessionAfterReplay(/*includes_reset=*/false, cut));
    EXPECT_TRUE(HasSessionAfterReplay(/*includes_reset=*/true, cut));
  }
}

}  // namespace
}  // namespace shardnat::sim
