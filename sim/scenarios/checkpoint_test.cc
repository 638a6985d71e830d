// Closes and idle times across changes of owner.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using packet::tcp::kRst;
using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr Duration kClosedTimeout = 1s;
constexpr Duration kUdpTimeout = 8s;

Options GetOptions() {
  Options options;
  options.shard.replication.lease = 2s;
  options.shard.slice.nat.timeouts = {.tcp_closed = kClosedTimeout, .udp = kUdpTimeout};
  return options;
}

// A session outlives the deposed owner's lease. As in the defaults, that adds nothing to the
// timeout.
Options GetShortLeaseOptions() {
  Options options = GetOptions();
  options.shard.replication.lease = kClosedTimeout;
  return options;
}

size_t CountSessions(Scenario& sim) {
  return sim.cluster().FindSlice(sim.GetOwner(kSlice), kSlice)->GetSessionCount();
}

FlowSpec MakeFixedPortSpec(const OwnershipScenario& sim, Protocol protocol) {
  FlowSpec spec = sim.MakeFlowSpec(protocol);
  spec.inside_port = 40'000;
  return spec;
}

void ExpectOnlyExactResetToClose(bool is_crash, bool is_data_acked, Duration idle_duration) {
  SCOPED_TRACE(fmt::format("is_crash {}, is_data_acked {}, idle for {}", is_crash, is_data_acked,
                           FormatDuration(idle_duration)));
  OwnershipScenario sim(GetOptions());
  RawFlow flow(sim, MakeFixedPortSpec(sim, Protocol::kTcp));
  flow.SendPacket(Side::kServer,
                  flow.BuildPacket(Side::kServer, {.sequence = 1, .ack = 1, .payload = "data"}));
  if (is_data_acked) {
    sim.RunFor(10ms);
    flow.SendPacket(Side::kVm, flow.BuildPacket(Side::kVm, {.sequence = 1, .ack = 5}));
  }
  sim.RunFor(idle_duration);
  if (is_crash) {
    sim.cluster().CrashNode(kShardA);
  } else {
    ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  }
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  sim.RunFor(100ms);
  for (const uint32_t sequence : {4U, 6U, 1U << 31, 5U}) {
    flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = sequence});
    sim.RunFor(2 * kClosedTimeout);
    EXPECT_EQ(CountSessions(sim), sequence == 5 ? 0 : 1) << sequence;
  }
}

TEST(CheckpointTest, NewOwnerVerifiesAServersResetOfAnIdleFlow) {
  for (const bool is_data_acked : {false, true}) {
    ExpectOnlyExactResetToClose(/*is_crash=*/true, is_data_acked, nat::kCheckpointDelay + 10ms);
    for (const Duration idle_duration : {1ms, 4ms, 6ms, 1000ms}) {
      ExpectOnlyExactResetToClose(/*is_crash=*/true, is_data_acked, idle_duration);
      ExpectOnlyExactResetToClose(/*is_crash=*/false, is_data_acked, idle_duration);
    }
  }
}

TEST(CheckpointTest, OnlyAResetThatTheVmAcceptsEndsASessionWithALostCheckpoint) {
  for (const Duration idle_duration : {1ms, 4ms, 6ms, 900ms, 1010ms}) {
    OwnershipScenario sim(GetShortLeaseOptions());
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(idle_duration);
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(200ms);
    for (const uint32_t sequence : {4U, 1U << 31}) {
      sim.cluster().SendFromInternet(packet::BuildPacket({.source = flow.key.remote,
                                                          .destination = *flow.public_endpoint,
                                                          .tcp_flags = kRst,
                                                          .sequence = sequence}));
      sim.RunFor(2 * kClosedTimeout);
      EXPECT_EQ(CountSessions(sim), 1);
    }
    sim.traffic().ResetFlow(flow, Side::kServer);
    sim.RunFor(2 * kClosedTimeout);
    EXPECT_EQ(CountSessions(sim), 0) << FormatDuration(idle_duration);
  }
}

