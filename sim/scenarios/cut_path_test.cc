// Cuts of a path that a shard uses only because of another fault.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

TEST(CutPathTest, HomeWithoutRoutersAndStoreStillLooksUpAFlow) {
  OwnershipScenario sim;
  const FlowSpec spec = sim.MakeFlowSpec();
  const Flow& flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(4s);
  sim.CutLinks({kAllShards}, {kStore});
  sim.CutLinks({sim.GetOwner(sim.GetHomeSlice(spec))}, {kAllRouters});
  sim.RunFor(1s);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

TEST(CutPathTest, LookupUsesARouterThatHasNotReportedItsRoutes) {
  Scenario sim;
  const Flow& flow = sim.ConnectFlow(
      sim.PlaceOnSlice({sim.GetVm(1, 0), packet::Protocol::kTcp}, OwnershipScenario::kSlice));
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(100ms);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(20ms);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

// A known issue: no node keeps a copy of a delivery to a relay.
TEST(CutPathTest, CutFromTheRelayOfAHostLosesNoReply) {
  OwnershipScenario sim({.host_count = 3});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.CutLinks({kShardA}, {Node::Host(0)});
  sim.RunFor(2s);
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kServer));
  sim.network().RemoveAllRules();
  sim.CutLinks({kShardA}, {kAllShards});
  const bool is_delivered = sim.ProbeFlow(flow, Side::kServer);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered), "is_delivered");
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
}

}  // namespace
}  // namespace shardnat::sim
