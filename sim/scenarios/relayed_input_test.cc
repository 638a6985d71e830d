// Input that reaches a slice through its buddy, because a router's path is in its hold-down.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// Makes router 0's path to `shard` lossy, and returns after the loss has ended.
void StartHoldDown(OwnershipScenario& sim, Node shard, const Flow& flow) {
  const Network::RuleId rule = sim.network().ImpairMessages(
      {.from = {Node::Router(0)}, .to = {shard}}, {.loss_probability = 0.1});
  for (int count = 0; count < 3800; ++count) {
    if (count == 1100) sim.network().RemoveRule(rule);
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(1ms);
  }
}

TEST(RelayedInputTest, CopyForACrashedOwnerGoesToTheBuddyInItsHoldDown) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  StartHoldDown(sim, kShardB, sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1)}, SliceId{1})));
  sim.cluster().CrashNode(kShardA);
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(1s);
  EXPECT_EQ(flow.undelivered_count, 0);
}

TEST(RelayedInputTest, ReplacedBuddyReplaysThroughARouter) {
  OwnershipScenario sim;
  StartHoldDown(sim, kShardA, sim.ConnectFlow(sim.MakeFlowSpec()));
  const Flow& ping = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
  sim.CutLinks({kShardB}, {kAllShards});
  sim.traffic().SendPacket(ping, Side::kServer);
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(1s);
  EXPECT_EQ(sim.GetOwner(sim.kSlice), kShardA);
  EXPECT_GE(sim.cluster().GetCounter(kShardB, "shard.frames_replayed"), 1);
  EXPECT_TRUE(flow.is_established);
  EXPECT_EQ(ping.undelivered_count, 0);
}

}  // namespace
}  // namespace shardnat::sim
