// A second fault, or an operator's change, while a slice's buddy is partial.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr int kOldFlowCount = 150;

Options MakeSlowSnapshotOptions(Duration chunk_interval, int shard_count) {
  Options options{.shard_count = shard_count};
  UseSlowSnapshots(options, chunk_interval);
  options.shard.replication.admit_during_snapshot = true;
  return options;
}

// A snapshot takes about 150 chunk intervals, and reaches the first flow last.
class SlowSnapshotScenario : public OwnershipScenario {
 public:
  explicit SlowSnapshotScenario(Duration chunk_interval = 10ms, int shard_count = 4)
      : OwnershipScenario(MakeSlowSnapshotOptions(chunk_interval, shard_count)) {
    ConnectFlows(kOldFlowCount);
  }

  bool IsBuddyPartial() const { return GetSlice(kSlice).is_buddy_partial; }
  const Flow& GetOldestFlow() { return traffic().flows().front(); }

  // Crashes `replica`, and returns the partial buddy once it translates.
  Node ReplaceReplica(Node replica) {
    cluster().CrashNode(replica);
    EXPECT_TRUE(RunUntil([&] { return IsBuddyPartial() && GetBuddy(kSlice) != replica; }, 500ms));
    EXPECT_TRUE(WaitForRole(GetBuddy(kSlice), Role::kPartialBuddy, 100ms));
    return GetBuddy(kSlice);
  }

  const Flow& ConnectWhilePartial() {
    const Flow& flow = ConnectFlow(MakeFlowSpec(), 100ms);
    EXPECT_TRUE(flow.is_established);
    EXPECT_TRUE(IsBuddyPartial());
    return flow;
  }

  bool HasSession(Node shard, const Flow& flow) {
    const slice::Slice* slice = cluster().FindSlice(shard, kSlice);
    return slice != nullptr && slice->GetStreamTable().sessions().FindByFlow(flow.key) != nullptr;
  }

  // The buddy must become whole, and take over with every flow.
  void ExpectTwoWholeCopies() {
    ASSERT_TRUE(WaitUntilHealthy(5s));
    const Node buddy = GetBuddy(kSlice);
    cluster().CrashNode(GetOwner(kSlice));
    ASSERT_TRUE(WaitForRole(buddy, Role::kOwner));
    AuditAllFlows();
    EXPECT_EQ(counters()["double_losses"], 0);
  }
};

bool IsAck(const replication::Message& message) {
  return std::holds_alternative<replication::Ack>(message);
}

TEST(PartialBuddyFaultTest, FirstPacketWaitsForThePartialBuddy) {
  SlowSnapshotScenario sim;
  const Node buddy = sim.ReplaceReplica(kShardA);
  const Network::RuleId hold = sim.HoldFrames(kShardB, buddy, FrameType::kReplication);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 20ms);
  EXPECT_FALSE(flow.public_endpoint);
  sim.network().RemoveRule(hold);
  sim.RunFor(10ms);
  EXPECT_TRUE(flow.is_established);
  EXPECT_TRUE(sim.IsBuddyPartial());
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, NoFlowIsAdmittedBeforeTheRecordExcludesTheOldBuddy) {
  SlowSnapshotScenario sim;
  const Network::RuleId hold = sim.HoldStoreWrites(kShardA);
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(200ms);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 200ms);
  EXPECT_FALSE(flow.public_endpoint);
  sim.network().RemoveRule(hold);
  EXPECT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 200ms));
  EXPECT_TRUE(sim.IsBuddyPartial());
}

TEST(PartialBuddyFaultTest, SessionThatTheLostBuddyNeverAckedReachesThePartialOne) {
  SlowSnapshotScenario sim(50ms);
  sim.cluster().CrashNode(kShardB);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 300ms);
  ASSERT_TRUE(flow.is_established);
  ASSERT_TRUE(sim.IsBuddyPartial());
  EXPECT_TRUE(sim.HasSession(sim.GetBuddy(kSlice), flow)) << "P1: the session has one copy";
}

