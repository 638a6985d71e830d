// What keeps a session alive, and what ends it.

#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;

constexpr SliceId kSlice{0};

Options GetLongRunOptions() {
  Options options{.shard_count = 2, .host_count = 1};
  UseSlowHeartbeats(options);
  return options;
}

TEST(SessionLifetimeTest, TrafficInEitherDirectionKeepsASessionOnBothReplicas) {
  Options options;
  UseShortTimers(options);
  Scenario sim(options);
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  const Flow& upload = sim.ConnectFlow(spec);
  const Flow& download = sim.ConnectFlow(spec);
  const Flow& keepalive = sim.ConnectFlow(spec);
  for (int step = 0; step < 6; ++step) {
    sim.RunFor(options.shard.slice.nat.timeouts.tcp_established / 2);
    sim.traffic().SendPacket(upload, Side::kVm);
    sim.traffic().SendPacket(download, Side::kServer);
    sim.traffic().SendPacket(keepalive, Side::kVm, /*payload_size=*/0);
  }
  sim.cluster().CrashNode(sim.GetOwner(kSlice));
  for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
}

TEST(SessionLifetimeTest, BuddyLearnsAtOnceThatAnUnreachableVmHasReturned) {
  Options options;
  UseShortTimers(options);
  options.shard.slice.nat.timeouts.udp = 8s;
  Scenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(), Protocol::kUdp}, kSlice));
  const auto queries =
      sim.network().DropMessages({.to = {kAllHosts}, .filter = [](const Message& message) {
                                    return !GetTunneledPacket(message.datagram).empty();
                                  }});
  const auto is_unreachable = [&] {
    sim.traffic().SendPacket(flow, Side::kServer);
    return sim.cluster().GetCounter(kAllShards, "shard.dropped.inbound_without_session") > 0;
  };
  ASSERT_TRUE(sim.RunUntil(is_unreachable, 20s, 100ms));
  // The notice of the coming expiry gives the buddy that verdict.
  const auto get_idle_duration = [&] {
    return sim.cluster().ListSessions(sim.GetOwner(kSlice), kSlice).at(0).idle_duration;
  };
  ASSERT_TRUE(sim.RunUntil([&] { return get_idle_duration() > 7800ms; }, 8s, 10ms));
  sim.network().RemoveRule(queries);
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(60ms);  // The router then has no copy of that packet.
  sim.cluster().CrashNode(sim.GetOwner(kSlice));
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
}

TEST(SessionLifetimeTest, FlowLivesForTwoIdleHoursAndIsResetAfterTheTimeout) {
  Scenario sim(GetLongRunOptions());
  const Flow& survivor = sim.ConnectFlow({sim.GetVm()});
  const Flow& expired = sim.ConnectFlow({sim.GetVm()});
  sim.RunFor(7200s + 874s);  // Linux's default keepalive at its latest.
  EXPECT_TRUE(sim.AuditFlow(survivor));
  sim.RunFor(336s);
  EXPECT_FALSE(sim.ProbeFlow(expired, Side::kVm));
  EXPECT_EQ(expired.gateway_reset_count, 1);
}

TEST(SessionLifetimeTest, SegmentsOutsideTheWindowAreTranslated) {
  Scenario sim;
  RawFlow flow(sim, {.vm = sim.GetVm(), .inside_port = 40'000});
  for (const uint32_t sequence : {1U, 0U - 10'000'000, 1'000'000'000U, 5U}) {
    for (const Side sender : {Side::kServer, Side::kVm}) {
      EXPECT_TRUE(flow.IsTranslated(sender, {.sequence = sequence, .ack = 1, .payload = "data"}));
    }
  }
}

TEST(SessionLifetimeTest, SegmentsAfterAResetCreateNoSession) {
  Scenario sim;
  RawFlow flow(sim, {.vm = sim.GetVm(), .inside_port = 40'000});
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.tcp_flags = kRst, .sequence = 1}));
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, {.sequence = 1, .ack = 1, .payload = "data"}));
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, {.tcp_flags = kFin | kAck, .sequence = 5, .ack = 1}));
  sim.RunFor(11s);

  for (const uint8_t flags : std::initializer_list<uint8_t>{kAck, kFin | kAck}) {
    const std::vector<RawPacket> received = flow.ExchangePacket(Side::kVm, {.tcp_flags = flags});
    ASSERT_EQ(received.size(), 1);
    EXPECT_EQ(received[0].vm, sim.GetVm().id);
    EXPECT_TRUE(packet::ParsePacket(received[0].bytes).HasTcpFlag(kRst));
  }
  EXPECT_TRUE(flow.ExchangePacket(Side::kVm, {.tcp_flags = kRst}).empty());
  EXPECT_TRUE(flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst}).empty());
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.session_created"), 1);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.dropped.outbound_without_session"), 3);
}

