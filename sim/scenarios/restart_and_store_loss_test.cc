// Shards' processes restart while etcd is down, and etcd then returns without its data.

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

}  // namespace
}  // namespace shardnat::sim
