// Replies that arrive while no replica of their slice announces a route.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// The replaced buddy withdraws its route, and the new one has had no lease and so announces none.
TEST(RouteGapTest, ReplyIsHeldIfTheOwnerRestartsDuringTheReplacement) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  const Network::RuleId proposal = sim.HoldStoreWrites(kShardA);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  ASSERT_TRUE(sim.WaitForMatch(proposal));
  sim.cluster().CrashNode(kShardA);
  sim.network().RemoveRule(proposal);
  sim.RunFor(10ms);
  ASSERT_EQ(sim.GetBuddy(kSlice), kShardC);
  const Network::RuleId takeover = sim.HoldStoreWrites(kShardC);
  sim.cluster().StartNode(kShardA);
  sim.RunFor(50ms);

  const size_t first_packet = sim.traffic().packets().size();
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(10ms);
  sim.network().RemoveRule(takeover);
  sim.RunFor(1s);
  EXPECT_LT(sim.GetMaxPacketDelay(first_packet), 100ms);
}

}  // namespace
}  // namespace shardnat::sim
