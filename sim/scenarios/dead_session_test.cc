// Sessions that outlive their flows because of stale copies, TIME-WAIT or undeliverable replies.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kSyn;

constexpr Duration kTimeout = 16s;

Options UseOneTimeout() {
  Options options;
  nat::IdleTimeouts& timeouts = options.shard.slice.nat.timeouts;
  timeouts.tcp_established = timeouts.udp = timeouts.icmp = kTimeout;
  return options;
}

class DeadSessionScenario : public OwnershipScenario {
 public:
  using OwnershipScenario::OwnershipScenario;

  size_t CountSessions() {
    return cluster().FindSlice(GetOwner(kSlice), kSlice)->GetSessionCount();
  }
  void ConnectFlowOfEachProtocol() {
    for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
      ConnectFlow(MakeFlowSpec(protocol));
    }
  }
  void SendReplies(Duration duration) {
    for (const Time end = now() + duration; now() < end; RunFor(500ms)) {
      for (const Flow& flow : traffic().flows()) traffic().SendPacket(flow, Side::kServer);
    }
  }
  void AbandonFlows() {
    for (const Flow& flow : traffic().flows()) traffic().AbandonFlow(flow);
  }
  // No record tells the shards of it.
  void RemoveVmFromItsHost() {
    cluster().GetWorker(Node::Host(0)).QueueInput([this](Time /*now*/) {
      EXPECT_TRUE(cluster().GetCore<host::HostAgent>(Node::Host(0)).DetachVm(GetVm().id).ok());
    });
  }
  void CrashAndRestartOwner() {
    const Node owner = GetOwner(kSlice);
    cluster().CrashNode(owner);
    RunFor(1s);
    cluster().StartNode(owner);
    ASSERT_TRUE(WaitUntilHealthy());
  }
};

TEST(DeadSessionTest, NoStaleCopiesKeepAClosedConnection) {
  const std::vector<std::pair<Side, packet::PacketSpec>> segments = {
      {Side::kVm, {.tcp_flags = kSyn}},
      {Side::kServer, {.tcp_flags = kSyn | kAck, .ack = 1}},
      {Side::kVm, {.sequence = 1, .ack = 1}},
      {Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 1}},
      {Side::kServer, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 2}},
      {Side::kVm, {.sequence = 2, .ack = 2}}};
  constexpr size_t kHandshakeSize = 3;
  // Every subset of the first `sent_count` segments is repeated before the others follow.
  for (size_t sent_count = kHandshakeSize; sent_count <= segments.size(); ++sent_count) {
    for (uint32_t subset = 1; subset < 1U << sent_count; subset += 2) {
      Options options;
      options.shard.slice.nat.timeouts.tcp_opening = 10s;
      DeadSessionScenario sim(options);
      FlowSpec spec = sim.MakeFlowSpec();
      spec.inside_port = 40'000;
      RawFlow flow(sim, spec);
      const auto send = [&](size_t index) {
        flow.ExchangePacket(segments[index].first, segments[index].second);
      };
      sim.RunFor(2500ms);
      for (size_t index = kHandshakeSize; index < sent_count; ++index) send(index);
      for (size_t index = 0; index < sent_count; ++index) {
        if ((subset >> index & 1) == 0) continue;
        if (segments[index].first == Side::kServer) {
          send(index);
        } else {
          SendCopyBehindHost(sim, Node::Host(0), spec.vm.id,
                             flow.BuildPacket(Side::kVm, segments[index].second));
        }
      }
      for (size_t index = sent_count; index < segments.size(); ++index) send(index);

      sim.RunUntil([&] { return sim.CountSessions() == 0; }, 20s, 500ms);
      EXPECT_EQ(sim.CountSessions(), 0) << "sent_count " << sent_count << ", subset " << subset;
    }
  }
}

TEST(DeadSessionTest, SimultaneousCloseOnAnIsolatedOwnerEnds) {
  DeadSessionScenario sim(MakeShortLeaseOptions());
  const Flow& closed = sim.ConnectFlow(sim.MakeFlowSpec());
  const Flow& half_closed = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.CutLinks({kShardA}, {kAllShards});
  sim.RunFor(100ms);
  for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendFin(closed, side);
  sim.traffic().SendFin(half_closed, Side::kVm);
  sim.RunFor(400ms);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(20s);
  EXPECT_EQ(sim.CountSessions(), 1);
  sim.RunFor(5min);
  EXPECT_EQ(sim.CountSessions(), 1);
}

TEST(DeadSessionTest, RepeatedTakeoversDoNotKeepAnAbandonedConnection) {
  DeadSessionScenario sim(MakeShortLeaseOptions(UseOneTimeout()));
  sim.ConnectFlow(sim.MakeFlowSpec());
  sim.AbandonFlows();
  // The last takeover before the session is overdue grants one lease and one more timeout.
  for (const Time end = sim.now() + 2 * kTimeout + 12s; sim.now() < end; sim.RunFor(7s)) {
    sim.CrashAndRestartOwner();
  }
  sim.RunFor(10s);
  EXPECT_EQ(sim.CountSessions(), 0);
}

