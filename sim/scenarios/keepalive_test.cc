// The keepalives with which a new owner finds the connections that closed unnoticed.

#include "sim/dead_sessions.h"
#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::tcp::kRst;
using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

size_t CountSessions(Scenario& sim) {
  return sim.cluster().FindSlice(sim.GetOwner(kSlice), kSlice)->GetSessionCount();
}

void TakeOver(OwnershipScenario& sim) {
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  ASSERT_TRUE(sim.WaitUntilHealthy());
}

// Closes four connections in different ways, and moves the sequence numbers of a fifth, while the
// owner has no buddy.
void CloseConnectionsUnnoticed(OwnershipScenario& sim) {
  sim.ConnectFlows(5);
  const auto& flows = sim.traffic().flows();
  sim.CutLinks({kShardA}, {kAllShards});
  for (int count = 0; count < 100; ++count) {
    for (const Flow& flow : flows) {
      for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side, 1000);
    }
    sim.RunFor(100us);
  }
  sim.RunFor(5ms);
  sim.traffic().CloseFlow(flows[0], Side::kVm);
  sim.traffic().CloseFlow(flows[1], Side::kServer);
  sim.traffic().ResetFlow(flows[2], Side::kVm);
  sim.traffic().ResetFlow(flows[3], Side::kServer);
  sim.RunFor(500ms);
  ASSERT_EQ(sim.traffic().ListDeadFlows().size(), 4);
}

TEST(KeepaliveTest, ConnectionsThatClosedWithoutABuddyEndAndALiveOneStays) {
  for (const bool does_agent_restart : {true, false}) {
    OwnershipScenario sim;
    CloseConnectionsUnnoticed(sim);
    if (does_agent_restart) {
      sim.cluster().CrashNode(Node::Host(0));
      sim.cluster().StartNode(Node::Host(0));
    }
    TakeOver(sim);
    ExpectDeadSessionsToEnd(sim, 20s);
    sim.RunFor(5min);
    EXPECT_EQ(CountSessions(sim), 1);
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 4 + 2);
    EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
    sim.AuditAllFlows();
  }
}

TEST(KeepaliveTest, OwnerAfterAHandoffContinuesTheProbes) {
  OwnershipScenario sim;
  CloseConnectionsUnnoticed(sim);
  TakeOver(sim);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  ExpectDeadSessionsToEnd(sim, 20s);
  EXPECT_NE(sim.GetOwner(kSlice), kShardB);
}

TEST(KeepaliveTest, OwnerAfterAHandoffProbesAHalfClosedConnection) {
  OwnershipScenario sim;
  sim.traffic().SendFin(sim.ConnectFlow(sim.MakeFlowSpec()), Side::kVm);
  sim.RunFor(10s);
  ASSERT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 1);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  sim.RunFor(10s);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 2);
}

TEST(KeepaliveTest, UnansweredSynsEndAfterADelayedTakeover) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.is_server_silent = true;
  const Flow& abandoned = sim.ConnectFlow(spec, 10ms);
  const Flow& pending = sim.ConnectFlow(spec, 10ms);
  sim.traffic().AbandonConnect(abandoned);
  const Network::RuleId rule = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(400ms);
  sim.network().RemoveRule(rule);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  // The host cannot tell the two apart before the opening timeout.
  sim.RunFor(59s);
  EXPECT_EQ(CountSessions(sim), 2);
  sim.cluster().SendFromVm(pending.vm, packet::BuildPacket({.source = pending.key.inside,
                                                            .destination = pending.key.remote,
                                                            .tcp_flags = packet::tcp::kSyn}));
  ExpectDeadSessionsToEnd(sim, 22s);
  EXPECT_EQ(CountSessions(sim), 1);
  sim.traffic().AbandonConnect(pending);
  ExpectDeadSessionsToEnd(sim, 60s);
}

