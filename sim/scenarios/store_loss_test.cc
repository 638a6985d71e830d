// etcd loses acknowledged writes during another fault.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// The backup names A and B. B was paused before D replaced it, and so lacks the only flow.
class StoreLossTest : public testing::Test {
 protected:
  StoreLossTest() {
    sim_.CutLinks({kShardB}, {kAllShards, kStore});
    sim_.cluster().PauseNode(kShardB);
    EXPECT_TRUE(sim_.WaitForRole(kShardD, replication::Role::kBuddy));
    sim_.ConnectFlows(1);
  }

  // Only B reaches the restored store.
  void RestoreBackup() {
    sim_.network().RemoveAllRules();
    sim_.IsolateFromStore({kShardC, kShardD});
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

TEST_F(StoreLossTest, WitnessesKeepAReplacedBuddyFromTakingOver) {
  sim_.cluster().CrashNode(kShardA);
  RestoreBackup();
  sim_.cluster().ResumeNode(kShardB);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, WitnessWithoutAReplicaKeepsAReplacedBuddyFromTakingOver) {
  sim_.cluster().PauseNode(kShardD);
  sim_.cluster().CrashNode(kShardA);
  RestoreBackup();
  sim_.cluster().ResumeNode(kShardB);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, ReplacedBuddyThatReachesOnlyTheRestoredStoreDoesNotTakeOver) {
  RestoreBackup();
  sim_.IsolateFromStore({kShardA});
  sim_.CutLinks({kShardB}, {kShardA, kShardC, kShardD});
  sim_.cluster().ResumeNode(kShardB);
  sim_.RunFor(5s);
  EXPECT_EQ(sim_.GetOwner(kSlice), kShardA);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, ReplacedBuddyDoesNotTakeOverAfterARestartOfItsProcess) {
  RestoreBackup();
  sim_.IsolateFromStore({kShardA});
  sim_.CutLinks({kShardB}, {kShardA, kShardC, kShardD});
  sim_.cluster().ResumeNode(kShardB);
  sim_.RunFor(2s);
  sim_.cluster().RestartProcess(kShardB);
  sim_.RunFor(5s);
  EXPECT_EQ(sim_.GetOwner(kSlice), kShardA);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, WitnessPreventsTheResetOfASliceWithAPausedBuddy) {
  sim_.cluster().PauseNode(kShardD);
  for (const Node shard : {kShardA, kShardB}) sim_.cluster().CrashNode(shard);
  RestoreBackup();
  for (const Node shard : {kShardA, kShardB}) sim_.cluster().StartNode(shard);
  HealAndAuditFlows();
}

TEST_F(StoreLossTest, OwnerWithoutALeaseKeepsAReplacedBuddyFromTakingOver) {
  sim_.CutLinks({kAllShards}, {kStore});
  sim_.CutLinks({kShardA}, {kAllShards});
  sim_.cluster().PauseNode(kShardD);
  sim_.RunFor(30s);
  RestoreBackup();
  sim_.IsolateFromStore({kShardA});
  sim_.CutLinks({kShardA, kShardB}, {kShardC});
  sim_.cluster().ResumeNode(kShardB);
  HealAndAuditFlows();
}

// Only A hears that D has replaced B, so no other shard can write that record back.
TEST(UninformedBuddyTest, NoFlowDependsOnARecordThatOnlyTheOwnerKnows) {
  OwnershipScenario sim;
  sim.ConnectFlows(1);
  const store::MemoryStore backup = sim.store().TakeBackup();
  const uint64_t old_generation = sim.GetSlice(kSlice).generation;
  sim.network().DropMessages(SelectReplicationMessages(kShardA, kShardD, [&](const auto& message) {
    const auto* offer = std::get_if<replication::Offer>(&message);
    return offer != nullptr && offer->record.generation > old_generation;
  }));
  sim.IsolateFromStore({kShardB, kShardC, kShardD});
  sim.CutLinks({kShardA}, {kShardB});
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) == kShardD; }, 1s));
  sim.ConnectFlow(sim.MakeFlowSpec(), 100ms);

  sim.cluster().CrashNode(kShardA);
  sim.store().RestoreBackup(backup);
  sim.network().RemoveAllRules();
  ASSERT_TRUE(sim.WaitUntilHealthy(20s));
  sim.AuditAllFlows();
}

