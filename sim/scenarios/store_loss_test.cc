// etcd loses acknowledged writes during another fault.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// The backup names A and B. B was paused before D replaced it, and so lacks the only flow.
class StoreLossTest : public testing::Test {
 protected:
  explicit StoreLossTest(bool is_new_buddy_cut_from_routers = false) {
    if (is_new_buddy_cut_from_routers) sim_.CutLinks({kShardD}, {kAllRouters});
    sim_.CutLinks({kShardB}, {kAllShards, kStore});
    sim_.cluster().PauseNode(kShardB);
    EXPECT_TRUE(sim_.WaitForRole(kShardD, replication::Role::kBuddy));
    sim_.ConnectFlows(1);
  }

  // Only B reaches the restored store.
  void RestoreBackup() {
    sim_.network().RemoveAllRules();
    sim_.CutLinks({kShardC, kShardD}, {kStore});
    sim_.store().RestoreBackup(backup_);
  }

  void HealAndAuditFlows() {
    sim_.RunFor(5s);
    sim_.network().RemoveAllRules();
    sim_.cluster().ResumeNode(kShardD);
    EXPECT_TRUE(sim_.WaitUntilHealthy());
    EXPECT_TRUE(sim_.AuditFlow(sim_.traffic().flows().front()));
  }

  OwnershipScenario sim_;
  const store::MemoryStore backup_ = sim_.store().TakeBackup();
};

TEST_F(StoreLossTest, RoutersKeepAReplacedBuddyFromTakingOver) {
  sim_.cluster().CrashNode(kShardA);
  RestoreBackup();
  sim_.cluster().ResumeNode(kShardB);
  HealAndAuditFlows();
}

// Routers can learn of D only from the owner's announcement, whose epoch and role do not change.
class UnannouncedBuddyTest : public StoreLossTest {
 protected:
  UnannouncedBuddyTest() : StoreLossTest(/*is_new_buddy_cut_from_routers=*/true) {}
};

TEST_F(UnannouncedBuddyTest, RoutersKeepAReplacedBuddyFromTakingOver) {
  sim_.cluster().PauseNode(kShardD);
  sim_.cluster().CrashNode(kShardA);
  RestoreBackup();
  sim_.cluster().ResumeNode(kShardB);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, RoutersPreventTheResetOfASliceWithAPausedBuddy) {
  sim_.cluster().PauseNode(kShardD);
  for (const Node shard : {kShardA, kShardB}) sim_.cluster().CrashNode(shard);
  RestoreBackup();
  for (const Node shard : {kShardA, kShardB}) sim_.cluster().StartNode(shard);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, ShardWithoutAReplicaRepairsTheRecord) {
  const store::SliceRecord record = sim_.GetSlice(kSlice);
  sim_.CutLinks({kShardA, kShardD}, {kStore});
  sim_.store().RestoreBackup(backup_);
  sim_.RunFor(10ms);
  EXPECT_EQ(sim_.GetSlice(kSlice).buddy, record.buddy);
}

}  // namespace
}  // namespace shardnat::sim
