// Hosts' close notices on their way to a session, and their effect on tenants' caps.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr Duration kClosedTimeout = nat::IdleTimeouts().tcp_closed;

size_t CountAllSessions(Scenario& sim) {
  size_t count = 0;
  for (const auto& [id, record] : sim.store().state()->slices) {
    count += sim.cluster().FindSlice(sim.GetOwner(id), id)->GetSessionCount();
  }
  return count;
}

bool HasMessageType(const Message& message, tunnel::MessageType type) {
  const auto header = tunnel::ReadHeader<tunnel::AttachedHeader>(message.datagram);
  return header &&
         (header->hop.type == tunnel::Type::kHostMessage ||
          header->hop.type == tunnel::Type::kShardMessage) &&
         header->stamp.message_type == type;
}

Selector SelectMessages(tunnel::MessageType type) {
  return {.filter = [type](const Message& message) { return HasMessageType(message, type); }};
}

TEST(CloseNoticeTest, TakeoverSendsHostsNoPacketAboutIdleConnections) {
  OwnershipScenario sim;
  sim.ConnectFlows(1000);
  sim.RunFor(1s);
  const Network::RuleId rule = sim.network().ImpairMessages(
      {.to = {kAllHosts},
       .filter =
           [](const Message& message) {
             return ContainsFrame(message.datagram, FrameType::kDelivery);
           }},
      {});
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(3min);
  EXPECT_EQ(sim.network().GetMatchCount(rule), 0);
  sim.AuditAllFlows();
}

TEST(CloseNoticeTest, CrashRefusesNoQueryOfATenantAtTwoThirdsOfItsCap) {
  for (const Node shard : {kShardA, kShardB}) {
    OwnershipScenario sim;
    FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
    spec.remote.port = packet::udp::kDnsPort;
    sim.administrator().SetTenantSettings(spec.vm.tenant, {.session_cap = 150});
    const packet::PacketSpec message{.payload = std::string(12, 'x')};
    for (spec.inside_port = 1000; spec.inside_port < 1400; ++spec.inside_port) {
      if (spec.inside_port == 1130) {
        sim.cluster().CrashNode(shard);
        sim.RunFor(300ms);
      }
      RawFlow flow(sim, spec, message);
      ASSERT_TRUE(flow.IsTranslated(Side::kServer, message)) << spec.inside_port;
      sim.RunFor(80ms);
    }
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.refused.session_cap"), 0);
  }
}

TEST(CloseNoticeTest, HalfClosedConnectionEndsOnlyUnderItsTenantsTimeout) {
  OwnershipScenario sim;
  sim.administrator().SetTenantSettings(TenantId{2}, {.tcp_half_closed_timeout = 20s});
  sim.RunFor(10s);
  const Flow& kept = sim.ConnectFlow({sim.GetVm(1)});
  const Flow& open = sim.ConnectFlow({sim.GetVm(2)});
  sim.traffic().SendFin(kept, Side::kVm);
  for (const Side side : {Side::kVm, Side::kServer}) {
    const Flow& flow = sim.ConnectFlow({sim.GetVm(2)});
    sim.traffic().SendFin(flow, side);
    sim.traffic().AbandonFlow(flow);
  }
  sim.RunFor(19'900ms);
  EXPECT_EQ(CountAllSessions(sim), 4);
  sim.RunFor(1500ms);
  EXPECT_EQ(CountAllSessions(sim), 2);
  sim.RunFor(5min);
  EXPECT_TRUE(sim.AuditFlow(kept));
  EXPECT_TRUE(sim.AuditFlow(open));
}

TEST(CloseNoticeTest, ReachesSessionsOnAPreviousHolderAndOnItsReferralsTargets) {
  Options options;
  SetPortCount(options, 16);
  OwnershipScenario sim(options);
  for (int count = 0; count < 30; ++count)
    ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  ASSERT_GT(sim.cluster().GetCounter(kAllShards, "shard.flow_referred"), 0);
  // A packet from the VM would get its host a redirect.
  for (const Flow& flow : sim.traffic().flows()) sim.traffic().ResetFlow(flow, Side::kServer);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(kClosedTimeout + 1s);
  EXPECT_EQ(CountAllSessions(sim), 0);
}

TEST(CloseNoticeTest, IsRepeatedUntilItsAckAndNoLonger) {
  for (const auto type : {tunnel::MessageType::kCloseNotices, tunnel::MessageType::kCloseAcks}) {
    OwnershipScenario sim;
    sim.traffic().CloseFlow(sim.ConnectFlow(sim.MakeFlowSpec()), Side::kVm);
    sim.network().DropMessages(SelectMessages(type));
    sim.RunFor(kClosedTimeout + 20s);
    EXPECT_EQ(CountAllSessions(sim), type == tunnel::MessageType::kCloseNotices ? 1 : 0);
    sim.network().RemoveAllRules();
    sim.RunFor(5s);
    EXPECT_EQ(CountAllSessions(sim), 0);
    const Network::RuleId rule =
        sim.network().DropMessages(SelectMessages(tunnel::MessageType::kCloseNotices));
    sim.RunFor(20s);
    EXPECT_EQ(sim.network().GetMatchCount(rule), 0);
  }
}

TEST(CloseNoticeTest, OneMessageAcksAllVmsOfAHost) {
  OwnershipScenario sim;
  for (const int tenant : {1, 2}) {
    const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(tenant, /*host=*/0)}, kSlice);
    ASSERT_TRUE(sim.ConnectFlow(spec).is_established);
  }
  for (const Flow& flow : sim.traffic().flows()) sim.traffic().CloseFlow(flow, Side::kVm);
  const Network::RuleId acks =
      sim.network().ImpairMessages(SelectMessages(tunnel::MessageType::kCloseAcks), {});
  sim.RunFor(kClosedTimeout + 20s);
  EXPECT_EQ(CountAllSessions(sim), 0);
  EXPECT_EQ(sim.network().GetMatchCount(acks), 1);  // A repeated notice would get another.
}

