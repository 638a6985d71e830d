// Executions in which a model of ownership breaks a promise once one of its rules is removed. Each
// comment names the model's mutation.

#include "sim/scenarios/ownership_scenario.h"
#include "store/slice_record.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using replication::ItemKind;
using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// Makes A propose learner C in place of its healthy buddy B. Returns the rule that holds the
// request.
Network::RuleId DelayProposal(OwnershipScenario& sim) {
  const Network::RuleId proposal = sim.HoldStoreWrites(kShardA);
  EXPECT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  EXPECT_TRUE(sim.WaitForMatch(proposal));
  return proposal;
}

// The same for a B that has missed `ack_timeout` and then acks again, so that its substitute D may
// take over without hearing from A or B.
Network::RuleId DelayProposalForFailedBuddy(OwnershipScenario& sim) {
  const Network::RuleId proposal = sim.HoldStoreWrites(kShardA);
  const Network::RuleId acks = sim.HoldFrames(kShardB, kShardA, FrameType::kReplication);
  EXPECT_TRUE(sim.WaitForMatch(proposal));
  sim.network().RemoveRule(acks);
  sim.RunFor(1ms);
  return proposal;
}

void ExpectNoAdmissionWithoutAckOf(OwnershipScenario& sim, Node follower) {
  const auto records =
      sim.network().HoldMessages(SelectStreamItems(kShardA, follower, ItemKind::kRecord));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(), 30ms);
  EXPECT_GT(sim.network().GetMatchCount(records), 0);
  EXPECT_EQ(flow.server_receive_count, 0);
  sim.network().RemoveRule(records);
  EXPECT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 30ms));
}

// Makes B the owner while no shard can reach A or B, so that A stays the buddy and gets no
// snapshot.
void DeposeWithoutResync(OwnershipScenario& sim) {
  sim.CutLinks({kShardA, kShardB}, {kAllShards});
  sim.ApplySwap();
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  ASSERT_TRUE(sim.WaitForRole(kShardA, Role::kBuddy));
  sim.RunFor(10ms);  // The route moves.
}

Options MakeSinglePortOptions(int shard_count) {
  Options options{.shard_count = shard_count};
  UseShortTimers(options);
  SetPortCount(options, 1);
  options.shard.slice.nat.outage_extension = 0s;  // The port is reused as early as possible.
  return options;
}

// Leaves `old_side` with router 1 and host 0, and `new_side` with router 0 and host 1, so that no
// fence stops A. Host 0 keeps sending on `old_flow` until its port has gone to a flow of host 1.
void ExpectOldOwnerStopsBeforePortReuse(OwnershipScenario& sim, const Flow& old_flow,
                                        std::vector<Node> old_side, std::vector<Node> new_side) {
  old_side.insert(old_side.end(), {Node::Router(1), Node::Host(0)});
  new_side.insert(new_side.end(), {Node::Router(0), Node::Host(1), kStore});
  sim.CutLinks(old_side, new_side);
  const Flow& new_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp, 1));
  for (int step = 0; step < 120 && !new_flow.is_established; ++step) {
    sim.traffic().SendPacket(old_flow, Side::kVm);
    sim.traffic().SendPacket(new_flow, Side::kVm);
    sim.RunFor(50ms);
  }
  EXPECT_GT(old_flow.server_receive_count, 5);
  EXPECT_EQ(new_flow.public_endpoint, old_flow.public_endpoint);
  EXPECT_FALSE(sim.ProbeFlow(old_flow, Side::kVm));
}

// no_commit_wait
TEST(OwnershipTest, FirstPacketWaitsForTheBuddy) {
  OwnershipScenario sim;
  ExpectNoAdmissionWithoutAckOf(sim, kShardB);
}

// no_learner_ack, no_old_buddy_ack
TEST(OwnershipTest, FirstPacketWaitsForLearnerAndOldBuddyWhileTheOutcomeIsUnknown) {
  OwnershipScenario sim;
  DelayProposal(sim);
  ExpectNoAdmissionWithoutAckOf(sim, kShardC);
  ExpectNoAdmissionWithoutAckOf(sim, kShardB);
}

// BUDDY_WAITS_FOR_COMMIT. Only B gets the first flow's Create, and D gives its port to the second.
TEST(OwnershipTest, ReplacedBuddyMayNotTranslateASessionThatWasNeverCommitted) {
  Options options;
  SetPortCount(options, 1);
  OwnershipScenario sim(options);
  const auto proposal = DelayProposalForFailedBuddy(sim);
  sim.network().DropMessages(SelectStreamItems(kShardA, kShardD, ItemKind::kRecord));
  sim.ConnectFlow(sim.MakeFlowSpec(), 50ms);
  sim.CutLinks({kShardB}, {kAllShards, kAllRouters, kStore});
  sim.cluster().CrashNode(kShardA);
  for (const Node router : {Node::Router(0), Node::Router(1)}) {  // They would replay the SYN.
    sim.cluster().CrashNode(router);
    sim.cluster().StartNode(router);
  }
  sim.network().RemoveRule(proposal);
  ASSERT_TRUE(sim.WaitForRole(kShardD, Role::kOwner));
  sim.RunFor(1s);

  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kTcp, 1));
  ASSERT_TRUE(flow.is_established);
  EXPECT_TRUE(sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate);
  const auto sessions = sim.cluster().ListSessions(kShardB, kSlice);
  ASSERT_EQ(sessions.size(), 1);
  EXPECT_EQ(sessions.front().public_endpoint, flow.public_endpoint);
  EXPECT_EQ(sessions.front().state, "pending");
}