TEST(UninformedOwnerTest, LearnsOfItsProposalFromTheNewBuddy) {
  OwnershipScenario sim;
  const Network::RuleId proposal = sim.HoldStoreWrites(kShardA);
  sim.CutLinks({kShardB}, {kAllShards, kStore});
  ASSERT_TRUE(sim.WaitForMatch(proposal));
  sim.IsolateFromStore({kShardA});
  sim.network().RemoveRule(proposal);
  ASSERT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy));
  sim.RunFor(100ms);
  EXPECT_EQ(sim.cluster().GetReplicaStatus(kShardA, kSlice)->record, sim.GetSlice(kSlice));
}

// Only C sees a swap before the store loses it. A then replaces B, which therefore lacks a flow.
TEST(ForgottenSwapTest, LateWitnessDoesNotRestoreASwapThatNoReplicaSaw) {
  for (const bool is_witness_recruited : {false, true}) {
    OwnershipScenario sim;
    sim.replica_checker().StartStoreRepair();
    const store::MemoryStore backup = sim.store().TakeBackup();
    sim.IsolateFromStore({kShardA, kShardB, kShardD});
    sim.ApplySwap();
    sim.RunFor(1ms);
    sim.store().RestoreBackup(backup);
    sim.network().RemoveAllRules();
    sim.IsolateFromStore({kShardC});
    sim.CutLinks({kShardA}, {kShardB});
    ASSERT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy));
    sim.ConnectFlows(1);
    if (is_witness_recruited) sim.CutLinks({kShardA}, {kShardD});
    sim.RunFor(1s);
    sim.network().RemoveAllRules();
    sim.RunFor(1s);
    EXPECT_TRUE(sim.WaitUntilHealthy());
    sim.AuditAllFlows();
  }
}

TEST_F(StoreLossTest, ShardWithoutAReplicaRepairsTheRecord) {
  const store::SliceRecord record = sim_.GetSlice(kSlice);
  sim_.IsolateFromStore({kShardA, kShardD});
  sim_.store().RestoreBackup(backup_);
  sim_.RunFor(10ms);
  EXPECT_EQ(sim_.GetSlice(kSlice).buddy, record.buddy);
}

// The first restore loses a reset that no shard has seen, so another shard gets the same epoch.
TEST(RepeatedRestoreTest, BackupWithALostResetLeavesTheSliceWithItsOwner) {
  OwnershipScenario sim({.shard_count = 5});
  sim.IsolateFromStore({kAllShards});
  sim.cluster().CrashNode(kShardA);
  sim.cluster().CrashNode(kShardB);
  const store::MemoryStore backup_before_reset = sim.store().TakeBackup();
  ASSERT_TRUE(sim.administrator().ResetSlice(kSlice, kShardC).ok());
  const store::MemoryStore backup_after_reset = sim.store().TakeBackup();
  sim.replica_checker().StartStoreRepair();
  sim.store().RestoreBackup(backup_before_reset);
  sim.replica_checker().FinishStoreRepair(*sim.store().state());
  ASSERT_TRUE(sim.administrator().ResetSlice(kSlice, kShardD).ok());
  sim.network().RemoveAllRules();
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.ConnectFlows(20);

  const Epoch epoch = sim.GetSlice(kSlice).epoch;
  sim.store().RestoreBackup(backup_after_reset);
  ASSERT_EQ(sim.GetSlice(kSlice).epoch, epoch);
  ASSERT_EQ(sim.GetOwner(kSlice), kShardC);
  sim.RunFor(1s);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardD);
  sim.AuditAllFlows();
}

// The first restore loses a swap to B that no shard has seen. D then replaces the paused B, which
// therefore lacks the only flow. Returns a backup with that swap.
store::MemoryStore LoseSwapAndReplaceBuddy(OwnershipScenario& sim) {
  sim.replica_checker().StartStoreRepair();
  const store::MemoryStore backup_before_swap = sim.store().TakeBackup();
  sim.ApplySwap();
  store::MemoryStore backup_after_swap = sim.store().TakeBackup();
  sim.store().RestoreBackup(backup_before_swap);
  sim.replica_checker().FinishStoreRepair(*sim.store().state());
  sim.CutLinks({kShardB}, {kAllShards, kStore});
  sim.cluster().PauseNode(kShardB);
  EXPECT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy));
  sim.ConnectFlows(1);
  return backup_after_swap;
}

