// A buddy without a path to the owner's table translates, and holds first packets.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

// The parameter is whether the owner restarts, so that its link is up although its table is gone.
class BuddyHoldTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(CrashOrRestart, BuddyHoldTest, testing::Bool());

TEST_P(BuddyHoldTest, HoldsFirstPacketsUntilItsSwapApplies) {
  OwnershipScenario sim;
  sim.ConnectFlows(1);
  const Flow& flow = sim.traffic().flows().front();
  const Network::RuleId held_swap = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  if (GetParam()) sim.cluster().StartNode(kShardA);
  sim.RunFor(1s);

  for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
  const Flow& new_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(500ms);
  EXPECT_EQ(flow.undelivered_count, 0);
  EXPECT_EQ(new_flow.server_receive_count, 0);
  EXPECT_GE(sim.cluster().GetCounter(kShardB, "shard.frames_held"), 1);

  sim.network().RemoveRule(held_swap);
  sim.RunFor(100ms);
  EXPECT_TRUE(new_flow.is_established);
}

TEST(BuddyCopyTest, CopyReachesARunningOwnerThatIsCutFromAllShards) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const Network::RuleId false_alarm = sim.CutLinks({kShardA}, {kAllRouters});
  sim.CutLinks({kShardA}, {kAllShards});
  // A segment with IP options needs the owner's worker.
  flow.SendPacket(Side::kVm,
                  flow.BuildPacket(Side::kVm, {.sequence = 1, .ack = 1, .ip_options = {1}}));
  sim.RunFor(20ms);
  ASSERT_GE(sim.cluster().GetCounter(kShardB, "shard.frames_held"), 1);
  sim.network().RemoveRule(false_alarm);
  sim.RunFor(400ms);
  ASSERT_EQ(sim.GetOwner(OwnershipScenario::kSlice), kShardA);
  EXPECT_EQ(CollectRawPackets(sim).size(), 1);
}

}  // namespace
}  // namespace shardnat::sim
