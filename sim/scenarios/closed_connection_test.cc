// A closed connection loses its session and a live one keeps it, whatever the shards have seen.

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

TEST(ClosedConnectionTest, ConnectionsThatClosedWithoutABuddyEndAndALiveOneStays) {
  for (const bool does_agent_restart : {true, false}) {
    OwnershipScenario sim(MakeShortLeaseOptions());
    CloseConnectionsUnnoticed(sim);
    if (does_agent_restart) {
      sim.cluster().KillProcess(Node::Host(0));
      sim.cluster().StartNode(Node::Host(0));
    }
    TakeOver(sim);
    ExpectDeadSessionsToEnd(sim, 20s);
    sim.RunFor(5min);
    EXPECT_EQ(CountSessions(sim), 1);
    EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
    sim.AuditAllFlows();
  }
}

TEST(ClosedConnectionTest, ConnectionsThatClosedWithoutABuddyEndAfterAHandoff) {
  OwnershipScenario sim(MakeShortLeaseOptions());
  CloseConnectionsUnnoticed(sim);
  TakeOver(sim);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardB).ok());
  ExpectDeadSessionsToEnd(sim, 20s);
  EXPECT_NE(sim.GetOwner(kSlice), kShardB);
}

TEST(ClosedConnectionTest, UnansweredSynsEndAfterADelayedTakeover) {
  OwnershipScenario sim(MakeShortLeaseOptions());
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

TEST(ClosedConnectionTest, PendingConnectOnAnOpenSessionHasItsWholeTimeout) {
  Options options;
  options.shard.slice.nat.timeouts.tcp_opening = 5s;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.RunFor(3s);
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = 77});
  flow.ExchangePacket(Side::kVm, {.tcp_flags = packet::tcp::kSyn, .sequence = 1'000'000});
  sim.RunFor(4985ms);
  EXPECT_EQ(sim.cluster().ListSessions(kShardA, kSlice).at(0).state, "active");
}

TEST(ClosedConnectionTest, ConnectionWhoseHandshakeOnlyTheHostSawStays) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.is_server_silent = true;
  const Flow& flow = sim.ConnectFlow(spec, 10ms);
  const Network::RuleId rule = sim.HoldStoreWrites(kShardB);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(400ms);
  sim.network().RemoveRule(rule);
  sim.RunFor(7s);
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

TEST(ClosedConnectionTest, CloseWhoseFirstFinTheFailedOwnerSawEnds) {
  OwnershipScenario sim(MakeShortLeaseOptions());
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

TEST(ClosedConnectionTest, ResetAfterLostDataEndsASessionWithoutATakeover) {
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

TEST(ClosedConnectionTest, ResetAfterUnacknowledgedDataEndsASessionAfterTheClosedTimeout) {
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
TEST(ClosedConnectionTest, ResetBehindTheVmsDataEndsASessionOnlyIfTheServerLacksThatData) {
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

TEST(ClosedConnectionTest, ConnectionThatClosedUnnoticedEndsAfterAMove) {
  OwnershipScenario sim(MakeShortLeaseOptions());
  CloseConnectionsUnnoticed(sim);
  TakeOver(sim);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.RunFor(1min);
  EXPECT_EQ(CountSessions(sim), 1);
  sim.AuditAllFlows();
}

TEST(ClosedConnectionTest, LaterSegmentsCancelAReset) {
  for (const Side sender : {Side::kVm, Side::kServer}) {
    OwnershipScenario sim;
    FlowSpec spec = sim.MakeFlowSpec();
    spec.inside_port = 40'000;
    RawFlow flow(sim, spec);
    TakeOver(sim);
    DropResetsOfVms(sim);
    flow.ExchangePacket(Side::kVm, {.tcp_flags = kRst, .sequence = 1});
    sim.RunFor(9900ms);
    EXPECT_TRUE(flow.IsTranslated(sender, {.sequence = 1, .ack = 1}));
    flow.ExchangePacket(Side::kVm, {.sequence = 1, .ack = 1});
    sim.RunFor(3min);
    EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
  }
}

TEST(ClosedConnectionTest, StaleSynAndAckDoNotKeepAClosedConnection) {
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

TEST(ClosedConnectionTest, ResetThatPassesTheBuddyEndsTheSessionAndReachesNoServer) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.HoldStoreWrites(kShardA);
  sim.CutLinks({kShardA}, {kAllRouters});
  sim.traffic().ResetFlow(flow, Side::kServer);
  sim.RunFor(16s);
  EXPECT_EQ(sim.GetOwner(sim.kSlice), kShardA);
  EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
  EXPECT_TRUE(sim.cluster().ListSessions(kShardA, sim.kSlice).empty());
}

// A packet during the swap leaves a checkpoint that the previous owner must send after it.
TEST(ClosedConnectionTest, HandoffUnderTrafficDelaysNoExpiry) {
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
}

TEST(ClosedConnectionTest, CloseJustBeforeTheDeposedOwnersLeaseEndsIsNoticed) {
  Options options = MakeShortLeaseOptions();
  nat::Settings& nat = options.shard.slice.nat;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(options.shard.replication.lease - 1s);
  DropResetsOfVms(sim);
  flow.ExchangePacket(
      Side::kVm, {.tcp_flags = packet::tcp::kRst | packet::tcp::kAck, .sequence = 1, .ack = 1});
  sim.RunFor(nat.timeouts.tcp_closed + 5s);
  EXPECT_TRUE(sim.cluster().ListSessions(kShardB, kSlice).empty());
}

// The RST follows unacknowledged data.
size_t CountSessionsAfterDelayedReset(bool has_handoff) {
  Options options;
  options.shard.slice.nat.timeouts.tcp_closed = 400ms;
  OwnershipScenario sim(options);
  sim.RunFor(options.shard.replication.confirmation_timeout);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1, .payload = "x"}));
  const Network::RuleId delay =
      sim.network().ImpairMessages({{kShardA}, {kAllHosts}}, {.delay = 500ms});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 2});
  sim.network().RemoveRule(delay);
  sim.RunFor(1s);
  if (has_handoff) {
    EXPECT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  }
  sim.RunFor(30s);
  return sim.cluster().ListSessions(sim.GetOwner(kSlice), kSlice).size();
}

TEST(ClosedConnectionTest, DelayedResetEndsItsSessionAfterAHandoff) {
  EXPECT_EQ(CountSessionsAfterDelayedReset(/*has_handoff=*/false), 0);
  EXPECT_EQ(CountSessionsAfterDelayedReset(/*has_handoff=*/true), 0);
}

// The VM's last ACK crosses two segments, and a RST follows them before the VM sends another ACK.
size_t CountSessionsAfterCrossedAck(bool is_reordered) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  for (const uint32_t sequence : {is_reordered ? 2U : 1U, is_reordered ? 1U : 2U}) {
    EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = sequence, .ack = 1, .payload = "x"}));
  }
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, {.sequence = 1, .ack = 1}));
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 3}));
  const nat::Settings& nat = sim.cluster().options().shard.slice.nat;
  sim.RunFor(nat.timeouts.tcp_closed + 5s);
  return sim.cluster().ListSessions(kShardA, kSlice).size();
}

TEST(ClosedConnectionTest, ResetAfterReorderedDataAndACrossedAckEndsItsSession) {
  EXPECT_EQ(CountSessionsAfterCrossedAck(/*is_reordered=*/false), 0);
  EXPECT_EQ(CountSessionsAfterCrossedAck(/*is_reordered=*/true), 0);
}

}  // namespace
}  // namespace shardnat::sim
