// Replicas that disagree about an operator's intent, because the store has lost it.

#include <algorithm>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

bool IsIntentWrite(const Message& request) {
  return std::ranges::any_of(request.transaction->writes, [](const auto& write) {
    return write.key.starts_with("/shardnat/intents/");
  });
}

TEST(DisputedIntentTest, ReplicasHandTheSliceBackAndForthAtABoundedRate) {
  Options options;
  UseShortTimers(options);
  OwnershipScenario sim(options);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  sim.RunFor(1s);
  const auto backup = sim.store().TakeBackup();
  const Network::RuleId cut = sim.IsolateFromStore({kShardA});
  ASSERT_TRUE(sim.administrator().UndrainShard(kShardA).ok());
  sim.RunFor(10ms);
  sim.network().DropMessages({.channel = Channel::kStoreRequest, .filter = IsIntentWrite});
  sim.store().RestoreBackup(backup);
  sim.network().RemoveRule(cut);

  const Epoch epoch = sim.GetSlice(sim.kSlice).epoch;
  sim.RunFor(2s);
  EXPECT_GT(sim.GetSlice(sim.kSlice).epoch, epoch);
  EXPECT_LE(sim.GetSlice(sim.kSlice).epoch, epoch + 20);
  sim.network().RemoveAllRules();
  sim.RunFor(2s);
  EXPECT_EQ(sim.GetOwner(sim.kSlice), kShardA);
}

}  // namespace
}  // namespace shardnat::sim
