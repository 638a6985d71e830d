// A router, or some of its links, is slow or lossy but not dead.

#include <gtest/gtest-spi.h>

#include <set>

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr Node kRouter = Node::Router(0);

enum class Defect : uint8_t { kDelay, kJitter, kLoss, kRateLimit, kStalls };
enum class Direction : uint8_t { kBoth, kFromRouter, kToRouter };

Options MakeOptions(int router_count, bool has_single_homed_hosts = false) {
  Options options{.shard_count = 5,
                  .router_count = router_count,
                  .host_count = 4,
                  .has_single_homed_hosts = has_single_homed_hosts};
  return options;
}

// Empty `peers` select every link of kRouter.
Selector SelectLinks(const std::vector<Node>& peers, Direction direction = Direction::kBoth) {
  if (direction == Direction::kToRouter) return {peers, {kRouter}};
  return {{kRouter}, peers, direction == Direction::kBoth};
}

// The queue holds 600 ms.
Bottleneck MakeBottleneck(int bytes_per_second) {
  return {.service_time = 1us,
          .max_queue_length = 600'000,
          .byte_time = Duration(1s) / bytes_per_second};
}

class SlowRouterScenario : public Scenario {
 public:
  static constexpr Duration kSendInterval = 20ms;

  // Opens four TCP flows from each VM.
  explicit SlowRouterScenario(const Options& options) : Scenario(options) {
    for (int index = 0; index < 4 * options.host_count * options.tenant_count; ++index) {
      const Vm vm = GetVm(1 + index % options.tenant_count,
                          index / options.tenant_count % options.host_count);
      EXPECT_TRUE(ConnectFlow({.vm = vm, .remote = {GetServerAddress(index), 443}}).is_established);
    }
    RunFor(1s);
  }

