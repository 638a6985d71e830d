// A backup that is restored while the shards run. See journal/bug-failing-seeds.md.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// The store applies A's replacement of B by C, but only B hears of it, and discards its table.
// After the restore A reaches the store first.
std::unique_ptr<OwnershipScenario> RestoreBackupOfAnUnansweredReplacement(bool restarts_owner,
                                                                          bool reaches_buddy) {
  auto sim = std::make_unique<OwnershipScenario>();
  sim->ConnectFlows(1);
  const store::MemoryStore backup = sim->store().TakeBackup();
  AbortOnError(sim->administrator().EvacuateShard(kShardB));
  const Network::RuleId write = sim->HoldStoreWrites(kShardA);
  EXPECT_TRUE(sim->WaitForMatch(write));
  sim->CutLinks({kShardA, kShardC, kShardD, Node::Router(0)}, {kShardB, Node::Router(1), kStore});
  sim->network().RemoveRule(write);
  sim->RunFor(200ms);
  if (restarts_owner) sim->cluster().RestartProcess(kShardA);
  sim->RunFor(200ms);
  sim->network().RemoveAllRules();
  sim->CutLinks({kAllShards}, {kStore});
  if (!reaches_buddy) sim->CutLinks({kShardA}, {kShardB});
  sim->RunFor(1s);

  sim->store().RestoreBackup(backup);
  sim->replica_checker().StartStoreRepair();
  sim->network().RemoveAllRules();
  sim->IsolateFromStore({kShardB, kShardC, kShardD});
  if (!reaches_buddy) sim->CutLinks({kShardA}, {kShardB});
  sim->RunFor(1s);
  sim->network().RemoveAllRules();
  sim->RunFor(1s);
  sim->replica_checker().FinishStoreRepair(*sim->store().state());
  sim->AuditAllFlows();
  return sim;
}

TEST(RestoredRecordTest, RestartedOwnerRecordsNoBuddyThatHasDiscardedItsTable) {
  for (const bool restarts_owner : {false, true}) {
    RestoreBackupOfAnUnansweredReplacement(restarts_owner, /*reaches_buddy=*/true);
  }
}

// A known issue.
TEST(RestoredRecordTest, RestartedOwnerRecordsNoUnreachableBuddyThatHasDiscardedItsTable) {
  auto sim =
      RestoreBackupOfAnUnansweredReplacement(/*restarts_owner=*/true, /*reaches_buddy=*/false);
  EXPECT_NONFATAL_FAILURE(sim.reset(), "shard-1, a recorded replica of slice 0, lacks");
}

}  // namespace
}  // namespace shardnat::sim