TEST(PartialBuddyFaultTest, SessionThatARestartLeftUnconfirmedReachesThePartialBuddy) {
  SlowSnapshotScenario sim(100ms);
  sim.cluster().CrashNode(kShardB);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 10ms);
  sim.cluster().RestartProcess(kShardA);
  ASSERT_EQ(sim.cluster().ListSessions(kShardA, kSlice).back().state, "unconfirmed");
  ASSERT_TRUE(sim.RunUntil([&] { return sim.IsBuddyPartial(); }, 500ms));
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm, 100ms));
  EXPECT_TRUE(sim.HasSession(sim.GetBuddy(kSlice), flow)) << "P1: the session has one copy";
}

// The cycle of ids has just restarted, so the snapshot reads the new session last but one.
TEST(PartialBuddyFaultTest, ChunkDoesNotCommitASessionThatTheLogHasCreated) {
  SlowSnapshotScenario sim;
  for (int index = 0; index < kOldFlowCount / 2; ++index) {
    sim.traffic().ResetFlow(sim.traffic().flows()[index], Side::kVm);
  }
  sim.RunFor(30s);
  ASSERT_TRUE(sim.RunUntil(
      [&] {
        const packet::FlowKey key = sim.traffic().flows().back().key;
        if (sim.cluster().ListSessions(kShardA, kSlice).front().flow == key) return true;
        sim.traffic().OpenFlow(sim.MakeFlowSpec());
        return false;
      },
      3s, 5ms));
  const Node buddy = sim.ReplaceReplica(kShardB);
  sim.network().DropMessages(
      SelectReplicationMessages(kShardA, buddy, [](const replication::Message& message) {
        return std::holds_alternative<replication::CommitNotice>(message);
      }));
  const Flow& flow = sim.ConnectWhilePartial();
  ASSERT_TRUE(sim.WaitForRole(buddy, Role::kBuddy));
  const slice::SessionInfo session = sim.cluster().ListSessions(buddy, kSlice).at(1);
  ASSERT_EQ(session.flow, flow.key);
  EXPECT_EQ(session.state, "pending");
}

// The learner could otherwise end its snapshot without the session, be recorded and take over.
TEST(PartialBuddyFaultTest, CommitNeedsAProposedLearnerAfterTheOldBuddyHasReturned) {
  SlowSnapshotScenario sim;
  sim.HoldStoreWrites(kShardB);
  const Network::RuleId cut = sim.CutLinks({kShardA}, {kShardB});
  const auto is_proposal = [](const Message& message) {
    return std::ranges::any_of(message.transaction->writes, [](const auto& write) {
      const auto record = store::DecodeSliceRecord({write.key, write.value});
      return record.ok() && record->id == kSlice && record->is_buddy_partial;
    });
  };
  ASSERT_TRUE(sim.WaitForMatch(sim.network().HoldMessages(
      {.from = {kShardA}, .channel = Channel::kStoreRequest, .filter = is_proposal})));
  const Node learner = Node::Shard(*sim.cluster().GetReplicaStatus(kShardA, kSlice)->learner);
  sim.network().RemoveRule(cut);
  ASSERT_TRUE(sim.RunUntil([&] { return sim.cluster().IsProtected(kSlice); }, 200ms));
  sim.RunFor(20ms);
  sim.HoldFrames(kShardA, learner, FrameType::kReplication);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 20ms);
  ASSERT_TRUE(sim.HasSession(kShardB, flow));
  EXPECT_FALSE(flow.public_endpoint) << "P1: the proposed learner lacks the session";
}

// A chunk does not say that its session is uncommitted.
TEST(PartialBuddyFaultTest, PartialBuddyHasNoLeaseBeforeItsFirstCommit) {
  SlowSnapshotScenario sim(1ms);
  sim.cluster().CrashNode(kShardB);
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  for (const Node shard : {kShardC, kShardD}) {
    sim.network().DropMessages(
        SelectReplicationMessages(shard, kShardA, [&](const replication::Message& message) {
          return IsAck(message) && sim.IsBuddyPartial();
        }));
  }
  ASSERT_TRUE(sim.RunUntil([&] { return sim.IsBuddyPartial(); }, 500ms));
  sim.RunFor(20ms);
  ASSERT_TRUE(sim.HasSession(sim.GetBuddy(kSlice), flow));
  ASSERT_FALSE(flow.public_endpoint);
  EXPECT_FALSE(sim.cluster().GetReplicaStatus(sim.GetBuddy(kSlice), kSlice)->may_translate);
}