TEST(OwnershipTest, BuddyMayTranslateASessionByTheTimeThatItsReplyArrives) {
  OwnershipScenario sim;
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
  sim.RunFor(sim.cluster().options().network.delay);  // From a router to the buddy.
  EXPECT_TRUE(sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate);
  EXPECT_EQ(sim.cluster().ListSessions(kShardB, kSlice).at(0).state, "active");
}

TEST(OwnershipTest, ReplacedBuddyStopsBeforeThePortOfItsSessionIsReused) {
  OwnershipScenario sim(MakeSinglePortOptions(4));
  const Flow& old_flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.CutLinks({kShardB}, {kAllShards, kAllRouters, kStore});
  ASSERT_TRUE(sim.RunUntil(
      [&] {
        const slice::SliceStatus status = sim.cluster().FindSlice(kShardA, kSlice)->GetStatus();
        return status.session_count + status.ports.quarantined_count == 0;
      },
      10s));
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kTcp, 1);
  ++spec.remote.port;  // The quarantine towards the same server is longer.
  EXPECT_EQ(sim.ConnectFlow(spec).public_endpoint, old_flow.public_endpoint);
  EXPECT_EQ(sim.cluster().ListSessions(kShardB, kSlice).size(), 1);
  EXPECT_FALSE(sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate);
}

TEST(OwnershipTest, ReusedTupleKeepsTheEndpointThatAReplacedBuddyMayTranslateItTo) {
  for (const auto& [delay_before_close, delay_before_reuse] :
       {std::pair(1ms, 10ms), std::pair(1000ms, 100ms), std::pair(1000ms, 3000ms)}) {
    Options options;
    options.shard.slice.nat.timeouts.tcp_closed = 1s;
    OwnershipScenario sim(options);
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    const Flow& first_flow = sim.ConnectFlow(spec);
    sim.CutLinks({kShardB}, {kAllShards, kAllRouters, kStore});
    ASSERT_TRUE(sim.WaitForRole(kShardD, Role::kBuddy));
    sim.RunFor(delay_before_close);
    sim.traffic().CloseFlow(first_flow, Side::kServer);
    sim.RunFor(delay_before_reuse);
    EXPECT_EQ(sim.ConnectFlow(spec).public_endpoint, first_flow.public_endpoint);
    EXPECT_TRUE(sim.cluster().GetReplicaStatus(kShardB, kSlice)->may_translate);
  }
}

// no_catch_up
TEST(OwnershipTest, LearnerBecomesBuddyOnlyWithTheCommittedLog) {
  OwnershipScenario sim;
  const auto snapshot =
      sim.network().HoldMessages(SelectStreamItems(kShardA, kShardC, ItemKind::kSnapshotEnd));
  const auto records =
      sim.network().DropMessages(SelectStreamItems(kShardA, kShardC, ItemKind::kRecord));
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  ASSERT_TRUE(sim.WaitForMatch(snapshot));
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.network().RemoveRule(snapshot);
  sim.RunFor(30ms);
  EXPECT_EQ(sim.GetBuddy(kSlice), kShardB);
  sim.network().RemoveRule(records);
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) != kShardB; }, 1s));
}

// read_resolves_cas
TEST(OwnershipTest, ProposalThatTimedOutCannotApplyAfterItsLearnerIsDropped) {
  OwnershipScenario sim({.shard_count = 3});
  const auto unchanged = store::EncodeRecord(sim.GetSlice(kSlice));  // As a probe writes it.
  int change_count = 0;
  const auto is_first_change = [&](const Message& request) {
    const auto& writes = request.transaction->writes;
    return !writes.empty() && writes.front().key == unchanged.key &&
           writes.front().value != unchanged.value && ++change_count == 1;
  };
  const auto proposal = sim.network().HoldMessages(
      {.from = {kShardA}, .channel = Channel::kStoreRequest, .filter = is_first_change});
  sim.network().DropMessages({.from = {kShardA}, .filter = [](const Message& message) {
                                return ContainsFrame(message.datagram, FrameType::kStoreRelay);
                              }});
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  ASSERT_TRUE(sim.WaitForMatch(proposal));
  sim.CutLinks({kShardA}, {kShardC});
  sim.RunFor(1s);
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.network().RemoveRule(proposal);
  EXPECT_FALSE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) == kShardC; }, 100ms));
}

