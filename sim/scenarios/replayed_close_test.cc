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

}  // namespace
}  // namespace shardnat::sim