TEST(KeepaliveTest, PendingConnectOnAnOpenSessionHasItsWholeTimeout) {
  Options options;
  options.shard.slice.nat.timeouts.tcp_opening = 5s;  // The delay of the first keepalive.
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(3s);
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = 77});
  flow.ExchangePacket(Side::kVm, {.tcp_flags = packet::tcp::kSyn, .sequence = 1'000'000});
  sim.RunFor(4985ms);
  ASSERT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 1);
  EXPECT_EQ(sim.cluster().ListSessions(kShardA, kSlice).at(0).state, "established");
}

TEST(KeepaliveTest, ConnectionWhoseSynAckAnEarlierOwnerDeliversAfterAKeepaliveStays) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.is_server_silent = true;
  const Flow& flow = sim.ConnectFlow(spec, 10ms);
  const Network::RuleId rule = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(400ms);
  sim.network().RemoveRule(rule);
  sim.RunFor(7s);
  ASSERT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 1);
  // Only the host sees the end of the handshake.
  const Network::RuleId cut = sim.CutLinks({kAllHosts}, {kAllRouters});
  sim.cluster().SendFromVm(flow.vm, packet::BuildPacket({.source = flow.key.inside,
                                                         .destination = flow.key.remote,
                                                         .tcp_flags = packet::tcp::kAck}));
  sim.RunFor(5s);
  sim.network().RemoveRule(cut);
  sim.RunFor(10min);
  EXPECT_EQ(CountSessions(sim), 1);
}

TEST(KeepaliveTest, CloseWhoseFirstFinTheFailedOwnerSawEnds) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.traffic().SendFin(flow, Side::kVm);
  sim.RunFor(100ms);
  TakeOver(sim);
  sim.RunFor(5min);
  sim.traffic().SendFin(flow, Side::kServer);
  sim.RunFor(100ms);
  ASSERT_EQ(sim.traffic().ListDeadFlows().size(), 1);
  ExpectDeadSessionsToEnd(sim, 20s);
}

TEST(KeepaliveTest, ResetAfterLostDataEndsASessionWithoutATakeover) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.RunFor(100ms);
  const Network::RuleId rule = sim.CutLinks({kAllHosts}, {kAllRouters});
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(2s);
  sim.network().RemoveRule(rule);
  sim.RunFor(2s);
  sim.traffic().ResetFlow(flow, Side::kVm);
  sim.RunFor(100ms);
  ASSERT_EQ(flow.undelivered_count, 1);
  ExpectDeadSessionsToEnd(sim, 20s);
}

TEST(KeepaliveTest, ResetAfterUnacknowledgedDataEndsASessionAfterTheClosedTimeout) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(3s);
  flow.ExchangePacket(Side::kServer, {.sequence = 1, .ack = 1, .payload = "data"});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = 5});
  sim.RunFor(9900ms);
  EXPECT_EQ(CountSessions(sim), 1);
  sim.RunFor(1s);
  EXPECT_EQ(CountSessions(sim), 0);
}

// A NAT in the VM answers a segment that it finds invalid at that segment's acknowledgment number.
TEST(KeepaliveTest, ResetBehindTheVmsDataEndsASessionOnlyIfTheServerLacksThatData) {
  for (const bool has_server_data : {true, false}) {
    OwnershipScenario sim;
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    sim.RunFor(3s);
    flow.ExchangePacket(Side::kVm, {.sequence = 1, .ack = 1, .payload = "data"});
    flow.ExchangePacket(Side::kVm, {.tcp_flags = kRst, .sequence = 1});
    if (has_server_data) flow.ExchangePacket(Side::kServer, {.sequence = 1, .ack = 5});
    sim.RunFor(has_server_data ? 10min : 11s);
    EXPECT_EQ(CountSessions(sim), has_server_data ? 1 : 0);
  }
}

TEST(KeepaliveTest, ConnectionThatClosedUnnoticedEndsAfterAMove) {
  OwnershipScenario sim;
  CloseConnectionsUnnoticed(sim);
  TakeOver(sim);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(1min);
  EXPECT_EQ(CountSessions(sim), 1);
  sim.AuditAllFlows();
}