TEST(RepeatedRestoreTest, EitherReplicaOverwritesALostSwap) {
  for (const Node crashed_shard : {kShardA, kShardC, kShardD}) {
    for (const Duration resume_delay : {0ms, 10ms}) {
      SCOPED_TRACE(ToString(crashed_shard) + ", " + FormatDuration(resume_delay));
      auto sim = std::make_unique<OwnershipScenario>();
      const store::MemoryStore backup = LoseSwapAndReplaceBuddy(*sim);
      sim->RunFor(1s);
      sim->cluster().CrashNode(crashed_shard);
      sim->store().RestoreBackup(backup);
      ASSERT_EQ(sim->violations().size(), 1);  // The backup itself names B.
      sim->RunFor(resume_delay);
      sim->network().RemoveAllRules();
      sim->cluster().ResumeNode(kShardB);
      sim->RunFor(2s);
      sim->AuditAllFlows();
      sim->ConnectFlows(1);
      EXPECT_NONFATAL_FAILURE(sim.reset(), "shard-1, a recorded replica of slice 0, lacks");
    }
  }
}

TEST(RepeatedRestoreTest, OutdatedReplicaThatReadsALostSwapFirstLosesNoFlow) {
  for (const bool is_witness_cut_from_store : {false, true}) {
    auto sim = std::make_unique<OwnershipScenario>();
    const store::MemoryStore backup = LoseSwapAndReplaceBuddy(*sim);
    sim->network().RemoveAllRules();
    sim->IsolateFromStore({kShardA, kShardD});
    if (is_witness_cut_from_store) sim->IsolateFromStore({kShardC});
    sim->CutLinks({kShardA, kShardD}, {kShardB, kShardC});
    sim->store().RestoreBackup(backup);
    ASSERT_EQ(sim->violations().size(), 1);  // The backup itself names B.
    sim->cluster().ResumeNode(kShardB);
    EXPECT_FALSE(sim->WaitForRole(kShardB, replication::Role::kOwner, 3s));
    sim->network().RemoveAllRules();
    ASSERT_TRUE(sim->WaitUntilHealthy());
    EXPECT_EQ(sim->cluster().ListSessions(sim->GetOwner(kSlice), kSlice).size(), 1);
    sim->AuditAllFlows();
    EXPECT_NONFATAL_FAILURE(sim.reset(), "shard-1, a recorded replica of slice 0, lacks");
  }
}

// Only C has seen the write by which D replaced B, so nothing was committed under it.
TEST(RepeatedRestoreTest, SwapPrevailsOverAReplacementThatOnlyAWitnessHasSeen) {
  OwnershipScenario sim;
  sim.replica_checker().StartStoreRepair();
  const store::MemoryStore backup = sim.store().TakeBackup();
  const Network::RuleId isolation = sim.IsolateFromStore({kShardA, kShardB, kShardD});
  store::SliceRecord replacement = sim.GetSlice(kSlice);
  ++replacement.generation;
  replacement.buddy = sim.GetSlice(SliceId{3}).owner;
  sim.store().ExecuteTransaction({.writes = {store::EncodeRecord(replacement)}});
  sim.RunFor(10ms);
  sim.cluster().CrashNode(kShardA);
  sim.store().RestoreBackup(backup);
  sim.ApplySwap();
  sim.replica_checker().FinishStoreRepair(*sim.store().state());
  sim.RunFor(10ms);
  sim.network().RemoveRule(isolation);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.ConnectFlows(1);
}

// B's swap is still unanswered when A has replaced B, and the backup satisfies its condition.
TEST(RelayedWriteTest, SupersededSwapIsNotSentToARestoredStore) {
  OwnershipScenario sim({.store_timeout = 2s});
  Network& network = sim.network();
  const store::MemoryStore backup = sim.store().TakeBackup();
  const Network::RuleId direct_writes = network.DropMessages(
      {.from = {kShardB}, .channel = Channel::kStoreRequest, .filter = [](const Message& request) {
         return !request.transaction->writes.empty();
       }});
  const Network::RuleId relays =
      network.DropMessages({.from = {kShardB}, .filter = [](const Message& message) {
                              return ContainsFrame(message.datagram, FrameType::kStoreRelay);
                            }});
  const Network::RuleId router_cut = sim.CutLinks({kShardA}, {kAllRouters});
  ASSERT_TRUE(sim.WaitForMatch(direct_writes));
  network.RemoveRule(router_cut);
  sim.CutLinks({kShardA}, {kShardB});
  ASSERT_TRUE(sim.WaitForRole(kShardD, replication::Role::kBuddy));
  sim.RunFor(100ms);
  sim.ConnectFlows(1);

  sim.HoldWatch(kAllShards);
  sim.store().RestoreBackup(backup);
  network.RemoveRule(relays);
  sim.RunFor(1s);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardA);
  network.RemoveAllRules();
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.AuditAllFlows();
}

}  // namespace
}  // namespace shardnat::sim
