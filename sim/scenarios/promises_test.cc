// The simplest case of each promise.

#include "sim/scenarios/scenario.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice{0};

TEST(PromisesTest, EveryProtocolSurvivesACrashAndFailback) {
  Scenario sim;
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    ASSERT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(), protocol}, kSlice)).is_established);
  }
  const Node owner = sim.GetOwner(kSlice);

  sim.cluster().CrashNode(owner);
  for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
  ASSERT_TRUE(sim.WaitUntilHealthy(1s));
  EXPECT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, kSlice)).is_established);

  sim.cluster().StartNode(owner);
  ASSERT_TRUE(sim.WaitForFailback());
  for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
}

TEST(PromisesTest, DrainKeepsOldFlowsAndSendsNewOnesElsewhere) {
  Scenario sim({.map_delay = 10s});
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  const Flow& old_flow = sim.ConnectFlow(spec);
  const Node shard = sim.GetOwner(kSlice);
  const auto is_drained = [&] { return store::IsDrained(*sim.store().state(), shard.ToShardId()); };

  ASSERT_TRUE(sim.administrator().DrainShard(shard).ok());
  sim.RunFor(10ms);
  const Flow& new_flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(new_flow.is_established);
  EXPECT_NE(sim.GetSlice(new_flow).id, kSlice);

  EXPECT_FALSE(sim.RunUntil(is_drained, 15s));
  EXPECT_TRUE(sim.AuditFlow(old_flow));
  sim.traffic().CloseFlow(old_flow, Side::kVm);
  EXPECT_TRUE(sim.RunUntil(is_drained, 15s));
}

TEST(PromisesTest, ShardWithoutBuddyRefusesAndCountsNewFlows) {
  Scenario sim(MakeShortLeaseOptions());
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  const Flow& old_flow = sim.ConnectFlow(spec);
  const Node owner = sim.GetOwner(kSlice);

  sim.CutLinks({owner}, {kAllShards});
  EXPECT_EQ(sim.ConnectFlow(spec).server_receive_count, 0);
  EXPECT_EQ(sim.ConnectFlow(spec).server_receive_count, 0);
  EXPECT_EQ(sim.cluster().GetCounter(owner, "shard.refused.buddy_unreachable"), 2);
  sim.RunFor(2 * sim.cluster().options().shard.replication.lease);
  EXPECT_TRUE(sim.AuditFlow(old_flow));
}

TEST(PromisesTest, FlowAboveTheCapIsRefusedAlsoAfterACrash) {
  constexpr int kCap = 10;
  Scenario sim;
  const Vm vm = sim.GetVm();
  sim.administrator().SetTenantSettings(vm.tenant, {.session_cap = kCap});
  sim.RunFor(100ms);
  for (int index = 0; index < kCap; ++index) {
    ASSERT_TRUE(
        sim.ConnectFlow({.vm = vm, .remote = {GetServerAddress(index), 443}}).is_established);
  }
  EXPECT_EQ(sim.ConnectFlow({vm}).refusal_count, 1);

  sim.cluster().CrashNode(sim.GetOwner(sim.GetHomeSlice({vm})));
  ASSERT_TRUE(sim.WaitUntilHealthy());
  EXPECT_EQ(sim.ConnectFlow({vm}).refusal_count, 1);
  EXPECT_TRUE(sim.ConnectFlow({sim.GetVm(2)}).is_established);
}

}  // namespace
}  // namespace shardnat::sim