TEST(DeadSessionTest, UndeliverableRepliesKeepNoSession) {
  for (const bool is_host_dead : {false, true}) {
    DeadSessionScenario sim(UseOneTimeout());
    sim.ConnectFlowOfEachProtocol();
    sim.AbandonFlows();
    is_host_dead ? sim.cluster().CrashNode(Node::Host(0)) : sim.RemoveVmFromItsHost();
    // Replies are sent on for a timeout and may arrive, so the port must stay bound for another.
    sim.SendReplies(2 * kTimeout);
    EXPECT_EQ(sim.CountSessions(), 3);
    sim.SendReplies(kTimeout * 5 / 8);
    EXPECT_EQ(sim.CountSessions(), 0);
  }
}

TEST(DeadSessionTest, UndeliverableRepliesKeepNoSessionThroughRepeatedTakeovers) {
  DeadSessionScenario sim(UseOneTimeout());
  sim.ConnectFlowOfEachProtocol();
  sim.AbandonFlows();
  sim.RemoveVmFromItsHost();
  for (int count = 0; count < 3; ++count) {
    sim.SendReplies(8s);
    sim.CrashAndRestartOwner();
  }
  sim.SendReplies(kTimeout + 12s);  // A takeover extends each deadline by a lease.
  EXPECT_EQ(sim.CountSessions(), 0);
}

TEST(DeadSessionTest, PacketsOfAVmKeepItsSessionWhileItsHostGetsNoQuery) {
  Options options;
  UseShortTimers(options);
  Scenario sim(options);
  const Flow& flow = sim.ConnectFlow({sim.GetVm(), packet::Protocol::kUdp});
  sim.network().DropMessages({.from = {kAllShards}, .to = {kAllHosts}});
  for (int count = 0; count < 20; ++count) {
    const auto has_ended = [&] {
      const SliceId slice = sim.GetSlice(flow).id;
      return sim.cluster().ListSessions(sim.GetOwner(slice), slice).empty();
    };
    ASSERT_FALSE(sim.RunUntil(has_ended, options.shard.slice.nat.timeouts.udp / 2, 10ms));
    ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  }
}

TEST(DeadSessionTest, CloseThroughALostBuddyEndsItsSession) {
  DeadSessionScenario sim(MakeShortLeaseOptions({.shard_count = 5}));
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(140s);
  const Node buddy = sim.GetBuddy(sim.kSlice);
  sim.CutLinks({kShardA}, {kAllRouters, buddy});
  sim.traffic().ResetFlow(flow, Side::kServer);
  ASSERT_TRUE(sim.RunUntil([&] { return flow.undelivered_count == 0; }, 30ms));
  sim.RunFor(5ms);  // The router drops its copy.
  sim.cluster().CrashNode(buddy);
  sim.network().RemoveAllRules();
  sim.RunFor(20s);
  EXPECT_EQ(sim.GetSlice(sim.kSlice).epoch, 1);
  EXPECT_EQ(sim.CountSessions(), 0);
}

TEST(DeadSessionTest, FailbackDelaysNoExpiry) {
  DeadSessionScenario sim(UseOneTimeout());
  sim.CrashAndRestartOwner();
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  ASSERT_TRUE(sim.WaitForFailback());
  sim.RunFor(flow.expiry_time + 500ms - sim.now());
  EXPECT_EQ(sim.CountSessions(), 0);
}

TEST(DeadSessionTest, RepliesKeepTheirSessionsWhileNoRouterForwardsTheHostsPackets) {
  DeadSessionScenario sim(UseOneTimeout());
  sim.ConnectFlowOfEachProtocol();
  const auto has_packet = [](const Message& message) {
    return !GetTunneledPacket(message.datagram).empty();
  };
  sim.network().DropMessages({.from = {kAllHosts}, .to = {kAllRouters}, .filter = has_packet});
  sim.SendReplies(3 * kTimeout);
  for (const Flow& flow : sim.traffic().flows()) EXPECT_EQ(flow.undelivered_count, 0);
}

TEST(DeadSessionTest, HostsAnswerDoesNotDependOnTheFlowsHome) {
  DeadSessionScenario sim(UseOneTimeout());
  sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.SendReplies(2 * kTimeout);
  EXPECT_EQ(sim.CountSessions(), 1);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.lookup_relayed"), 0);
}

TEST(DeadSessionTest, InboundOnlyFlowsSurviveAnAgentsRestartAMoveAndATakeover) {
  DeadSessionScenario sim(UseOneTimeout());
  sim.ConnectFlowOfEachProtocol();
  sim.SendReplies(3 * kTimeout);
  sim.cluster().CrashNode(Node::Host(0));
  sim.SendReplies(kTimeout - 2s);
  sim.cluster().StartNode(Node::Host(0));
  sim.SendReplies(2 * kTimeout);
  sim.cluster().MoveVm(sim.GetVm(), Node::Host(1));
  sim.SendReplies(2 * kTimeout);
  sim.cluster().CrashNode(kShardA);
  sim.SendReplies(2 * kTimeout);
  EXPECT_EQ(sim.CountSessions(), 3);
  EXPECT_TRUE(sim.traffic().TakeRawPackets().empty());
  sim.AuditAllFlows();
}

}  // namespace
}  // namespace shardnat::sim
