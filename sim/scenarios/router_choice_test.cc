// Which routers carry the traffic, and what a change of a router or of a route costs.

#include <set>

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kRouterCount = 3;
constexpr Duration kSlowLinkDelay = 400ms;

class RouterChoiceScenario : public Scenario {
 public:
  // Opens one flow from each host, each to another server.
  explicit RouterChoiceScenario(int host_count = 12, int router_count = kRouterCount)
      : Scenario({.router_count = router_count, .host_count = host_count, .tenant_count = 1}) {
    for (int host = 0; host < host_count; ++host) {
      const FlowSpec spec{.vm = GetVm(1, host), .remote = {GetServerAddress(host), 443}};
      const Flow& flow = ConnectFlow(spec);
      EXPECT_TRUE(flow.is_established);
      traffic().SendPacket(flow, Side::kVm);  // No copy can replace its first data.
    }
    RunFor(2s);
  }

  // Sends on each flow in both directions, and returns the number of packets that were lost.
  int ExchangePackets(Duration duration, Duration interval = 1ms) {
    const int initial_count = CountUndeliveredPackets();
    for (const Time end = now() + duration; now() < end; RunFor(interval)) {
      for (const Flow& flow : traffic().flows()) {
        for (const Side side : {Side::kVm, Side::kServer}) traffic().SendPacket(flow, side);
      }
    }
    RunFor(1s);
    return CountUndeliveredPackets() - initial_count;
  }

  std::array<int, kRouterCount> CountHostsByRouter() {
    std::array<int, kRouterCount> host_counts{};
    const auto count_packet = [&](const Message& message) {
      host_counts.at(message.to.index) += ContainsFrame(message.datagram, FrameType::kOutbound);
      return false;
    };
    const Network::RuleId rule =
        network().DropMessages({.from = {kAllHosts}, .to = {kAllRouters}, .filter = count_packet});
    EXPECT_EQ(ExchangePackets(1ms), 0);
    network().RemoveRule(rule);
    return host_counts;
  }

 private:
  int CountUndeliveredPackets() {
    return static_cast<int>(
        std::ranges::count(traffic().packets(), kNever, &SentPacket::delivery_time));
  }
};

TEST(RouterChoiceTest, HostsSpreadEvenlyAndThoseOfASlowRouterSpreadOverAllOthers) {
  RouterChoiceScenario sim(/*host_count=*/150);
  EXPECT_EQ(sim.CountHostsByRouter(), (std::array{50, 50, 50}));
  sim.network().ImpairMessages({.from = {Node::Router(0)}}, {.delay = kSlowLinkDelay});
  sim.RunFor(2s);
  const std::array host_counts = sim.CountHostsByRouter();
  EXPECT_EQ(host_counts[0], 0);
  EXPECT_NEAR(host_counts[1], host_counts[2], 12);  // A quarter of the hosts that have moved.
}

TEST(RouterChoiceTest, OnlyRouterWithFastPathsToTwoShardsGetsTheDetoursOfFewOthers) {
  constexpr int kLargeRouterCount = 16;
  RouterChoiceScenario sim(/*host_count=*/64, kLargeRouterCount);
  std::vector<Node> slow_routers;
  for (int index = 1; index < kLargeRouterCount; ++index)
    slow_routers.push_back(Node::Router(index));
  // A sudden delay would look like silence.
  for (int step = 0; step < 4; ++step) {
    sim.network().ImpairMessages({slow_routers, {Node::Shard(0), Node::Shard(1)}}, {.delay = 20ms});
    sim.RunFor(250ms);
  }
  std::set<int> detouring_routers;
  const auto record_sender = [&](const Message& message) {
    if (ContainsFrame(message.datagram, FrameType::kOutbound)) {
      detouring_routers.insert(message.from.index);
    }
    return false;
  };
  sim.network().DropMessages(
      {.from = slow_routers, .to = {Node::Router(0)}, .filter = record_sender});
  EXPECT_EQ(sim.ExchangePackets(200ms, 20ms), 0);
  EXPECT_GT(detouring_routers.size(), 0);
  EXPECT_LE(detouring_routers.size(), 6);  // Three on average.
}

TEST(RouterChoiceTest, StartOfEachRouterLosesNoPacket) {
  RouterChoiceScenario sim;
  for (int index = 0; index < kRouterCount; ++index) {
    sim.cluster().CrashNode(Node::Router(index));
    sim.RunFor(310ms);
    EXPECT_EQ(sim.ExchangePackets(20ms), 0) << "without router " << index;
    sim.cluster().StartNode(Node::Router(index));
    EXPECT_EQ(sim.ExchangePackets(1500ms), 0) << "while router " << index << " starts";
  }
}

TEST(RouterChoiceTest, RoutersOrShardsThatAreAllSlowStayInUse) {
  for (const Selector& links :
       {Selector{.from = {kAllRouters}}, Selector{.from = {kAllShards}, .to = {kAllRouters}}}) {
    SCOPED_TRACE(ToString(links.from.front()));
    RouterChoiceScenario sim;
    sim.network().ImpairMessages(links, {.delay = kSlowLinkDelay});
    sim.RunFor(500ms);  // The links are down until the first delayed heartbeats arrive.
    sim.ScheduleAfter(5s, [&] { sim.network().RemoveAllRules(); });
    EXPECT_EQ(sim.ExchangePackets(15s, 50ms), 0);
  }
}

TEST(RouterChoiceTest, HandoffThatRoutersNoticeLateNeitherLosesNorDuplicates) {
  RouterChoiceScenario sim;
  const SliceId slice = sim.GetSlice(sim.traffic().flows().front()).id;
  const Node owner = sim.GetOwner(slice);
  const auto has_announcements = [](const Message& message) {
    return ContainsFrame(message.datagram, FrameType::kState);
  };
  sim.network().ImpairMessages({.to = {kAllRouters}, .filter = has_announcements}, {.delay = 10ms});
  ASSERT_TRUE(sim.administrator().EvacuateShard(owner).ok());
  EXPECT_EQ(sim.ExchangePackets(3s), 0);
  EXPECT_NE(sim.GetOwner(slice), owner);
  EXPECT_EQ(sim.cluster().transit_checker().GetMaxDepartureCount(), 1);
}

}  // namespace
}  // namespace shardnat::sim