  void InjectDefect(const Selector& links, Defect defect) {
    switch (defect) {
      case Defect::kDelay:
        network().ImpairMessages(links, {.delay = 550ms});
        break;
      case Defect::kJitter:
        network().ImpairMessages(links, {.delay = 300ms, .jitter = 250ms});
        break;
      case Defect::kLoss:
        network().ImpairMessages(links, {.loss_probability = 0.3});
        break;
      case Defect::kRateLimit:  // Only heartbeats fit, so the links recover while they are avoided.
        network().LimitRate(links, MakeBottleneck(40'000));
        break;
      case Defect::kStalls:
        ReleasePeriodically(network().HoldMessages(links));
        break;
    }
  }

  // Sends on each flow in both directions. Returns the total length of the send intervals with a
  // packet that was lost or took over 100 ms.
  Duration MeasureDisruption(Duration duration) {
    const size_t first_id = traffic().packets().size();
    for (Duration elapsed{}; elapsed < duration; elapsed += kSendInterval) {
      for (const Flow& flow : traffic().flows()) {
        for (const Side side : {Side::kServer, Side::kVm}) traffic().SendPacket(flow, side, 600);
      }
      RunFor(kSendInterval);
    }
    std::set<Time> send_times;
    for (size_t id = first_id; id < traffic().packets().size(); ++id) {
      const SentPacket& packet = traffic().packets()[id];
      if (packet.delivery_time > packet.send_time + 100ms) send_times.insert(packet.send_time);
    }
    return std::ssize(send_times) * kSendInterval;
  }

 private:
  void ReleasePeriodically(Network::RuleId rule) {
    ScheduleAfter(400ms, [this, rule] {
      network().ReleaseHeldMessages(rule);
      ReleasePeriodically(rule);
    });
  }
};

void ExpectRouterIsAvoided(const std::vector<Node>& peers) {
  constexpr std::array kDirections = {Direction::kBoth, Direction::kFromRouter,
                                      Direction::kToRouter};
  const std::array topologies = {MakeOptions(2), MakeOptions(3)};
  for (const Defect defect : {Defect::kDelay, Defect::kJitter, Defect::kLoss, Defect::kStalls}) {
    for (const Direction direction : kDirections) {
      SCOPED_TRACE(fmt::format("defect {}, direction {}", ToNumber(defect), ToNumber(direction)));
      SlowRouterScenario sim(
          topologies.at((ToNumber(defect) + ToNumber(direction)) % topologies.size()));
      sim.InjectDefect(SelectLinks(peers, direction), defect);
      sim.MeasureDisruption(2s);
      EXPECT_EQ(ToSeconds(sim.MeasureDisruption(2s)), 0);
      EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
    }
  }
}

TEST(SlowRouterTest, SlowMachineIsAvoided) { ExpectRouterIsAvoided({}); }
TEST(SlowRouterTest, SlowPathsToAllShardsAreAvoided) { ExpectRouterIsAvoided({kAllShards}); }
TEST(SlowRouterTest, HostsLeaveARouterThatIsFastOnlyForThem) {
  ExpectRouterIsAvoided({kAllShards, kAllRouters});
}
TEST(SlowRouterTest, SlowPathsToAnOwnerAndItsBuddyAreAvoided) {
  ExpectRouterIsAvoided({Node::Shard(0), Node::Shard(1)});
}
TEST(SlowRouterTest, SlowPathsToHostsAreAvoided) { ExpectRouterIsAvoided({kAllHosts}); }
TEST(SlowRouterTest, SlowPathToTheBorderRouterIsAvoided) { ExpectRouterIsAvoided({kUpstream}); }

TEST(SlowRouterTest, RouterWithTooLittleThroughputIsRetriedRarelyAndUsedOnceRepaired) {
  SlowRouterScenario sim(MakeOptions(2));
  sim.InjectDefect(SelectLinks({}), Defect::kRateLimit);
  EXPECT_LT(ToSeconds(sim.MeasureDisruption(15s)), 3);
  EXPECT_EQ(ToSeconds(sim.MeasureDisruption(20s)), 0);
  sim.network().RemoveAllRules();
  sim.RunFor(10s);
  const uint64_t frame_count = sim.cluster().GetCounter(kRouter, "router.frames_to_shards");
  EXPECT_EQ(ToSeconds(sim.MeasureDisruption(1s)), 0);
  EXPECT_GT(sim.cluster().GetCounter(kRouter, "router.frames_to_shards"), frame_count + 1'000);
}

// As for a reply that has come through a detour, no peer router can take it.
TEST(SlowRouterTest, StartingRouterHoldsRepliesUntilItHasEveryRoute) {
  SlowRouterScenario sim(MakeOptions(1));
  sim.cluster().CrashNode(kRouter);
  sim.CutLinks({kRouter}, {Node::Shard(0), Node::Shard(1)});
  sim.cluster().StartNode(kRouter);
  sim.MeasureDisruption(460ms);
  sim.network().RemoveAllRules();
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().GetCounter(kRouter, "router.dropped.no_route"), 0);
  EXPECT_GT(sim.cluster().GetCounter(kRouter, "router.frames_held"), 0);
}

// Returns the disrupted seconds from 4 to 10 s after a delay of 2 s has ended.
double MeasureDisruptionAfterCongestion(int bytes_per_second, bool checks_baseline = true) {
  SlowRouterScenario sim(MakeOptions(2, /*has_single_homed_hosts=*/true));
  sim.network().LimitRate(SelectLinks({kAllShards}), MakeBottleneck(bytes_per_second));
  const Duration baseline = sim.MeasureDisruption(1s);
  if (checks_baseline) {
    EXPECT_EQ(ToSeconds(baseline), 0);
  }
  const auto rule =
      sim.network().ImpairMessages(SelectLinks({kAllShards, kAllRouters}), {.delay = 200ms});
  sim.MeasureDisruption(2s);
  sim.network().RemoveRule(rule);
  sim.MeasureDisruption(4s);
  return ToSeconds(sim.MeasureDisruption(6s));
}

// Copies and probes must not keep the link saturated.
TEST(SlowRouterTest, OnlyRouterOfAHostRecoversFromBriefCongestion) {
  EXPECT_EQ(MeasureDisruptionAfterCongestion(2'500'000), 0);
}

TEST(SlowRouterTest, OnlyRouterOfAHostRecoversOnASlowLink) {
  EXPECT_EQ(MeasureDisruptionAfterCongestion(1'500'000), 0);
}

// These links cannot carry the whole load, and the fault has put the detour into a hold-down.
TEST(SlowRouterTest, OnlyRouterOfAHostRecoversOnANearlyFullLink) {
  for (const int bytes_per_second : {650'000, 700'000, 750'000}) {
    EXPECT_EQ(MeasureDisruptionAfterCongestion(bytes_per_second, /*checks_baseline=*/false), 0)
        << bytes_per_second;
  }
}

// Returns how many packets are delayed by `slow_links`, of one flow from each host. With
// `has_second_fault`, no router has a healthy path to a slice that those flows do not use.
int64_t CountSlowPackets(const Selector& slow_links, bool has_second_fault, int shard_count = 4) {
  constexpr SliceId kSlice{0};
  constexpr Duration kDelay = 200ms;
  Scenario sim({.shard_count = shard_count, .host_count = 2});
  const std::vector slow_shards = {sim.GetOwner(kSlice), sim.GetBuddy(kSlice)};
  SliceId slice = kSlice;
  while (sim.GetOwner(slice) != Node::Shard(2)) slice = static_cast<SliceId>(ToNumber(slice) + 1);
  for (const int host : {0, 1})
    sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1, host), packet::Protocol::kUdp}, slice));
  // Without the store, no slice leaves the slow shards.
  sim.network().DropMessages({.from = {kAllShards}, .to = {kStore}, .both_ways = true});
  if (has_second_fault)
    sim.network().ImpairMessages({{kAllRouters}, slow_shards}, {.delay = kDelay});
  sim.network().ImpairMessages(slow_links, {.delay = kDelay});
  sim.RunFor(5s);
  const Time start = sim.now();
  for (; sim.now() < start + 1s; sim.RunFor(10ms)) {
    for (const Flow& flow : sim.traffic().flows()) sim.traffic().SendPacket(flow, Side::kVm);
  }
  sim.RunFor(1s);
  return std::ranges::count_if(sim.traffic().packets(), [&](const SentPacket& packet) {
    return packet.send_time >= start && packet.delivery_time >= packet.send_time + kDelay;
  });
}

