// The choice of buddies while a failure domain returns.

#include "sim/scenarios/scenario.h"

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
  sim.RunFor(25s);
  for (int index = 0; index < 2 * kDomainSize; ++index) {
    const auto slice = static_cast<SliceId>(index);
    EXPECT_TRUE(sim.GetOwner(slice) == returned_shard || sim.GetBuddy(slice) == returned_shard)
        << "both replicas of slice " << index << " are in one failure domain";
  }
}

INSTANTIATE_TEST_SUITE_P(EachShard, FailureDomainTest, ::testing::Range(0, kDomainSize));

}  // namespace
}  // namespace shardnat::sim
