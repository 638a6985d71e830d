// A shard of which only one worker hangs.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

TEST(HungWorkerTest, OtherWorkerLeavesItsRolesBecauseRoutersAvoidTheShard) {
  Scenario sim({.slices_per_shard = 2, .shard_worker_count = 2});
  sim.RunFor(2s);
  sim.cluster().PauseNode(kShardA, PausePoint::kBetweenIterations, /*worker_index=*/1);
  sim.RunFor(10s);
  for (int index = 0; index < 8; ++index) {
    const auto slice = static_cast<SliceId>(index);
    EXPECT_NE(sim.GetOwner(slice), kShardA) << "slice " << index;
    EXPECT_NE(sim.GetBuddy(slice), kShardA) << "slice " << index;
  }
}

}  // namespace
}  // namespace shardnat::sim