TEST(CloseNoticeTest, AcksWaitForTheHostsNextNotices) {
  OwnershipScenario sim;
  sim.ConnectFlows(40);
  for (const Flow& flow : sim.traffic().flows()) {
    sim.traffic().CloseFlow(flow, Side::kVm);
    sim.RunFor(100ms);
  }
  const Network::RuleId acks =
      sim.network().ImpairMessages(SelectMessages(tunnel::MessageType::kCloseAcks), {});
  sim.RunFor(kClosedTimeout + 20s);
  EXPECT_EQ(CountAllSessions(sim), 0);
  EXPECT_LE(sim.network().GetMatchCount(acks), 4s / tunnel::kMaxCloseAckDelay + 2);
}

TEST(CloseNoticeTest, ReplyInTransitAtTheTimeoutKeepsItsSession) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec(Protocol::kUdp);
  spec.inside_port = 40'000;
  spec.remote.port = packet::udp::kDnsPort;
  const packet::PacketSpec message{.payload = "id"};
  RawFlow flow(sim, spec, message);
  ASSERT_TRUE(flow.IsTranslated(Side::kServer, message));
  sim.RunFor(nat::IdleTimeouts().answered_dns - 50ms);
  const Network::RuleId rule =
      sim.network().ImpairMessages({{kShardA}, {kAllHosts}}, {.delay = 700ms});
  flow.ExchangePacket(Side::kServer, message);
  sim.network().RemoveRule(rule);
  sim.RunFor(5s);
  ASSERT_EQ(sim.traffic().TakeRawPackets().size(), 1);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, message));
}

// Returns the rule that holds the first SYN of a connection, which its retransmission has opened.
Network::RuleId HoldSynOfAResetConnection(OwnershipScenario& sim) {
  const auto is_first_packet = [is_first = true](const Message& message) mutable {
    return ContainsFrame(message.datagram, FrameType::kOutbound) && std::exchange(is_first, false);
  };
  const auto rule = sim.network().HoldMessages({.from = {kAllHosts}, .filter = is_first_packet});
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.traffic().SendPacket(flow, Side::kVm);
  EXPECT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 100ms));
  sim.traffic().ResetFlow(flow, Side::kVm);
  return rule;
}

// The network holds that SYN until `delay` after the reset.
size_t CountSessionsAfterLateSyn(Duration delay, bool has_crash, bool has_earlier_session) {
  Options options = MakeShortLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_closed = 300ms;
  OwnershipScenario sim(options);
  if (has_earlier_session) {
    // The buddy's last reading of the host's clock comes with this first session of the VM.
    Selector hellos_to_buddy = SelectMessages(tunnel::MessageType::kHello);
    hellos_to_buddy.to = {kShardB};
    sim.network().DropMessages(hellos_to_buddy);
    sim.ConnectFlow(sim.MakeFlowSpec());
    sim.RunFor(200ms);
  }
  const auto rule = HoldSynOfAResetConnection(sim);
  sim.RunFor(delay - 100ms);
  // No message of the VM tells the next owner that the SYN is old.
  const auto messages = sim.network().DropMessages(SelectMessages(tunnel::MessageType::kHello));
  if (has_crash) sim.cluster().CrashNode(kShardA);
  sim.RunFor(100ms);
  sim.network().RemoveRule(rule);
  sim.RunFor(10ms);
  if (delay > options.shard.link.max_packet_age) {
    EXPECT_EQ(sim.traffic().flows().back().undelivered_count, 1);
  }
  sim.network().RemoveRule(messages);
  sim.RunFor(2 * nat::IdleTimeouts().tcp_opening);
  return CountAllSessions(sim) - (has_earlier_session ? 1 : 0);
}

