// What becomes of the packets that have waited for a slice's next buddy or owner.

#include "sim/delivery_checker.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// The owner has no buddy until the returned rule is removed.
Network::RuleId LoseBuddy(OwnershipScenario& sim) {
  const Network::RuleId hold = sim.HoldStoreWrites(sim.GetOwner(sim.kSlice));
  sim.cluster().CrashNode(sim.GetBuddy(sim.kSlice));
  sim.RunFor(500ms);
  return hold;
}

TEST(LongWaitTest, FlowWhoseNewTagHasWaitedNeedsNoBuddyOnceItIsTranslated) {
  for (const packet::Protocol protocol : {packet::Protocol::kUdp, packet::Protocol::kIcmp}) {
    OwnershipScenario sim({.shard_count = 5});
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(protocol));
    sim.cluster().CrashNode(Node::Host(0));  // The flow's next entry has another tag.
    sim.cluster().StartNode(Node::Host(0));
    sim.RunFor(1s);

    const Network::RuleId hold = LoseBuddy(sim);
    ASSERT_FALSE(sim.ProbeFlow(flow, Side::kVm, 100ms));
    sim.network().RemoveRule(hold);
    ASSERT_TRUE(sim.RunUntil([&] { return flow.undelivered_count == 0; }, 700ms));
    ASSERT_TRUE(sim.WaitUntilHealthy());

    LoseBuddy(sim);
    EXPECT_TRUE(sim.AuditFlow(flow)) << ToString(flow);
  }
}

TEST(LongWaitTest, FirstPacketIsDeliveredOrRefusedWithAnyMaxPacketAge) {
  for (const Duration max_packet_age : {400ms, 900ms, 2000ms}) {
    for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
      SCOPED_TRACE(FormatDuration(max_packet_age) + " " + std::string(GetName(protocol)));
      Options options;
      options.shard.link.max_packet_age = max_packet_age;
      OwnershipScenario sim(options);
      const Network::RuleId hold = LoseBuddy(sim);
      for (int index = 0; index < 100; ++index) {
        sim.traffic().OpenFlow(sim.MakeFlowSpec(protocol));
        sim.RunFor(10ms);
      }
      sim.network().RemoveRule(hold);
      sim.RunFor(1s);

      const uint64_t lost_count = CountUndeliveredFirstPackets(sim.traffic());
      EXPECT_GT(lost_count, 0);
      EXPECT_LT(lost_count, 100);
      EXPECT_EQ(SumRefusals(sim.cluster().GetCounters(kAllShards)), lost_count);
    }
  }
}

TEST(LongWaitTest, HandoffRefusesTheFirstPacketsThatAreTooOldForTheNextOwner) {
  Options options{.fast_path_session_capacity = 4};
  options.shard.link.max_packet_age = 400ms;
  OwnershipScenario sim(options);
  sim.ConnectFlows(4);
  for (int index = 0; index < 80; ++index) {
    sim.traffic().OpenFlow(sim.MakeFlowSpec());
    sim.RunFor(10ms);
  }
  AbortOnError(sim.administrator().EvacuateShard(kShardA));
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner, 100ms));
  sim.RunFor(1s);
  EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()), 80);
  EXPECT_EQ(SumRefusals(sim.cluster().GetCounters(kAllShards)), 80);
}

}  // namespace
}  // namespace shardnat::sim
