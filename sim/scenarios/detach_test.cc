// The end of a detached VM's sessions.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

// A VM with one flow of each protocol on the slice, beside another VM's flow.
class DetachScenario : public OwnershipScenario {
 public:
  explicit DetachScenario(const Options& options = {}) : OwnershipScenario(options) {
    for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
      flows_.push_back(&ConnectFlow(MakeFlowSpec(protocol)));
    }
    ConnectFlow(MakeFlowSpec(Protocol::kUdp, /*host=*/1));
  }

  void DetachVm() {
    cluster().DetachVm(GetVm());
    for (const Flow* flow : flows_) traffic().AbandonFlow(*flow);
  }
  void SendReplies(Duration duration) {
    for (const Time end = now() + duration; now() < end; RunFor(100ms)) {
      for (const Flow* flow : flows_) traffic().SendPacket(*flow, Side::kServer);
    }
  }
  size_t CountSessions() {
    return cluster().FindSlice(GetOwner(kSlice), kSlice)->GetSessionCount();
  }

 private:
  std::vector<const Flow*> flows_;
};

TEST(DetachTest, SessionsEndAlthoughServersKeepSending) {
  DetachScenario sim;
  sim.DetachVm();
  sim.SendReplies(1500ms);
  EXPECT_EQ(sim.CountSessions(), 1);
  EXPECT_TRUE(sim.replica_checker().AreReplicasEqual(sim.kSlice));
  sim.AuditAllFlows();
}

TEST(DetachTest, NewOwnerEndsTheSessionsIfTheOldOneMissedTheDetach) {
  for (const bool is_crash : {true, false}) {
    DetachScenario sim(MakeShortLeaseOptions());
    const Network::RuleId rule = sim.HoldWatch(kShardA);
    sim.DetachVm();
    sim.SendReplies(2s);
    EXPECT_EQ(sim.CountSessions(), 4);
    if (is_crash) {
      sim.cluster().CrashNode(kShardA);
    } else {
      ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
    }
    sim.network().RemoveRule(rule);
    sim.SendReplies(is_crash ? 11s : 900ms);  // After a takeover no session ends for one lease.
    EXPECT_EQ(sim.GetOwner(sim.kSlice), kShardB);
    EXPECT_EQ(sim.CountSessions(), 1);
  }
}

TEST(DetachTest, ShardThatStartsAfterTheDetachEndsTheSessionsThatItInherits) {
  DetachScenario sim;
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  sim.DetachVm();
  sim.RunFor(1s);
  sim.cluster().StartNode(kShardA);
  ASSERT_TRUE(sim.WaitForFailback());
  ASSERT_EQ(sim.CountSessions(), 4);  // After a takeover no session ends for one lease.
  sim.SendReplies(12s);
  EXPECT_EQ(sim.CountSessions(), 1);
  sim.AuditAllFlows();
}

TEST(DetachTest, AttachAtOnceSavesNoEarlierConnection) {
  OwnershipScenario sim;
  const Flow& earlier = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().DetachVm(sim.GetVm());
  sim.traffic().AbandonFlow(earlier);
  sim.RunFor(100ms);
  // The simulator raises the move counter only for a VM that is attached.
  for (int count = 0; count < 2; ++count) sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(100ms);
  const Flow& later = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.RunFor(2s);
  EXPECT_EQ(sim.cluster().ListSessions(kShardA, sim.kSlice).size(), 1);
  EXPECT_TRUE(sim.AuditFlow(later));
}

TEST(DetachTest, RepliesKeepNoSessionOfAVmWithoutADevice) {
  Options options;
  options.shard.slice.nat.timeouts.udp = 4s;
  OwnershipScenario sim(options);
  const Flow& connection = sim.ConnectFlow(sim.MakeFlowSpec());
  const Flow& stream = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  const auto count_sessions_after_replies = [&](bool has_device) {
    sim.cluster().GetCore<host::HostAgent>(Node::Host(0)).SetHasDevice(sim.GetVm().id, has_device);
    for (const Time end = sim.now() + 16s; sim.now() < end; sim.RunFor(200ms)) {
      sim.traffic().SendPacket(stream, Side::kServer);
    }
    return sim.cluster().ListSessions(kShardA, sim.kSlice).size();
  };
  EXPECT_EQ(count_sessions_after_replies(/*has_device=*/true), 2);
  sim.traffic().AbandonFlow(stream);
  EXPECT_EQ(count_sessions_after_replies(/*has_device=*/false), 1);
  EXPECT_TRUE(sim.AuditFlow(connection));
}

TEST(DetachTest, RecordedMoveEndsNoSession) {
  DetachScenario sim;
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(3s);
  sim.AuditAllFlows();
}

TEST(DetachTest, VmThatIsAttachedAgainWithoutARecordKeepsItsNewSessions) {
  DetachScenario sim;
  sim.DetachVm();
  sim.RunFor(2s);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(0));
  sim.RunFor(100ms);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  sim.cluster().StartNode(kShardA);
  ASSERT_TRUE(sim.WaitForFailback());
  sim.RunFor(12s);
  sim.AuditAllFlows();
}

TEST(DetachTest, ShardThatCatchesUpKeepsTheSessionsOfAnUnrecordedAttachment) {
  DetachScenario sim;
  const Network::RuleId rule = sim.HoldWatch(kShardA);
  sim.DetachVm();
  sim.RunFor(2s);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(0));
  sim.RunFor(100ms);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.network().RemoveRule(rule);
  sim.RunFor(12s);
  sim.AuditAllFlows();
}

TEST(DetachTest, ShardThatCatchesUpKeepsTheSessionsOfTheNextAttachment) {
  DetachScenario sim;
  const Network::RuleId rule = sim.HoldWatch(kShardA);
  sim.DetachVm();
  sim.RunFor(2s);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(0));
  sim.RunFor(100ms);
  ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  sim.network().RemoveRule(rule);
  sim.RunFor(3s);
  sim.AuditAllFlows();
}

TEST(DetachTest, AttachmentToAnotherTenantEndsOnlyTheOldTenantsSessions) {
  DetachScenario sim;
  sim.DetachVm();
  const Vm vm{sim.GetVm().id, TenantId{2}, Ipv4Address::FromOctets(10, 9, 9, 9)};
  sim.cluster().MoveVm(vm, Node::Host(0));
  sim.RunFor(100ms);
  ASSERT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice({vm}, sim.kSlice)).is_established);
  sim.RunFor(2s);
  EXPECT_EQ(sim.CountSessions(), 2);
  sim.AuditAllFlows();
}

}  // namespace
}  // namespace shardnat::sim
