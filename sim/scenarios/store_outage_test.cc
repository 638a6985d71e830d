// Changes of replicas while a shard, or every shard, cannot reach the store.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

TEST(StoreOutageTest, BuddyCutFromTheStoreTakesOverAfterRewritesThatItMissed) {
  for (const Duration cut_duration : {200ms, 5000ms}) {
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.CutLinks({kShardB}, {kStore});
    sim.RunFor(2s);
    const uint64_t generation = sim.GetSlice(kSlice).generation;
    const Network::RuleId held_writes = sim.HoldStoreWrites(kShardB);
    sim.CutLinks({kShardA}, {kShardB, kShardC, kShardD});
    ASSERT_TRUE(sim.RunUntil([&] { return sim.GetSlice(kSlice).generation > generation; }, 1s));
    sim.network().RemoveRule(held_writes);
    sim.RunFor(cut_duration);

    sim.cluster().CrashNode(kShardA);
    ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner, 3s));
    EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

void ExpectSliceOutlivesItsLease(OwnershipScenario& sim, const Flow& flow) {
  sim.RunFor(1s);
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.RunFor(sim.cluster().options().shard.replication.lease);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

TEST(StoreOutageTest, PairDoesNotDependOnAShardThatReturnsDuringTheOutage) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().PauseNode(kShardA);
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetOwner(kSlice), kShardB);
  ASSERT_NE(sim.GetBuddy(kSlice), kShardA);
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().ResumeNode(kShardA);
  sim.RunFor(8s);
  sim.cluster().CrashNode(kShardA);
  ExpectSliceOutlivesItsLease(sim, flow);
}

TEST(StoreOutageTest, PairDoesNotDependOnAShardThatReturnsWhileTheStoreOnlyServesReads) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().PauseNode(kShardA);
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetOwner(kSlice), kShardB);
  ASSERT_NE(sim.GetBuddy(kSlice), kShardA);
  sim.RefuseStoreWrites(kShardB);
  sim.cluster().ResumeNode(kShardA);
  sim.RunFor(8s);
  sim.cluster().CrashNode(kShardA);
  sim.CutLinks({kAllShards}, {kStore});
  ExpectSliceOutlivesItsLease(sim, flow);
}

TEST(StoreOutageTest, PairDoesNotDependOnTheSubstituteOfABuddyThatHasReturned) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.CutLinks({kAllShards}, {kStore});
  sim.cluster().PauseNode(kShardB);
  sim.RunFor(3s);
  const std::optional<ShardId> learner = sim.cluster().GetReplicaStatus(kShardA, kSlice)->learner;
  ASSERT_TRUE(learner);
  sim.cluster().ResumeNode(kShardB);
  sim.RunFor(1s);
  sim.cluster().CrashNode(Node::Shard(*learner));
  ExpectSliceOutlivesItsLease(sim, flow);
}

}  // namespace
}  // namespace shardnat::sim
