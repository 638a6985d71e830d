// The last activity report of a replaced buddy.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

TEST(LastReportTest, ReportOfAnEarlierTableHidesNoPacket) {
  Options options;
  options.shard.slice.nat.timeouts.udp = 20s;
  options.shard.slice.nat.outage_extension = 0s;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.RunFor(5s);

  // B becomes the buddy again while it still has its first table, and gets no request.
  ASSERT_TRUE(sim.administrator().DrainShard(kShardB).ok());
  sim.RunFor(50ms);
  ASSERT_NE(sim.GetBuddy(kSlice), kShardB);
  const Network::RuleId requests = sim.HoldFrames(kShardA, kShardB, FrameType::kActivity);
  ASSERT_TRUE(sim.administrator().UndrainShard(kShardB).ok());
  ASSERT_TRUE(sim.RunUntil(
      [&] { return sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate; }, 300ms));

  // B translates a reply, and does not learn of its replacement before it answers.
  const Network::RuleId detour = sim.CutLinks({kShardA}, {kAllRouters});
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kServer));
  sim.network().RemoveRule(detour);
  sim.HoldWatch(kShardB);
  sim.HoldFrames(kShardA, kShardB, FrameType::kReplication);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardB).ok());
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) != kShardB; }, 300ms));
  sim.RunFor(1ms);
  sim.network().RemoveRule(requests);
  sim.RunFor(10ms);
  sim.network().RemoveAllRules();

  sim.RunFor(19s);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
}

}  // namespace
}  // namespace shardnat::sim
