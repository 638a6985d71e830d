// An outage delays the expiry of the sessions whose packets it may have lost, and of no others.

#include "sim/scenarios/raw_flow.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr Node kRouter = Node::Router(0);
constexpr Duration kUdpTimeout = 5s;
constexpr Duration kOutageExtension = nat::Settings().outage_extension;
// A host has an outage until it learns that its router has all routes.
constexpr Duration kStartupDuration = 1s;

Options MakeOptions(int router_count, bool has_single_homed_hosts = false) {
  Options options{.shard_count = 5,
                  .router_count = router_count,
                  .host_count = 4,
                  .has_single_homed_hosts = has_single_homed_hosts};
  options.shard.slice.nat.timeouts.udp = kUdpTimeout;
  return options;
}

TEST(OutageExpiryTest, BusySessionOutlivesAnOutageLongerThanItsTimeout) {
  for (const Impairment impairment : {Impairment{.loss_probability = 1}, Impairment{.delay = 1s}}) {
    Options options;
    UseShortTimers(options);
    Scenario sim(options);
    const Flow& flow = sim.ConnectFlow({sim.GetVm(), packet::Protocol::kUdp});
    const Duration timeout = options.shard.slice.nat.timeouts.udp;
    sim.network().ImpairMessages({{kAllRouters}, {kAllShards}}, impairment);
    for (int count = 0; count < 30; ++count) {
      sim.traffic().SendPacket(flow, Side::kServer);
      sim.RunFor(timeout / 10);
    }
    sim.network().RemoveAllRules();
    sim.RunFor(timeout / 2);
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
    sim.RunFor(6 * timeout);
    EXPECT_FALSE(sim.ProbeFlow(flow, Side::kServer));
  }
}

// Host 0 has only kRouter, and host 1 only another one.
class SingleHomedScenario : public Scenario {
 public:
  SingleHomedScenario() : Scenario(MakeOptions(2, /*has_single_homed_hosts=*/true)) {
    RunFor(kStartupDuration);
  }

  const Flow& ConnectUdpFlow(int host) {
    return ConnectFlow({GetVm(1, host), packet::Protocol::kUdp});
  }
  bool HasSession(const Flow& flow) {
    const SliceId slice = GetSlice(flow).id;
    return std::ranges::any_of(cluster().ListSessions(GetOwner(slice), slice),
                               [&](const auto& session) { return session.flow == flow.key; });
  }
};

TEST(OutageExpiryTest, BusySessionsOutliveAnyDefectOfTheirOnlyRouter) {
  const std::vector<std::vector<Node>> peer_sets = {{}, {kAllShards, kAllRouters}, {kAllHosts}};
  for (const std::vector<Node>& peers : peer_sets) {
    for (const Impairment impairment :
         {Impairment{.delay = 1100ms}, Impairment{.loss_probability = 0.6},
          Impairment{.loss_probability = 1}}) {
      SCOPED_TRACE(
          fmt::format("{} kinds of peer, loss {}", peers.size(), impairment.loss_probability));
      SingleHomedScenario sim;
      std::vector<std::optional<Endpoint>> endpoints(10);
      for (auto& endpoint : endpoints) endpoint = sim.ConnectUdpFlow(0).public_endpoint;
      sim.network().ImpairMessages({{kRouter}, peers, /*both_ways=*/true}, impairment);
      for (Duration elapsed{}; elapsed < 4 * kUdpTimeout; elapsed += 2s) {
        for (const Flow& flow : sim.traffic().flows()) sim.traffic().SendPacket(flow, Side::kVm);
        sim.RunFor(2s);
      }
      sim.network().RemoveAllRules();
      sim.RunFor(2s);
      for (const Flow& flow : sim.traffic().flows()) {
        EXPECT_TRUE(sim.AuditFlow(flow));
        ASSERT_EQ(flow.public_endpoint, endpoints[flow.index]);
      }
    }
  }
}

TEST(OutageExpiryTest, DeadRouterDelaysOnlyTheExpiryOfItsSessionsAndNotForever) {
  SingleHomedScenario sim;
  const Flow& own_flow = sim.ConnectUdpFlow(0);
  const Flow& other_flow = sim.ConnectUdpFlow(1);
  sim.RunFor(100ms);
  sim.cluster().CrashNode(kRouter);
  sim.RunFor(kUdpTimeout + 1s);
  EXPECT_FALSE(sim.HasSession(other_flow));
  sim.RunFor(kOutageExtension - 2s);
  EXPECT_TRUE(sim.HasSession(own_flow));
  sim.RunFor(2s);
  EXPECT_FALSE(sim.HasSession(own_flow));
}

