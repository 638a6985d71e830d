// Shards restart or are cut off while etcd is down, and etcd then returns without its data.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

TEST(RestartAndStoreLossTest, RestartedShardsWriteEveryRecordBack) {
  OwnershipScenario sim;
  sim.administrator().SetTenantSettings(TenantId{2}, {.session_cap = 7});
  sim.ConnectFlows(20);
  const store::ClusterStatePointer lost = sim.store().state();
  sim.IsolateFromStore({kAllShards});
  for (const Node shard : {kShardA, kShardB, kShardC, kShardD}) {
    sim.cluster().RestartProcess(shard);
    sim.RunFor(1s);
  }
  sim.store().RestoreBackup({});
  sim.network().RemoveAllRules();
  sim.RunFor(3s);

  const store::ClusterState& state = *sim.store().state();
  ASSERT_EQ(placement::GetVersion(state.map), lost->map->version());
  store::VisitTablePairs(*lost, state, [](const auto& lost_table, const auto& table) {
    EXPECT_GE(table.size(), lost_table.size());
  });
  EXPECT_TRUE(sim.WaitUntilHealthy());
  sim.ConnectFlows(20);
  sim.AuditAllFlows();
}

TEST(RestartAndStoreLossTest, RebootedOwnerIsAWitnessOfItsTakeover) {
  OwnershipScenario sim({.shard_count = 3});
  sim.ConnectFlows(20);
  sim.cluster().CrashNode(kShardC);
  sim.RunFor(3s);
  sim.IsolateFromStore({kAllShards});
  sim.cluster().CrashNode(kShardA);
  sim.store().RestoreBackup({});
  sim.network().RemoveAllRules();
  sim.RunFor(3s);
  ASSERT_EQ(sim.GetOwner(sim.kSlice), kShardA);

  sim.cluster().StartNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  sim.RunFor(1s);
  sim.AuditAllFlows();
}

// B and C are cut off before D replaces B. Only they reach the restored store. A known issue.
TEST(RestartAndStoreLossTest, OutdatedWitnessAllowsNoTakeover) {
  OwnershipScenario sim({.shard_count = 5});
  const store::MemoryStore backup = sim.store().TakeBackup();
  const std::vector<Node> current_shards = {kShardA, kShardD, Node::Shard(4)};
  const auto cut_outdated_shards = [&] {
    for (const Node shard : current_shards) sim.CutLinks({kShardB, kShardC}, {shard});
  };
  cut_outdated_shards();
  sim.IsolateFromStore({kShardB, kShardC});
  const auto is_replaced = [&] { return sim.GetBuddy(sim.kSlice) != kShardB; };
  ASSERT_TRUE(sim.RunUntil(is_replaced, 5s));
  sim.RunFor(1s);

  sim.network().RemoveAllRules();
  cut_outdated_shards();
  for (const Node shard : current_shards) sim.IsolateFromStore({shard});
  sim.replica_checker().StartStoreRepair();
  sim.store().RestoreBackup(backup);
  const bool has_taken_over = sim.RunUntil([&] { return sim.GetOwner(sim.kSlice) == kShardB; }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_taken_over), "has_taken_over");
}

}  // namespace
}  // namespace shardnat::sim