TEST(CheckpointTest, ResetAfterASegmentWhoseCheckpointWasLostEndsTheSession) {
  Options options = GetShortLeaseOptions();
  options.router_count = 1;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const Flow& ack_carrier = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.RunFor(100ms);
  sim.traffic().SendPacket(flow, Side::kServer);
  for (int count = 0; count < 4; ++count) {
    sim.RunFor(1ms);
    sim.traffic().SendPacket(ack_carrier, Side::kServer);
  }
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(200ms);
  sim.traffic().ResetFlow(flow, Side::kServer);
  sim.RunFor(2 * kClosedTimeout);
  EXPECT_EQ(CountSessions(sim), 1);
}

TEST(CheckpointTest, ResetJustBeforeACrashEndsTheSession) {
  for (Duration delay = 0ms; delay <= 10ms; delay += 1ms) {
    OwnershipScenario sim(GetShortLeaseOptions());
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.RunFor(100ms);
    sim.traffic().ResetFlow(flow, Side::kServer);
    sim.RunFor(delay);
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(2 * kClosedTimeout);
    EXPECT_EQ(CountSessions(sim), 0) << FormatDuration(delay);
  }
}

TEST(CheckpointTest, CheckpointsResumeSoonAfterABuddyOutage) {
  OwnershipScenario sim(GetOptions());
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kIcmp));  // The worker tracks it.
  const auto cut = sim.CutLinks({kShardA}, {kAllShards});
  for (int second = 0; second < 7; ++second) {
    sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(1s);
  }
  sim.network().RemoveRule(cut);
  sim.RunFor(3s);
  sim.traffic().SendPacket(flow, Side::kVm);
  constexpr Duration kIdleDuration = nat::kCheckpointDelay + 300ms;
  sim.RunFor(kIdleDuration);
  EXPECT_LE(sim.cluster().ListSessions(sim.GetBuddy(kSlice), kSlice).at(0).idle_duration,
            kIdleDuration + nat::kTickDuration);
}

TEST(CheckpointTest, ResetAfterABuddyOutageAndACrashEndsTheSession) {
  OwnershipScenario sim(GetOptions());
  const Flow& earlier_flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const auto cut = sim.CutLinks({kShardA}, {kAllShards});
  for (int second = 0; second < 7; ++second) {
    sim.traffic().SendPacket(earlier_flow, Side::kServer);
    sim.RunFor(1s);
  }
  sim.network().RemoveRule(cut);
  sim.RunFor(3s);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(300ms);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(200ms);
  sim.traffic().ResetFlow(flow, Side::kServer);
  sim.RunFor(3 * kClosedTimeout);
  EXPECT_EQ(CountSessions(sim), 1);
}

TEST(CheckpointTest, ReplayedHandshakeDoesNotReopenItsClosedSession) {
  OwnershipScenario sim(GetOptions());
  RawFlow flow(sim, MakeFixedPortSpec(sim, Protocol::kTcp));
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = 1});
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(200ms);
  for (const packet::PacketSpec& copy :
       {packet::PacketSpec{.tcp_flags = packet::tcp::kSyn}, {.sequence = 1, .ack = 1}}) {
    SendCopyBehindHost(sim, Node::Host(0), sim.GetVm().id, flow.BuildPacket(Side::kVm, copy));
  }
  sim.RunFor(2 * kClosedTimeout);
  EXPECT_EQ(CountSessions(sim), 0);
}

TEST(CheckpointTest, HandoffToADistantBuddySendsTheBacklogBeforeItStalls) {
  OwnershipScenario sim;
  sim.ConnectFlows(30'000);
  sim.network().ImpairMessages({.from = {kShardA}, .to = {kShardB}, .both_ways = true},
                               {.delay = 6ms});
  size_t flow_index = 0;
  const auto send_packets = [&](Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(1ms)) {
      for (int count = 0; count < 30; ++count) {
        const auto& flows = sim.traffic().flows();
        sim.traffic().SendPacket(flows[flow_index++ % flows.size()], Side::kServer);
      }
    }
  };
  send_packets(1s);

  const size_t first_packet = sim.traffic().packets().size();
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  send_packets(500ms);
  sim.RunFor(100ms);
  EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
  EXPECT_EQ(sim.cluster().GetCounters(kAllShards)["shard.takeover"], 0);
  EXPECT_LT(ToMilliseconds(sim.GetMaxPacketDelay(first_packet)), 40);
}

