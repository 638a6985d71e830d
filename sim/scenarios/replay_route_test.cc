// The route of a router's copies.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

TEST(ReplayRouteTest, CopyAvoidsARouterThatHasNotNoticedTheCrash) {
  for (const int router : {0, 1}) {
    SCOPED_TRACE(router);
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
    // The path to the buddy stays degraded for a hold-down after this loss.
    const Network::RuleId loss = sim.network().ImpairMessages({{Node::Router(router)}, {kShardB}},
                                                              {.loss_probability = 0.2});
    sim.RunFor(3s);
    sim.network().RemoveRule(loss);
    sim.RunFor(1s);
    ASSERT_EQ(sim.GetBuddy(OwnershipScenario::kSlice), kShardB);
    sim.cluster().CrashNode(kShardA);
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
  }
}

}  // namespace
}  // namespace shardnat::sim
