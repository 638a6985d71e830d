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

TEST(StoreOutageTest, BuddyTakesOverThroughAnotherShardWhileTheStoreIsSlow) {
  OwnershipScenario sim(MakeShortLeaseOptions({.store_timeout = 2s}));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.CutLinks({kShardB}, {kStore});
  sim.store().SetRequestTimeout(kShardB, 1s);  // It cannot measure the store's latency.
  sim.network().ImpairMessages({.from = {kStore}}, {.delay = 1900ms});
  sim.RunFor(3s);
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner, 5s));
  sim.RunFor(10s);
  ExpectSliceOutlivesItsLease(sim, flow);
}

TEST(StoreOutageTest, PairDoesNotDependOnAShardThatReturnsDuringTheOutage) {
  OwnershipScenario sim(MakeShortLeaseOptions());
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
  OwnershipScenario sim(MakeShortLeaseOptions());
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
  OwnershipScenario sim(MakeShortLeaseOptions());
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

// B owns the slice and proposes A as its buddy, for a failback. From then on B and its buddy hear
// from neither A nor the store, so they receive the same messages in both tests.
class UnansweredProposalTest : public testing::Test {
 protected:
  void SetUp() override {
    sim_.cluster().PauseNode(kShardA);
    sim_.RunFor(1s);
    ASSERT_EQ(sim_.GetOwner(kSlice), kShardB);
    proposal_ = sim_.HoldStoreWrites(kShardB);
    sim_.cluster().ResumeNode(kShardA);
    ASSERT_TRUE(sim_.WaitForMatch(proposal_, 30s));
    sim_.network().DropMessages({.from = {kShardA, kStore}, .to = {kShardB, kShardC, kShardD}});
  }

  OwnershipScenario sim_{MakeShortLeaseOptions()};
  const Flow& flow_ = sim_.ConnectFlow(sim_.MakeFlowSpec());
  Network::RuleId proposal_{};
};

TEST_F(UnansweredProposalTest, PairOutlivesTheLearnerIfTheProposalIsLost) {
  sim_.cluster().CrashNode(kShardA);
  sim_.RunFor(sim_.cluster().options().shard.replication.lease + 1s);
  ASSERT_NE(sim_.GetBuddy(kSlice), kShardA);
  EXPECT_TRUE(sim_.AuditFlow(flow_));
}

TEST_F(UnansweredProposalTest, LearnerWaitsForThePairIfTheProposalHasApplied) {
  sim_.network().RemoveRule(proposal_);
  ASSERT_TRUE(sim_.RunUntil([&] { return sim_.GetBuddy(kSlice) == kShardA; }, 10ms));
  sim_.CutLinks({kShardA, kStore}, {kShardB, kShardC, kShardD});
  sim_.RunFor(sim_.cluster().options().shard.replication.lease + 1s);
  EXPECT_EQ(sim_.GetOwner(kSlice), kShardB);
  EXPECT_FALSE(sim_.ConnectFlow(sim_.MakeFlowSpec()).is_established);
  EXPECT_TRUE(sim_.AuditFlow(flow_));
}

}  // namespace
}  // namespace shardnat::sim