TEST(KeepaliveTest, AnyLaterSegmentCancelsAReportedClose) {
  for (const Side sender : {Side::kVm, Side::kServer}) {
    OwnershipScenario sim;
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    TakeOver(sim);
    DropResetsOfVms(sim);
    flow.ExchangePacket(Side::kVm, {.tcp_flags = kRst, .sequence = 1});
    sim.RunFor(9s);
    EXPECT_TRUE(flow.IsTranslated(sender, {.sequence = 1, .ack = 1}));
    EXPECT_EQ(sim.cluster().ListSessions(kShardB, kSlice).at(0).state, "established");
    flow.ExchangePacket(Side::kVm, {.sequence = 1, .ack = 1});
    sim.RunFor(3min);
    EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
  }
}

TEST(KeepaliveTest, StaleSynAndAckDoNotKeepAClosedConnection) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.traffic().CloseFlow(flow, Side::kServer);
  sim.RunFor(100ms);
  for (const uint8_t flags : {packet::tcp::kSyn, packet::tcp::kAck}) {
    SendCopyBehindHost(
        sim, Node::Host(0), flow.vm,
        packet::BuildPacket(
            {.source = flow.key.inside, .destination = flow.key.remote, .tcp_flags = flags}));
    sim.RunFor(90ms);
  }
  ASSERT_EQ(sim.traffic().ListDeadFlows().size(), 1);
  ExpectDeadSessionsToEnd(sim, 20s);
}

TEST(KeepaliveTest, ResetThatPassesTheBuddyEndsTheSessionAndReachesNoServer) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.HoldStoreWrites(kShardA);
  sim.CutLinks({kShardA}, {kAllRouters});
  sim.traffic().ResetFlow(flow, Side::kServer);
  sim.RunFor(16s);
  EXPECT_EQ(sim.GetOwner(sim.kSlice), kShardA);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 1);
  EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
  EXPECT_TRUE(sim.cluster().ListSessions(kShardA, sim.kSlice).empty());
}

TEST(KeepaliveTest, AckOfADelayedSegmentAfterALostKeepaliveRefreshesTheSession) {
  Options options;
  options.shard.slice.nat.first_probe_delay = 200ms;
  options.shard.slice.nat.timeouts.tcp_established = 20s;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  constexpr uint8_t kSynAck = packet::tcp::kSyn | packet::tcp::kAck;
  flow.SendPacket(Side::kServer, flow.BuildPacket(Side::kServer, {.tcp_flags = kSynAck, .ack = 1}));
  sim.RunFor(800ms);
  flow.SendPacket(
      Side::kVm,
      flow.BuildPacket(Side::kVm, {.tcp_flags = packet::tcp::kAck, .sequence = 1, .ack = 1}));
  sim.RunFor(19'900ms);
  EXPECT_EQ(CountSessions(sim), 1);
}

// A packet during the swap leaves a checkpoint that the previous owner must send after it.
TEST(KeepaliveTest, HandoffUnderTrafficSendsNoneAndDelaysNoExpiry) {
  Options options;
  options.shard.slice.nat.timeouts.udp = 8s;
  OwnershipScenario sim(options);
  sim.ConnectFlow(sim.MakeFlowSpec());
  const Flow& idle = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  const Flow& busy = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
  sim.RunFor(1s);
  for (Duration delay = 0s; delay < 100ms; delay += 50us) {
    sim.ScheduleAfter(delay, [&] { sim.traffic().SendPacket(busy, Side::kVm); });
  }
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  sim.RunFor(idle.expiry_time + 500ms - sim.now());
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  EXPECT_EQ(CountSessions(sim), 2);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 0);
}

TEST(KeepaliveTest, HandoffAloneSendsNone) {
  OwnershipScenario sim;
  sim.ConnectFlows(5);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  sim.RunFor(20s);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.keepalive_sent"), 0);
}

}  // namespace
}  // namespace shardnat::sim