TEST(CloseNoticeTest, SynThatArrivesAfterItsNoticeLeavesNoSession) {
  for (const bool has_earlier_session : {false, true}) {
    SCOPED_TRACE(has_earlier_session);
    EXPECT_EQ(CountSessionsAfterLateSyn(800ms, /*has_crash=*/true, has_earlier_session), 0);
    EXPECT_EQ(CountSessionsAfterLateSyn(1500ms, /*has_crash=*/false, has_earlier_session), 0);
    EXPECT_EQ(CountSessionsAfterLateSyn(1500ms, /*has_crash=*/true, has_earlier_session), 0);
  }
}

TEST(CloseNoticeTest, SynThatArrivesAfterItsNoticeLeavesNoSessionOnARestartedOwner) {
  OwnershipScenario sim;
  const auto rule = HoldSynOfAResetConnection(sim);
  sim.RunFor(kClosedTimeout + 1s);
  ASSERT_EQ(CountAllSessions(sim), 0);
  sim.network().DropMessages(SelectMessages(tunnel::MessageType::kHello));
  sim.cluster().CrashNode(kShardA);
  sim.cluster().StartNode(kShardA);
  sim.RunFor(1s);
  ASSERT_TRUE(sim.WaitForFailback(20s));
  sim.network().RemoveRule(rule);
  sim.RunFor(100ms);
  EXPECT_EQ(CountAllSessions(sim), 0);
}

// Its connection's notice may have passed it.
TEST(CloseNoticeTest, SynThatExceedsTheMaximumAgeWhileItWaitsOpensNoSession) {
  Options options;
  UseShortTimers(options);
  OwnershipScenario sim(options);
  const auto cut = sim.CutLinks({kShardA}, {kAllShards});
  sim.RunFor(200ms);
  sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(options.shard.link.max_packet_age + 50ms);
  sim.network().RemoveRule(cut);
  sim.RunFor(300ms);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.session_created"), 0);
}

TEST(CloseNoticeTest, DeleteLeavesWithTheNextCreateOfAnySliceOrWithinTheDeferral) {
  for (const bool has_create : {false, true}) {
    Options options{.slices_per_shard = 2};
    options.shard.replication.spread_buddies = false;  // So that both slices share a link.
    OwnershipScenario sim(options);
    sim.traffic().ResetFlow(sim.ConnectFlow(sim.MakeFlowSpec()), Side::kVm);
    const FlowSpec other_slice = sim.PlaceOnSlice({sim.GetVm()}, SliceId{1});
    const auto get_count = [&](const std::string& name) {
      return sim.cluster().GetCounter(kShardA, name);
    };
    ASSERT_TRUE(sim.RunUntil([&] { return get_count("shard.session_ended_by_host") == 1; },
                             kClosedTimeout + 1s, 100us));
    const auto is_deleted = [&] { return sim.cluster().ListSessions(kShardB, sim.kSlice).empty(); };
    if (has_create) sim.traffic().OpenFlow(other_slice);
    EXPECT_EQ(sim.RunUntil(is_deleted, replication::kMaxDeferral / 2, 100us), has_create);
    EXPECT_TRUE(sim.RunUntil(is_deleted, replication::kMaxDeferral, 100us));
    sim.RunFor(10ms);
    EXPECT_EQ(get_count("shard.log_retransmission"), 0);
  }
}

TEST(CloseNoticeTest, LateNoticeEndsNoLaterConnectionOrQuery) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    for (const bool has_crash : {false, true}) {
      OwnershipScenario sim;
      FlowSpec spec = sim.MakeFlowSpec(protocol);
      spec.inside_port = 40'000;
      spec.remote.port = packet::udp::kDnsPort;
      const packet::PacketSpec first_packet{.tcp_flags = packet::tcp::kSyn,
                                            .payload = protocol == Protocol::kUdp ? "id" : ""};
      RawFlow(sim, spec, first_packet)
          .ExchangePacket(
              Side::kServer,
              {.tcp_flags = packet::tcp::kRst, .sequence = 1, .payload = first_packet.payload});
      Selector notices = SelectMessages(tunnel::MessageType::kCloseNotices);
      notices.from = {kAllHosts};
      const Network::RuleId rule = sim.network().HoldMessages(notices);
      ASSERT_TRUE(sim.WaitForMatch(rule, kClosedTimeout + 2s));

      RawFlow next_flow(sim, spec, first_packet);
      if (has_crash) sim.cluster().CrashNode(kShardA);
      sim.RunFor(300ms);
      sim.network().RemoveRule(rule);
      sim.RunFor(30s);
      sim.traffic().TakeRawPackets();
      EXPECT_TRUE(next_flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
    }
  }
}

}  // namespace
}  // namespace shardnat::sim
