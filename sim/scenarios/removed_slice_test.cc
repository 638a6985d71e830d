// Packets that are in transit to a slice when it is removed.

#include "sim/scenarios/ownership_scenario.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

TEST(RemovedSliceTest, FirstPacketThatArrivesAfterTheRemovalIsAdmittedElsewhere) {
  Options options;
  options.map_delay = 10s;
  OwnershipScenario sim(options);
  const FlowSpec spec = sim.MakeFlowSpec(packet::Protocol::kUdp);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(2s);
  const Network::RuleId transit = sim.network().HoldMessages(
      {.from = {kAllRouters}, .to = {kAllShards}, .filter = [](const Message& message) {
         return ContainsFrame(message.datagram, FrameType::kOutbound);
       }});
  const Flow& flow = sim.traffic().OpenFlow(spec);
  ASSERT_TRUE(sim.WaitForMatch(transit));
  ASSERT_TRUE(sim.administrator().RemoveShard(kShardA).ok());
  sim.RunFor(1ms);
  sim.network().RemoveRule(transit);
  sim.RunFor(100ms);
  EXPECT_TRUE(flow.is_established);
}

}  // namespace
}  // namespace shardnat::sim