// no_stop_ack
TEST(OwnershipTest, NewOwnerDoesNotAckTheOldEpoch) {
  OwnershipScenario sim({.shard_count = 2});
  const auto records =
      sim.network().HoldMessages(SelectStreamItems(kShardA, kShardB, ItemKind::kRecord));
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  ASSERT_TRUE(sim.WaitForMatch(records));
  sim.IsolateFromStore({kShardA});
  sim.CutLinks({kShardB}, {kAllRouters});
  // A must not learn of the swap, or it would relay the SYN to B.
  sim.network().DropMessages(SelectReplicationMessages(kShardB, kShardA, [](const auto& message) {
    return std::holds_alternative<replication::Offer>(message) ||
           std::holds_alternative<replication::RecordNotice>(message);
  }));
  const auto cut = sim.CutLinks({kShardA}, {kShardB});
  sim.ApplySwap();
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  sim.network().RemoveRule(cut);
  sim.network().RemoveRule(records);
  sim.RunFor(10ms);
  EXPECT_EQ(flow.server_receive_count, 0);
}

// translate_unacked
TEST(OwnershipTest, ReturningOwnerDoesNotTranslateItsUnackedSession) {
  OwnershipScenario sim;
  sim.CutLinks({kShardA}, {kAllShards});
  sim.HoldWatch(kShardB);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp), 5ms);
  ASSERT_EQ(sim.cluster().ListSessions(kShardA, kSlice).size(), 1);
  for (const Role role : {Role::kBuddy, Role::kOwner}) {
    sim.ApplySwap();
    ASSERT_TRUE(sim.WaitForRole(kShardA, role));
  }
  EXPECT_FALSE(sim.ProbeFlow(flow, Side::kVm));
  sim.network().RemoveAllRules();
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
}

// buddy_serves
TEST(OwnershipTest, BuddyAdmitsNoFlowWithoutASwap) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const auto swap = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  const Flow& new_flow = sim.ConnectFlow(sim.MakeFlowSpec());
  EXPECT_EQ(new_flow.server_receive_count, 0);
  EXPECT_TRUE(sim.AuditFlow(flow));
  sim.network().RemoveRule(swap);
  EXPECT_TRUE(sim.ProbeFlow(new_flow, Side::kVm));
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// no_keep_table
TEST(OwnershipTest, DeposedOwnerKeepsItsTableDuringItsResync) {
  OwnershipScenario sim({.shard_count = 2});
  sim.ConnectFlows(200);
  const auto end =
      sim.network().DropMessages(SelectStreamItems(kShardB, kShardA, ItemKind::kSnapshotEnd));
  sim.ApplySwap();
  ASSERT_TRUE(sim.WaitForMatch(end));
  sim.cluster().CrashNode(kShardB);
  ASSERT_TRUE(sim.WaitForRole(kShardA, Role::kOwner));
  sim.AuditAllFlows();
}

// drop_unacked_create
TEST(OwnershipTest, DeposedOwnerKeepsASessionWithAnUnackedCreate) {
  OwnershipScenario sim;
  sim.network().DropMessages({.from = {kShardB}, .to = {kShardA}});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp), 5ms);
  DeposeWithoutResync(sim);
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  sim.cluster().CrashNode(kShardB);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// drop_unacked_delete
TEST(OwnershipTest, DeposedOwnerKeepsASessionWithAnUnackedDelete) {
  Options options;
  options.shard.slice.nat.timeouts.udp = 3s;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const auto is_deleting = [&] {
    return sim.cluster().ListSessions(kShardA, kSlice).at(0).state == "deleting";
  };
  sim.RunFor(2900ms);
  sim.network().DropMessages(SelectStreamItems(kShardA, kShardB, ItemKind::kRecord));
  ASSERT_TRUE(sim.RunUntil(is_deleting, 3s));
  DeposeWithoutResync(sim);
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  sim.cluster().CrashNode(kShardB);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

// no_lease
TEST(OwnershipTest, IsolatedOwnerStopsBeforeItsPortIsReused) {
  OwnershipScenario sim(MakeSinglePortOptions(3));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  ExpectOldOwnerStopsBeforePortReuse(sim, flow, {kShardA}, {kShardB, kShardC});
}

// lease_from_old_buddy
TEST(OwnershipTest, AcksOfAReplacedBuddyDoNotKeepAnIsolatedOwnerGoing) {
  OwnershipScenario sim(MakeSinglePortOptions(4));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const auto proposal = DelayProposalForFailedBuddy(sim);
  sim.IsolateFromStore({kShardA, kShardB});
  sim.network().RemoveRule(proposal);
  ASSERT_TRUE(sim.WaitForRole(kShardD, Role::kBuddy));
  ExpectOldOwnerStopsBeforePortReuse(sim, flow, {kShardA, kShardB}, {kShardD, kShardC});
}

// reset_on_silence
TEST(OwnershipTest, SilentReplicasAreNotReset) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().PauseNode(kShardB);
  sim.cluster().CrashNode(kShardA);
  sim.cluster().StartNode(kShardA);
  sim.RunFor(60s);
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
  sim.cluster().ResumeNode(kShardB);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  EXPECT_TRUE(sim.AuditFlow(flow));
}

}  // namespace
}  // namespace shardnat::sim