// A copy of the SYN arrives between the two FINs of a session of `session_age`.
void ExpectCloseDespiteSynCopy(Duration session_age) {
  using packet::tcp::kAck, packet::tcp::kFin;
  OwnershipScenario sim(GetOptions());
  sim.cluster().PauseNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  sim.cluster().ResumeNode(kShardA);
  sim.RunFor(500ms);
  RawFlow flow(sim, MakeFixedPortSpec(sim, Protocol::kTcp));
  sim.RunFor(session_age);
  flow.ExchangePacket(Side::kVm, {.sequence = 1, .ack = 1, .payload = "data"});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kFin | kAck, .sequence = 1, .ack = 5});
  flow.ExchangePacket(Side::kVm, {.sequence = 5, .ack = 2});
  // The copy that waited in the paused owner's socket, for a session that the new owner created.
  SendCopyBehindHost(sim, Node::Host(0), sim.GetVm().id,
                     flow.BuildPacket(Side::kVm, {.tcp_flags = packet::tcp::kSyn}));
  flow.ExchangePacket(Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 5, .ack = 2});
  flow.ExchangePacket(Side::kServer, {.sequence = 2, .ack = 6});
  sim.RunFor(3 * kClosedTimeout);
  EXPECT_EQ(CountSessions(sim), 0);
}

TEST(CheckpointTest, SynRelayedByAResumedOwnerDoesNotRevertAFin) {
  ExpectCloseDespiteSynCopy(0s);
  ExpectCloseDespiteSynCopy(3s);
}

TEST(CheckpointTest, IdleSessionExpiresDespiteFrequentCrashes) {
  OwnershipScenario sim(GetOptions());
  sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  for (const Time end = sim.now() + 2 * kUdpTimeout + 3s; sim.now() < end;) {
    const Node owner = sim.GetOwner(kSlice);
    sim.cluster().CrashNode(owner);
    sim.RunFor(1s);
    sim.cluster().StartNode(owner);
    sim.RunFor(1s);
  }
  EXPECT_EQ(CountSessions(sim), 0);
}

// Leaves B as the owner of a session that is overdue although A refreshed it 3 s ago.
const Flow& MakeLiveFlowOverdue(OwnershipScenario& sim) {
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.RunFor(kUdpTimeout - 1s);
  sim.CutLinks({kShardA}, {kAllShards});
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
  sim.RunFor(50ms);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(3s);
  return flow;
}

TEST(CheckpointTest, PacketOfAnOverdueSessionCountsAfterTheNextCrash) {
  for (const Duration delay_before_crash : {50ms, 700ms}) {
    OwnershipScenario sim(GetOptions());
    const Flow& flow = MakeLiveFlowOverdue(sim);
    sim.CutLinks({kShardB}, {kAllShards});
    const bool is_delivered = sim.ProbeFlow(flow, Side::kServer, delay_before_crash);
    // Without a buddy the packet waits until a successor would restart every timer.
    EXPECT_EQ(is_delivered, delay_before_crash == 700ms);
    sim.RunFor(50ms);
    sim.cluster().CrashNode(kShardB);
    sim.RunFor(is_delivered ? kUdpTimeout - 200ms : 1s);
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

TEST(CheckpointTest, ReplayedResetDoesNotCloseATupleWhoseReuseWasForgotten) {
  for (const bool is_from_vm : {true, false}) {
    OwnershipScenario sim(GetOptions());
    RawFlow flow(sim, MakeFixedPortSpec(sim, Protocol::kTcp));
    sim.RunFor(100ms);
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(200ms);
    constexpr uint32_t kOldSequence = 900'000'000;
    for (const packet::PacketSpec& spec :
         {packet::PacketSpec{.sequence = kOldSequence, .ack = kOldSequence},
          {.tcp_flags = kRst, .sequence = kOldSequence}}) {
      if (is_from_vm) {
        flow.ExchangePacket(Side::kVm, spec);
      } else {
        SendCopyBehindHost(sim, Node::Host(0), sim.GetVm().id, flow.BuildPacket(Side::kVm, spec));
        sim.traffic().TakeRawPackets();
      }
    }
    sim.RunFor(2 * kClosedTimeout);
    EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
  }
}

}  // namespace
}  // namespace shardnat::sim
