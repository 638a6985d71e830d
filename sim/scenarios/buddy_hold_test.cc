// A buddy without a path to the owner's table neither translates nor relays, and loses nothing.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// The parameter is whether the owner restarts, so that its link is up although its table is gone.
class BuddyHoldTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(CrashOrRestart, BuddyHoldTest, testing::Bool());

TEST_P(BuddyHoldTest, HoldsPacketsUntilItsSwapApplies) {
  OwnershipScenario sim;
  sim.ConnectFlows(1);
  const Flow& flow = sim.traffic().flows().front();
  const Network::RuleId held_swap = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  if (GetParam()) sim.cluster().StartNode(kShardA);
  sim.RunFor(1s);  // Far longer than a submitted swap alone makes the buddy hold packets.

  for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
  sim.RunFor(500ms);
  EXPECT_EQ(flow.undelivered_count, 2);
  EXPECT_GE(sim.cluster().GetCounter(kShardB, "shard.frames_held"), 2);
  EXPECT_EQ(sim.cluster().GetCounter(kShardB, "shard.frames_relayed"), 0);

  sim.network().RemoveRule(held_swap);
  sim.RunFor(100ms);
  EXPECT_EQ(flow.undelivered_count, 0);
}

}  // namespace
}  // namespace shardnat::sim
