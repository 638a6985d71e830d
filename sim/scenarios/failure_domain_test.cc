// The choice of buddies while a failure domain returns.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kDomainSize = 5;

class FailureDomainTest : public ::testing::TestWithParam<int> {};

TEST_P(FailureDomainTest, BuddiesMoveToTheOnlyShardOfAFailedDomainThatReturns) {
  Scenario sim({.shard_count = 2 * kDomainSize, .shards_per_failure_domain = kDomainSize});
  for (int index = kDomainSize; index < 2 * kDomainSize; ++index) {
    sim.cluster().CrashNode(Node::Shard(index));
    sim.RunFor(300ms);
  }
  sim.RunFor(2s);
  const Node returned_shard = Node::Shard(kDomainSize + GetParam());
  sim.cluster().StartNode(returned_shard);
  sim.RunFor(2s);  // Less than the hold-down.
  for (int index = 0; index < 2 * kDomainSize; ++index) {
    const auto slice = static_cast<SliceId>(index);
    EXPECT_TRUE(sim.GetOwner(slice) == returned_shard || sim.GetBuddy(slice) == returned_shard)
        << "both replicas of slice " << index << " are in one failure domain";
  }
}

TEST(DomainRestartTest, NoFlowIsLostIfTwoDomainsRestartInTurnWithinTheHoldDown) {
  OwnershipScenario sim({.shard_count = 3, .shards_per_failure_domain = 2});
  sim.ConnectFlows(10);
  for (const auto& domain : {std::vector{kShardC}, std::vector{kShardA, kShardB}}) {
    for (const Node shard : domain) sim.cluster().CrashNode(shard);
    sim.RunFor(1s);
    for (const Node shard : domain) sim.cluster().StartNode(shard);
    sim.RunFor(2s);
  }
  sim.AuditAllFlows();
  EXPECT_EQ(sim.GetSlice(OwnershipScenario::kSlice).reset_count, 0);
}

INSTANTIATE_TEST_SUITE_P(EachShard, FailureDomainTest, ::testing::Range(0, kDomainSize));

}  // namespace
}  // namespace shardnat::sim