// No notice can leave the host meanwhile, and neither can a new flow.
TEST(OutageExpiryTest, FinishedConnectionsEndSoonAfterAnOutageOfTheirHost) {
  SingleHomedScenario sim;
  const Flow& closed = sim.ConnectFlow({sim.GetVm(1, 0)});
  sim.traffic().CloseFlow(closed, Side::kVm);
  const Flow& abandoned = sim.traffic().OpenFlow({.vm = sim.GetVm(1, 0), .is_server_silent = true});
  sim.RunFor(100ms);
  ASSERT_TRUE(sim.HasSession(closed) && sim.HasSession(abandoned));
  sim.cluster().CrashNode(kRouter);
  sim.RunFor(nat::Settings().timeouts.tcp_opening + 1s);
  sim.cluster().StartNode(kRouter);
  sim.RunFor(5s);
  EXPECT_FALSE(sim.HasSession(closed));
  EXPECT_FALSE(sim.HasSession(abandoned));
}

// Two sessions expire during or after an outage of their host, which admits one new flow a second.
TEST(OutageExpiryTest, TupleOfAnExpiredSessionCountsAsANewFlow) {
  for (const uint16_t remote_port : {packet::udp::kDnsPort, uint16_t{7000}}) {
    for (const Duration outage_duration : {0s, 1s, 20s}) {
      SCOPED_TRACE(testing::Message() << remote_port << ", " << outage_duration / 1s << " s");
      Options options = MakeOptions(1);
      options.vm_limits.first_packet_rate = 1;
      options.shard.slice.nat.timeouts.answered_dns = 3s;
      options.shard.slice.nat.outage_extension = 5s;
      Scenario sim(options);
      const packet::PacketSpec datagram{.payload = std::string(12, 'x')};
      FlowSpec spec{sim.GetVm(), packet::Protocol::kUdp};
      spec.remote.port = remote_port;
      std::vector<RawFlow> flows;
      for (spec.inside_port = 40'000; spec.inside_port < 40'002; ++spec.inside_port) {
        sim.RunFor(kStartupDuration);
        RawFlow& flow = flows.emplace_back(sim, spec, datagram);
        ASSERT_TRUE(flow.IsTranslated(Side::kServer, datagram));
      }
      sim.network().DropMessages({.from = {kAllHosts}, .to = {kAllRouters}, .both_ways = true});
      sim.RunFor(outage_duration);
      sim.network().RemoveAllRules();
      sim.RunFor(15s);
      EXPECT_TRUE(flows[0].IsTranslated(Side::kVm, datagram));
      EXPECT_FALSE(flows[1].IsTranslated(Side::kVm, datagram));
    }
  }
}

TEST(OutageExpiryTest, WithTwoRoutersForEachHostOnlyTheLossOfTwoDelaysExpiry) {
  const std::vector<std::vector<Node>> failures = {
      {Node::Host(1)}, {kRouter}, {kRouter, Node::Router(1)}};
  for (const std::vector<Node>& nodes : failures) {
    Scenario sim(MakeOptions(2));
    sim.RunFor(kStartupDuration);
    for (int index = 0; index < 8; ++index) {
      sim.ConnectFlow(sim.PlaceOnSlice(
          {sim.GetVm(1 + index % 2, index / 2), packet::Protocol::kUdp}, SliceId{0}));
    }
    for (const Node node : nodes) sim.cluster().CrashNode(node);
    sim.RunFor(kUdpTimeout + 500ms);
    EXPECT_EQ(sim.cluster().ListSessions(Node::Shard(0), SliceId{0}).empty(), nodes.size() == 1);
  }
}

TEST(OutageExpiryTest, OneLossyOrSilentHostDelaysNoExpiryOfOthers) {
  for (const double loss_probability : {0.5, 1.0}) {
    SingleHomedScenario sim;
    sim.network().ImpairMessages({{Node::Host(2)}, {kRouter}}, {loss_probability});
    const Flow& flow = sim.ConnectUdpFlow(0);
    sim.RunFor(kUdpTimeout + 500ms);
    EXPECT_FALSE(sim.HasSession(flow));
  }
}

TEST(OutageExpiryTest, PermanentLossNeitherKeepsIdleSessionsNorEndsTheProtection) {
  SingleHomedScenario sim;
  sim.network().ImpairMessages({{kAllHosts}, {kRouter}}, {.loss_probability = 0.5});
  sim.RunFor(kOutageExtension + 10s);
  const Flow& flow = sim.ConnectUdpFlow(0);
  for (int count = 0; count < 20 && !flow.is_established; ++count) {
    sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(100ms);
  }
  sim.RunFor(4 * kUdpTimeout);
  EXPECT_TRUE(sim.HasSession(flow));
  sim.RunFor(kOutageExtension - 3 * kUdpTimeout + 1s);
  EXPECT_FALSE(sim.HasSession(flow));
}

}  // namespace
}  // namespace shardnat::sim