TEST(SessionLifetimeTest, StaleResetDoesNotEndAnIdleFlow) {
  Scenario sim(GetLongRunOptions());
  RawFlow flow(sim, {.vm = sim.GetVm(), .inside_port = 40'000});
  for (const uint32_t sequence : {100U, 0U - 100, 1U << 31}) {
    flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = sequence});
  }
  sim.RunFor(10min);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1}));
}

// The ports that are not free, and the tenants' counts of them, on both replicas of every slice.
uint64_t CountUsedPorts(Scenario& sim) {
  uint64_t count = 0;
  for (const auto& [id, record] : sim.store().state()->slices) {
    for (const Node shard : {sim.GetOwner(id), sim.GetBuddy(id)}) {
      const slice::Slice& replica = *sim.cluster().FindSlice(shard, id);
      const nat::PortUsage ports = replica.GetStatus().ports;
      count += replica.GetSessionCount() + ports.total_count - ports.free_count;
      for (const slice::TenantStatus& tenant : replica.ListTenants()) {
        count += tenant.ports.bound_count + tenant.ports.quarantined_count +
                 tenant.ports.restricted_count;
      }
    }
  }
  return count;
}

TEST(SessionLifetimeTest, ChurnAcrossAFailoverLeaksNoPortOrQuota) {
  constexpr int kPortCount = 64;
  Options options;
  UseShortTimers(options);
  SetPortCount(options, kPortCount);
  options.shard.slice.nat.timeouts.tcp_established = 1h;
  Scenario sim(options);
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm()}, kSlice);
  sim.administrator().SetTenantSettings(spec.vm.tenant, {.session_cap = kPortCount / 2});

  for (int round = 0; round < 10 * kPortCount / 4; ++round) {
    sim.traffic().CloseFlow(sim.ConnectFlow(spec), round % 2 == 0 ? Side::kVm : Side::kServer);
    sim.traffic().ResetFlow(sim.ConnectFlow(spec), round % 2 == 0 ? Side::kVm : Side::kServer);
    sim.ConnectFlow({.vm = spec.vm, .remote = spec.remote, .is_server_silent = true});
    sim.ConnectFlow({spec.vm, Protocol::kUdp, spec.remote});
    if (round == 5 * kPortCount / 4) sim.cluster().CrashNode(sim.GetOwner(kSlice));
    sim.RunFor(300ms);
  }
  for (const Flow& flow : sim.traffic().flows()) ASSERT_TRUE(flow.public_endpoint) << flow.index;
  EXPECT_GT(CountUsedPorts(sim), 0);
  sim.RunFor(5s);
  EXPECT_EQ(CountUsedPorts(sim), 0);
  for (int index = 0; index < kPortCount / 2; ++index) {
    EXPECT_TRUE(sim.ConnectFlow(spec).is_established);
  }
}

TEST(SessionLifetimeTest, MovedVmKeepsItsFlows) {
  Scenario sim({.router_count = 4, .host_count = 4});
  const Flow& flow = sim.ConnectFlow({sim.GetVm()});
  for (int host = 1; host < 4; ++host) {
    sim.cluster().MoveVm(sim.GetVm(), Node::Host(host));
    sim.RunFor(100ms);
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

TEST(SessionLifetimeTest, NewVmWithAnOldAddressInheritsNoSession) {
  Scenario sim;
  FlowSpec spec{.vm = sim.GetVm(), .protocol = Protocol::kUdp, .inside_port = 40'000};
  RawFlow old_flow(sim, spec);
  sim.cluster().DetachVm(spec.vm);
  spec.vm = sim.cluster().AttachVm(spec.vm.tenant, spec.vm.address, Node::Host(0));
  sim.RunFor(100ms);
  EXPECT_TRUE(old_flow.ExchangePacket(Side::kServer, {}).empty());

  RawFlow new_flow(sim, spec);
  EXPECT_NE(new_flow.GetPublicEndpoint(), old_flow.GetPublicEndpoint());
  EXPECT_TRUE(old_flow.ExchangePacket(Side::kServer, {}).empty());
  EXPECT_TRUE(new_flow.IsTranslated(Side::kServer, {}));
}

}  // namespace
}  // namespace shardnat::sim
