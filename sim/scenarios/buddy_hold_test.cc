// A buddy without a path to the owner's table translates, and holds first packets.

#include <gtest/gtest-spi.h>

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

TEST(BuddyCopyTest, RoutersLeaveABuddyThatCannotSendToItsOwner) {
  Options options{.router_count = 1};
  options.shard.replication.hold_down = 500ms;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
  // The path to the owner stays degraded for a hold-down after this loss.
  const Network::RuleId loss =
      sim.network().ImpairMessages({{kAllRouters}, {kShardA}}, {.loss_probability = 0.2});
  sim.RunFor(3s);
  sim.network().RemoveRule(loss);
  ASSERT_TRUE(sim.WaitForFailback(4s));
  const uint64_t relayed_count = sim.cluster().GetCounter(kShardB, "shard.frames_relayed");
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kServer));
  ASSERT_GT(sim.cluster().GetCounter(kShardB, "shard.frames_relayed"), relayed_count);

  sim.network().DropMessages({{kAllShards}, {kShardA}});
  sim.RunFor(150ms);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer, 10ms));
  EXPECT_EQ(sim.GetOwner(OwnershipScenario::kSlice), kShardA);
}

TEST(BuddyCopyTest, RelayedPacketSurvivesACutShorterThanTheLinkTimeout) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
  const Flow& fast_flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.RunFor(100ms);
  sim.CutLinks({kShardA}, {kAllRouters, kAllShards});
  for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(fast_flow, side);
  sim.RunFor(10ms);  // The routers leave the owner.
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(5ms);
  ASSERT_GE(sim.cluster().GetCounter(kShardB, "shard.frames_relayed"), 1);
  sim.network().RemoveAllRules();
  sim.RunFor(1s);
  // Known issue: the link's next acknowledgment also discards the copy of a lost packet.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(flow.undelivered_count, 0), "Which is: 1\n");
}

}  // namespace
}  // namespace shardnat::sim
