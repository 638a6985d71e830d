// Shards restart or are cut off while etcd is down, and etcd then returns without its data.

#include <gtest/gtest-spi.h>

#include "replication/restore_barrier.h"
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

// B stops and is replaced. After the restore it starts first, together with the rebooted C.
class OutdatedShardTest : public testing::Test {
 protected:
  OutdatedShardTest() {
    const store::MemoryStore backup = sim_.store().TakeBackup();
    sim_.IsolateFromStore({kShardB});
    sim_.cluster().PauseNode(kShardB);
    sim_.RunFor(3s);
    sim_.ConnectFlows(20);
    sim_.cluster().CrashNode(kShardC);
    sim_.RunFor(3s);
    sim_.network().RemoveAllRules();
    sim_.CutLinks({kAllShards}, {kStore});
    for (const Node shard : kCurrentShards) sim_.cluster().PauseNode(shard);
    sim_.cluster().RestartProcess(kShardB);
    sim_.cluster().PauseNode(kShardB);
    sim_.RunFor(3s);
    sim_.replica_checker().StartStoreRepair();
    sim_.store().RestoreBackup(backup);
    sim_.network().RemoveAllRules();
    sim_.cluster().StartNode(kShardC);
    sim_.cluster().RestartProcess(kShardB);
  }

  bool HasChangedASlice() {
    const store::ReplicaId rebooted{
        kShardC.ToShardId(),
        sim_.store().state()->registrations.Find(kShardC.ToShardId())->incarnation};
    const auto& slices = sim_.store().state()->slices;
    return std::any_of(slices.begin(), slices.end(), [&](const auto& entry) {
      return entry.second.owner.shard == kShardB.ToShardId() && entry.second.buddy == rebooted;
    });
  }

  static constexpr std::array kCurrentShards = {kShardA, kShardD, Node::Shard(4)};

  OwnershipScenario sim_{{.shard_count = 5}};
};

TEST_F(OutdatedShardTest, WaitsForTheCurrentShards) {
  EXPECT_FALSE(sim_.RunUntil([&] { return HasChangedASlice(); }, 10s));
  for (const Node shard : kCurrentShards) sim_.cluster().RestartProcess(shard);
  ASSERT_TRUE(sim_.WaitUntilHealthy());
  sim_.replica_checker().FinishStoreRepair(*sim_.store().state());
  sim_.AuditAllFlows();
}

// The owner's machine is lost together with the store, and `other_lost_shards` too.
Duration MeasureTakeoverAfterARestore(const std::vector<Node>& other_lost_shards) {
  OwnershipScenario sim({.shard_count = 5});
  sim.ConnectFlows(20);
  const store::MemoryStore backup = sim.store().TakeBackup();
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().CrashNode(kShardA);
  for (const Node shard : other_lost_shards) sim.cluster().CrashNode(shard);
  sim.cluster().RestartProcess(kShardB);
  sim.RunFor(1s);
  sim.store().RestoreBackup(backup);
  sim.network().RemoveAllRules();
  const Time restore_time = sim.now();
  EXPECT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner, 70s));
  const Duration duration = sim.now() - restore_time;
  sim.RunFor(3s);
  sim.AuditAllFlows();
  return duration;
}

TEST(RestartAndStoreLossTest, RestartedBuddyTakesOverOnceMostShardsRunOrTheBarrierEnds) {
  EXPECT_LT(MeasureTakeoverAfterARestore({kShardC}), 3s);
  const Duration duration = MeasureTakeoverAfterARestore({kShardC, kShardD});
  EXPECT_GE(duration, replication::kRestoreBarrierTimeout);
  EXPECT_LT(duration, replication::kRestoreBarrierTimeout + 3s);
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