// To the other nodes, this is the loss of the owner's machine.
TEST(PartialBuddyFaultTest, PartialBuddyOfAnIsolatedOwnerServesItsSessionsAndResetsNoOther) {
  SlowSnapshotScenario sim;
  const Node buddy = sim.ReplaceReplica(kShardA);
  const Flow& new_flow = sim.ConnectWhilePartial();
  const Flow& old_flow = sim.GetOldestFlow();
  const Network::RuleId cut = sim.CutLinks({kShardB}, {});
  sim.RunFor(100ms);
  ASSERT_FALSE(sim.HasSession(buddy, old_flow));

  const uint64_t session_count = sim.cluster().FindSlice(buddy, kSlice)->GetSessionCount();
  const Flow& refused_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  for (int count = 0; count < 5; ++count) {
    EXPECT_TRUE(sim.AuditFlow(new_flow));
    sim.traffic().SendPacket(old_flow, Side::kServer);
    sim.traffic().SendPacket(old_flow, Side::kVm);
    sim.RunFor(3s);
  }
  EXPECT_FALSE(refused_flow.public_endpoint);
  EXPECT_EQ(sim.cluster().FindSlice(buddy, kSlice)->GetSessionCount(), session_count);
  EXPECT_EQ(old_flow.gateway_reset_count + old_flow.refusal_count, 0);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);

  sim.network().RemoveRule(cut);
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, PartialBuddyRelaysWhatItLacksToAnOwnerWithoutRouters) {
  SlowSnapshotScenario sim(30ms);
  const Node buddy = sim.ReplaceReplica(kShardA);
  const Network::RuleId cut = sim.network().DropMessages({.from = {kAllRouters}, .to = {kShardB}});
  sim.RunFor(500ms);
  ASSERT_FALSE(sim.HasSession(buddy, sim.GetOldestFlow()));
  EXPECT_TRUE(sim.AuditFlow(sim.GetOldestFlow()));
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  sim.network().RemoveRule(cut);
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, ProgramOfAKilledOwnerTranslatesEveryFlow) {
  SlowSnapshotScenario sim;
  sim.ReplaceReplica(kShardA);
  sim.ConnectWhilePartial();
  sim.cluster().EndProcess(kShardB);
  sim.RunFor(1s);
  sim.AuditAllFlows();
  sim.cluster().RestartProcess(kShardB);
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, PausedOwnerKeepsTheSliceAndItsTraffic) {
  SlowSnapshotScenario sim;
  sim.ReplaceReplica(kShardA);
  sim.ConnectWhilePartial();
  sim.cluster().PauseNode(kShardB);
  sim.RunFor(6s);
  sim.AuditAllFlows();
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  sim.cluster().ResumeNode(kShardB);
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, LostPartialBuddyIsReplacedByAnother) {
  SlowSnapshotScenario sim;
  const Node first_buddy = sim.ReplaceReplica(kShardA);
  sim.ConnectWhilePartial();
  sim.ReplaceReplica(first_buddy);
  sim.ConnectWhilePartial();
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, OwnerThatLosesItsOnlyCandidateRefusesFlows) {
  SlowSnapshotScenario sim(10ms, /*shard_count=*/3);
  sim.cluster().CrashNode(sim.ReplaceReplica(kShardA));
  sim.RunFor(100ms);
  EXPECT_FALSE(sim.ConnectFlow(sim.MakeFlowSpec(), 2s).public_endpoint);
  EXPECT_EQ(sim.cluster().GetCounter(kShardB, "shard.refused.buddy_unreachable"), 1);
  sim.AuditAllFlows();
}

TEST(PartialBuddyFaultTest, ReplacedPartialBuddyKeepsTheEndpointsThatItMayTranslate) {
  SlowSnapshotScenario sim;
  const Node buddy = sim.ReplaceReplica(kShardA);
  const Flow& flow = sim.ConnectWhilePartial();
  sim.CutLinks({buddy}, {kAllShards, kStore});
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) != buddy; }, 500ms));
  ASSERT_TRUE(sim.RunUntil([&] { return sim.cluster().IsProtected(kSlice); }, 5s));
  sim.traffic().ResetFlow(flow, Side::kVm);
  sim.RunFor(30s);
  ASSERT_TRUE(sim.cluster().GetReplicaStatus(buddy, kSlice)->may_translate);
  EXPECT_TRUE(sim.HasSession(kShardB, flow)) << "P2: the port is free during a former lease";
}

