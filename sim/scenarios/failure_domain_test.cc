// The choice of buddies while a failure domain returns, or its links flap.

#include <gmock/gmock.h>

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

// The parameter is the loss between the outages.
class FlappingDomainTest : public ::testing::TestWithParam<double> {};

TEST_P(FlappingDomainTest, SliceLeavesTheDomainAlthoughEachSnapshotSpansAnOutage) {
  constexpr SliceId kSlice = OwnershipScenario::kSlice;
  OwnershipScenario sim({.shard_count = 5, .shards_per_failure_domain = 2});
  sim.ConnectFlows(10'000);
  const std::vector domain{kShardA, kShardB};
  std::vector others{kShardC, kShardD, Node::Shard(4)};
  const auto cut = sim.CutLinks(domain, others);
  sim.cluster().CrashNode(sim.GetBuddy(kSlice));
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetOwner(kSlice), kShardA);
  ASSERT_EQ(sim.GetBuddy(kSlice), kShardB);
  sim.network().RemoveRule(cut);

  others.insert(others.end(), {kAllRouters, kStore});
  const Selector links{.from = domain, .to = others, .both_ways = true};
  const auto is_large = [](const Message& message) { return message.datagram.size() > 1000; };
  sim.network().LimitRate({.from = domain, .to = others, .filter = is_large},
                          {.service_time = 1us, .max_queue_length = 200'000, .byte_time = 3us});
  sim.network().ImpairMessages(links, {.loss_probability = GetParam()});
  for (const Time end = sim.now() + 5s; sim.now() < end; sim.RunFor(150ms)) {
    const auto outage = sim.network().DropMessages(links);
    sim.RunFor(100ms);
    sim.network().RemoveRule(outage);
  }
  EXPECT_THAT(domain, ::testing::Not(::testing::Contains(sim.GetOwner(kSlice))));
}

INSTANTIATE_TEST_SUITE_P(Losses, FlappingDomainTest, ::testing::Values(0, 0.15));
INSTANTIATE_TEST_SUITE_P(EachShard, FailureDomainTest, ::testing::Range(0, kDomainSize));

}  // namespace
}  // namespace shardnat::sim