TEST(SlowRouterTest, SlowRouterIsAvoidedWhileAnotherSliceHasNoHealthyPath) {
  for (const bool has_second_fault : {false, true}) {
    SCOPED_TRACE(has_second_fault);
    EXPECT_EQ(CountSlowPackets({{kAllHosts}, {kRouter}}, has_second_fault), 0);
    EXPECT_EQ(CountSlowPackets({{kRouter}, {Node::Shard(2), Node::Shard(3)}}, has_second_fault,
                               /*shard_count=*/12),
              0);
    EXPECT_EQ(CountSlowPackets({{kRouter}, {kAllShards, kAllRouters}}, has_second_fault), 0);
  }
}

// A known issue: all hosts select the one healthy router, until its overload degrades it too.
TEST(SlowRouterTest, SlightlySlowRoutersAreUsedIfTheOthersLackCapacity) {
  const auto measure_disruption = [](bool is_rate_limited) {
    SlowRouterScenario sim(MakeOptions(4));
    if (is_rate_limited) sim.network().LimitRate({{kAllHosts}, {kRouter}}, MakeBottleneck(700'000));
    EXPECT_EQ(ToSeconds(sim.MeasureDisruption(1s)), 0);
    sim.network().ImpairMessages({{kAllHosts}, {Node::Router(1), Node::Router(2), Node::Router(3)}},
                                 {.delay = 60ms});
    return ToSeconds(sim.MeasureDisruption(10s));
  };
  ASSERT_EQ(measure_disruption(/*is_rate_limited=*/false), 0);
  const double disrupted_seconds = measure_disruption(/*is_rate_limited=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disrupted_seconds, 0), "disrupted_seconds");
}

TEST(SlowRouterTest, SlowPathsAreUsedIfNoneIsHealthy) {
  SlowRouterScenario sim(MakeOptions(3));
  sim.network().ImpairMessages({{kAllRouters}, {}, /*both_ways=*/true}, {.delay = 30ms});
  sim.MeasureDisruption(3s);
  sim.RunFor(1s);
  for (const Flow& flow : sim.traffic().flows()) EXPECT_EQ(flow.undelivered_count, 0);
}

}  // namespace
}  // namespace shardnat::sim