TEST(PartialBuddyFaultTest, RestartedOwnerEndsThePartialTableAndItsLease) {
  SlowSnapshotScenario sim;
  const Node buddy = sim.ReplaceReplica(kShardA);
  const Flow& flow = sim.ConnectWhilePartial();
  const Network::RuleId hold = sim.network().HoldMessages(SelectReplicationMessages(
      buddy, kShardB, [](const replication::Message& message) { return IsAck(message); }));
  sim.cluster().RestartProcess(kShardB);
  ASSERT_TRUE(sim.RunUntil([&] { return !sim.HasSession(buddy, flow); }, 200ms));
  EXPECT_FALSE(sim.cluster().GetReplicaStatus(buddy, kSlice)->may_translate);
  sim.network().RemoveRule(hold);
  sim.RunFor(100ms);
  sim.ConnectWhilePartial();
  sim.ExpectTwoWholeCopies();
}

TEST(PartialBuddyFaultTest, RestartedPartialBuddyDoesNotTakeOver) {
  SlowSnapshotScenario sim;
  const Node buddy = sim.ReplaceReplica(kShardA);
  sim.ConnectWhilePartial();
  const Network::RuleId cut = sim.CutLinks({kShardB}, {});
  sim.cluster().RestartProcess(buddy);
  sim.RunFor(6s);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  sim.network().RemoveRule(cut);
  sim.ExpectTwoWholeCopies();
}

// Its acks of the second snapshot must not count: it could take over with the first.
TEST(PartialBuddyFaultTest, BuddyThatIsWholeBeforeTheRecordSaysSoTakesOverWithEveryFlow) {
  for (const bool restarts_owner : {false, true}) {
    SCOPED_TRACE(restarts_owner);
    SlowSnapshotScenario sim;
    const Node buddy = sim.ReplaceReplica(kShardA);
    sim.ConnectWhilePartial();
    sim.RefuseStoreWrites(kShardB);
    ASSERT_TRUE(sim.WaitForRole(buddy, Role::kBuddy));
    EXPECT_FALSE(sim.WaitUntilHealthy(200ms));
    if (restarts_owner) sim.cluster().RestartProcess(kShardB);
    sim.RunFor(100ms);
    EXPECT_EQ(sim.ConnectFlow(sim.MakeFlowSpec(), 100ms).is_established, !restarts_owner);

    sim.cluster().CrashNode(kShardB);
    ASSERT_TRUE(sim.WaitForRole(buddy, Role::kOwner));
    sim.AuditAllFlows();
    EXPECT_EQ(sim.counters()["double_losses"], 0);
  }
}

TEST(PartialBuddyFaultTest, SliceIsResetAndClosedAfterItsOwnerHasLostItsTable) {
  SlowSnapshotScenario sim;
  sim.ReplaceReplica(kShardA);
  sim.ConnectWhilePartial();
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(5s);
  EXPECT_EQ(sim.GetSlice(kSlice).reset_count, 0);
  sim.cluster().StartNode(kShardB);
  ASSERT_TRUE(sim.RunUntil([&] { return sim.cluster().IsProtected(kSlice); }, 5s));
  EXPECT_EQ(sim.GetSlice(kSlice).reset_count, 1);
  EXPECT_GT(sim.cluster().FindSlice(sim.GetOwner(kSlice), kSlice)->GetStatus().closed_duration, 1h);
}

TEST(PartialBuddyFaultTest, EvacuationWaitsForTheWholeTable) {
  SlowSnapshotScenario sim;
  sim.ReplaceReplica(kShardA);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  sim.RunFor(500ms);
  sim.ConnectWhilePartial();
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetOwner(kSlice) != kShardB; }, 5s));
  sim.AuditAllFlows();
}

TEST(PartialBuddyFaultTest, PlannedChangesKeepTwoWholeCopies) {
  SlowSnapshotScenario sim;
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  ASSERT_TRUE(sim.RunUntil(
      [&] { return sim.GetOwner(kSlice) != kShardA && sim.GetBuddy(kSlice) != kShardA; }, 10s));
  ASSERT_TRUE(sim.administrator().DrainShard(sim.GetBuddy(kSlice)).ok());
  sim.RunFor(10s);
  EXPECT_EQ(sim.counters()["partial_buddies"], 0);
}

}  // namespace
}  // namespace shardnat::sim
